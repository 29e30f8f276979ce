#include "io/file.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/parallel.h"
#include "io/temporary_directory.h"

namespace lomond {
namespace {

TEST(FileTest, ConcurrentReplacementsEachSucceedWhole) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "file";
  run_in_parallel(4, 4, [&](std::size_t index) {
    for (int count = 0; count < 20; ++count) {
      replace_file_durably(path, index % 2 == 0 ? "short" : "longer content");
      const std::string content = read_file(path);
      EXPECT_TRUE(content == "short" || content == "longer content") << content;
    }
  });
}

TEST(FileTest, ReplacementFailsIfAnotherWriterNeverReleasesItsLock) {
  const TemporaryDirectory directory;
  const FileDescriptor file = open_file(directory.get_path() / "file.tmp", O_WRONLY | O_CREAT);
  struct flock request{.l_type = F_WRLCK};
  ASSERT_EQ(fcntl(file.get(), F_OFD_SETLK, &request), 0);
  EXPECT_THROW(replace_file(directory.get_path() / "file", "content"), Error);
}

}  // namespace
}  // namespace lomond
