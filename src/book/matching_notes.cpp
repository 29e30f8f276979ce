#include "book/matching_notes.h"

namespace lomond {
namespace {

constexpr char kHalfCentNote = '$';
constexpr char kCrossExecutionNote = '#';

}  // namespace

void MatchingNotes::add_cross_execution(const CrossExecution& execution) {
  const auto is_expired = [&](const CrossExecution& earlier) {
    return get_key_time(earlier.key) < get_key_time(execution.key) - kMaxCrossDelay;
  };
  // Erasing at least half of the elements keeps the amortized cost constant.
  if (!cross_executions.empty() && is_expired(cross_executions[cross_executions.size() / 2])) {
    std::erase_if(cross_executions, is_expired);
  }
  cross_executions.push_back(execution);
}

void MatchingNotes::append_messages(Bytes& checkpoint, itch::StockLocate locate) const {
  if (half_cent_key != kMaxTapeKey) itch::append_message(checkpoint, kHalfCentNote, half_cent_key, locate);
  for (const auto& [key, order_key, price, order_price, shares, side_index] : cross_executions) {
    itch::append_message(checkpoint, kCrossExecutionNote, key, locate, order_key, price, order_price, shares,
                         side_index);
  }
}

bool MatchingNotes::is_note(itch::MessageView message) {
  const std::size_t size = message.get_bytes().size();
  if (message.get_type() == kHalfCentNote) return size == itch::kHeaderSize;
  return message.get_type() == kCrossExecutionNote &&
         size == itch::kHeaderSize + sizeof(CrossExecution) - sizeof(TapeKey);
}

void MatchingNotes::restore_note(itch::MessageView message) {
  if (message.get_type() == kHalfCentNote) {
    half_cent_key = message.get_key();
    return;
  }
  const std::uint8_t* body = message.get_bytes().data() + itch::kHeaderSize;
  const auto load_uint32 = [body](std::size_t offset) { return wire::load_field<std::uint32_t>(body + offset); };
  cross_executions.push_back({message.get_key(), wire::load_field<TapeKey>(body), load_uint32(8), load_uint32(12),
                              load_uint32(16), load_uint32(20)});
}

}  // namespace lomond
