#include "feed/sequencer/slice_cutter.h"

#include <gtest/gtest.h>

#include "io/process.h"
#include "tape/generator/tape_generator.h"

namespace lomond {
namespace {

TEST(SliceCutterTest, EndsASliceWhenItsChunksTogetherReachTheMaximumSize) {
  constexpr std::uint32_t kMaxTestSliceSize = 4096;
  const FileDescriptor tape = create_memory_file(0);
  generate_tape({2000, 8, 1, 2 * kSecond}, TapeCompression::kNone, 1,
                [&](ByteSpan bytes) { write_all(tape.get(), bytes); });
  SliceCutter cutter({.tape_path = "/proc/self/fd/" + std::to_string(tape.get()),
                      .slice_messages = 2000,
                      .max_slice_size = kMaxTestSliceSize});
  for (int index = 0; index < 3; ++index) {
    const CutSlice slice = cutter.cut_slice();
    std::size_t size = 0;
    for (const Bytes& chunk : slice.chunks) size += chunk.size();
    EXPECT_GE(size, kMaxTestSliceSize);
    EXPECT_LT(size, kMaxTestSliceSize + 64);
  }
}

}  // namespace
}  // namespace lomond
