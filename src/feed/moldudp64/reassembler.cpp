#include "feed/moldudp64/reassembler.h"

#include "base/error.h"
#include "protocol/moldudp64.h"

namespace lomond {
namespace {

constexpr FeedSequence kMaxSequence = std::numeric_limits<FeedSequence>::max();

// Returns the messages `part` of `blocks`, which holds the messages `whole`.
ByteSpan select_blocks(ByteSpan blocks, SequenceRange whole, SequenceRange part) {
  const auto get_prefix = [&](FeedSequence count) {
    return moldudp64::find_block_prefix(blocks, blocks.size(), static_cast<std::uint16_t>(count)).blocks;
  };
  blocks = blocks.subspan(get_prefix(part.first - whole.first).size());
  return part.end == whole.end ? blocks : get_prefix(part.end - part.first);
}

}  // namespace

void Reassembler::add_messages(FeedSequence first_sequence, std::uint16_t message_count, ByteSpan blocks) {
  if (first_sequence >= kMaxSequence - message_count) return;
  const SequenceRange range{first_sequence, first_sequence + message_count};
  for (auto missing = find_missing(range); missing; missing = find_missing({missing->end, range.end})) {
    add_fragment(*missing, select_blocks(blocks, range, *missing));
  }
  contiguous_end_ = find_missing({contiguous_end_, kMaxSequence})->first;
}

void Reassembler::add_fragment(SequenceRange range, ByteSpan blocks) {
  fragments_.emplace_hint(fragments_.end(), range.first, Fragment{range.end, Bytes(blocks.begin(), blocks.end())});
  byte_count_ += blocks.size();
}

std::optional<SequenceRange> Reassembler::find_missing(SequenceRange range) const {
  range.first = std::max(range.first, contiguous_end_);
  auto next = fragments_.upper_bound(range.first);
  if (next != fragments_.begin()) range.first = std::max(range.first, std::prev(next)->second.end_sequence);
  for (; range.first < range.end; range.first = next++->second.end_sequence) {
    if (next == fragments_.end()) return range;
    if (next->first > range.first) return SequenceRange{range.first, std::min(range.end, next->first)};
  }
  return std::nullopt;
}

void Reassembler::take_messages(FeedSequence end_sequence, Bytes& output) {
  LOMOND_CHECK(end_sequence <= contiguous_end_, "end_sequence={} exceeds {}", end_sequence, contiguous_end_);
  while (!fragments_.empty() && fragments_.begin()->first < end_sequence) {
    const auto node = fragments_.extract(fragments_.begin());
    const SequenceRange range{node.key(), node.mapped().end_sequence};
    const ByteSpan blocks = node.mapped().blocks;
    const ByteSpan taken = select_blocks(blocks, range, {range.first, std::min(range.end, end_sequence)});
    append_bytes(output, taken);
    byte_count_ -= blocks.size();
    if (range.end > end_sequence) add_fragment({end_sequence, range.end}, blocks.subspan(taken.size()));
  }
}

}  // namespace lomond
