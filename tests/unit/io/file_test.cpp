#include "io/file.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace lomond
