// Measures book building in CPU time per message, on slices split into partitions as in a run.
// The splitting is not timed; feed_stages measures it. Validation keeps no levels, and only the index has queues.
// Usage: book_building [TAPE]. Without a tape it uses generated ones with 50 and 2,000 equally busy instruments.
#include <ctime>

#include "tests/support/memory_slice_source.h"
#include "tests/support/test_tapes.h"

namespace lomond {
namespace {

constexpr std::size_t kMessagesPerSlice = 512 * 1024;
constexpr std::size_t kRunCount = 3;

struct Mode {
  const char* name;
  bool selects_all;
  bool writes_image;
  bool builds_index;
};

constexpr Mode kModes[] = {{"nothing selected", false, true, false},
                           {"validation", true, false, false},
                           {"events", true, true, false},
                           {"events and index", true, true, true}};

void measure_tape(std::string_view name, Bytes tape) {
  assign_tape_keys(tape);
  std::vector<std::array<Bytes, kPartitionCount>> slices;
  std::size_t message_count = 0;
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    if (message_count++ % kMessagesPerSlice == 0) slices.emplace_back();
    append_bytes(slices.back()[get_partition(message.get_stock_locate())], message.get_frame());
  }
  fmt::print("{}: {} messages\n", name, message_count);

  // One recycled buffer per partition. Only the first run of a mode pays for its page faults.
  std::array<ImageBuffer, kPartitionCount> images;
  for (const Mode& mode : kModes) {
    fmt::print("  {:18}", mode.name);
    std::size_t byte_count = 0;
    for (std::size_t run = 0; run < kRunCount; ++run) {
      const std::clock_t start_time = std::clock();
      std::vector<PartitionNormalizer> normalizers;
      while (normalizers.size() < kPartitionCount) {
        normalizers.emplace_back(SymbolSelection{.is_all = mode.selects_all}, mode.builds_index);
      }
      for (const auto& chunks : slices) {
        for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
          if (mode.writes_image) {
            normalizers[partition].normalize_chunk(chunks[partition], images[partition]);
            byte_count += images[partition].get_bytes().size();
          } else {
            normalizers[partition].apply_chunk(chunks[partition]);
          }
        }
      }
      fmt::print("{:7.1f}", 1e9 * (std::clock() - start_time) / CLOCKS_PER_SEC / message_count);
    }
    fmt::print(" ns and {} image bytes per message\n", byte_count / kRunCount / message_count);
  }
}

}  // namespace
}  // namespace lomond

int main(int argument_count, char** arguments) {
  using namespace lomond;
  if (argument_count > 1) {
    measure_tape(arguments[1], read_whole_tape(arguments[1]));
    return 0;
  }
  constexpr std::pair<std::uint16_t, std::uint64_t> kWorkloads[] = {{50, 200}, {2000, 200}, {2000, 1000}};
  for (const auto& [instrument_count, book_size] : kWorkloads) {
    measure_tape(fmt::format("{} uniform instruments with {} live orders each", instrument_count, book_size),
                 generate_whole_tape({.message_count = 10'000'000,
                                      .instrument_count = instrument_count,
                                      .seed = 1,
                                      .top_share = 1.0 / instrument_count,
                                      .live_order_count = book_size * instrument_count}));
  }
}
