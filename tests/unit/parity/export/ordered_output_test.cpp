#include "parity/export/ordered_output.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/error.h"
#include "base/parallel.h"
#include "io/process.h"

namespace lomond {
namespace {

TEST(OrderedOutputTest, WritesPartsInOrderUpToTheFirstError) {
  constexpr std::size_t kFailingIndex = 12;
  // Part 3 exceeds the size at which a pending part blocks.
  const auto get_block = [](std::size_t index) {
    return std::string(index == 3 ? 12 << 20 : index * 20'000, static_cast<char>('a' + index));
  };
  const FileDescriptor file = create_memory_file(0);
  OrderedOutput output(file.get());
  const auto write_part = [&](std::size_t index) {
    output.write_part(index, [&](OrderedOutput::Part& part) {
      for (int count = 0; count < 3; ++count) {
        part.buffer += get_block(index);
        part.limit_buffer();
      }
      if (index == kFailingIndex) throw Error("part {} is damaged", index);
    });
  };
  EXPECT_THROW(run_in_parallel(26, 8, write_part), Error);

  std::string expected;
  for (std::size_t index = 0; index < 3 * (kFailingIndex + 1); ++index) expected += get_block(index / 3);
  lseek(file.get(), 0, SEEK_SET);
  EXPECT_TRUE(read_all(file.get()) == expected);
}

}  // namespace
}  // namespace lomond
