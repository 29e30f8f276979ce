#include "tape/tape_summary.h"

#include "protocol/itch.h"
#include "tape/tape_reader.h"

namespace lomond {
namespace {

template <Duration kLength>
class PeakTracker {
 public:
  // Requires non-decreasing times.
  void count_message(Timestamp time) {
    if (time >= current_.start_time + kLength) current_ = {time - time % kLength, 0};
    if (++current_.message_count > peak_.message_count) peak_ = current_;
  }
  PeakInterval get_peak() const { return peak_; }

 private:
  PeakInterval current_;
  PeakInterval peak_;
};

}  // namespace

TapeSummary summarize_tape(const Path& path) {
  TapeSummary summary;
  summary.symbols.resize(std::numeric_limits<itch::StockLocate>::max() + 1);
  std::array<std::uint64_t, 128> counts_by_type{};  // The reader passes only ASCII letters.
  PeakTracker<kSecond> seconds;
  PeakTracker<kMillisecond> milliseconds;
  TapeReader reader(path);
  while (const std::optional<TapeBlock> block = reader.read_block()) {
    const itch::MessageRange messages(block->bytes);
    if (block->position.message_index == 0) summary.first_timestamp = (*messages.begin()).get_timestamp();
    for (const itch::MessageView message : messages) {
      const char type = message.get_type();
      ++counts_by_type[type];
      if (const Duration regression = summary.last_timestamp - message.get_timestamp(); regression > 0) [[unlikely]] {
        ++summary.raised_timestamp_count;
        summary.max_timestamp_regression = std::max(summary.max_timestamp_regression, regression);
      } else {
        summary.last_timestamp = message.get_timestamp();
      }
      seconds.count_message(summary.last_timestamp);
      milliseconds.count_message(summary.last_timestamp);
      SymbolSummary& entry = summary.symbols[message.get_stock_locate()];
      ++entry.message_count;
      if (entry.symbol == Symbol() &&
          (type == itch::kStockDirectory || type == itch::kAddOrder || type == itch::kAttributedAddOrder)) {
        entry.symbol = message.get_symbol();
      }
      if (type == itch::kSystemEvent) summary.system_events.emplace(message.get_event_code(), summary.last_timestamp);
    }
  }
  summary.message_count = reader.get_position().message_index;
  summary.byte_count = reader.get_position().byte_offset;
  for (std::size_t type = 0; type < counts_by_type.size(); ++type) {
    if (counts_by_type[type] > 0) summary.message_counts[static_cast<char>(type)] = counts_by_type[type];
  }
  std::erase_if(summary.symbols, [](const SymbolSummary& entry) { return entry.symbol == Symbol(); });
  std::ranges::sort(summary.symbols, [](const SymbolSummary& left, const SymbolSummary& right) {
    return std::tie(right.message_count, left.symbol.characters) <
           std::tie(left.message_count, right.symbol.characters);
  });
  summary.peak_second = seconds.get_peak();
  summary.peak_millisecond = milliseconds.get_peak();
  return summary;
}

}  // namespace lomond
