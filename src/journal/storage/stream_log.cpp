#include "journal/storage/stream_log.h"

#include <algorithm>

#include "base/error.h"

namespace lomond::journal {

void StreamLog::reset_tail(std::uint64_t index, std::uint64_t digest) {
  tail_ = RecordBuffer(index, digest);
  boundaries_.assign(1, {index, digest, 0});
}

void StreamLog::truncate_blocks(std::uint64_t index) {
  while (!blocks_.empty() && blocks_.back().first_index >= index) blocks_.pop_back();
}

void StreamLog::write_batch(const RecordBatch& batch) {
  const auto append_to_tail = [this](const RecordBatch& records) {
    tail_.append_batch(records);
    if (!records.records.empty()) boundaries_.push_back({records.end_index, records.end_digest, tail_.get_size()});
  };
  if (batch.first_index < get_tail_index()) {
    truncate_blocks(batch.first_index);
    reset_tail(batch.first_index, batch.first_digest);
  } else if (batch.first_index < state.record_count) {
    const RecordBuffer prefix(read_tail(get_tail_index(), batch.first_index));
    reset_tail(get_tail_index(), boundaries_.front().digest);
    append_to_tail(prefix.get_batch());
  }
  append_to_tail(batch);
  state.record_count = batch.end_index;
  state.digest = batch.end_digest;
}

void StreamLog::load_segment(const StreamUpdate& update, std::uint64_t offset, std::uint64_t size) {
  truncate_blocks(update.first_index);
  if (size > 0) blocks_.push_back({update.first_index, offset, size});
  state = update.state;
  sequence = update.sequence;
  reset_tail(state.record_count, state.digest);
}

void StreamLog::load_index(const ManifestEntry& entry, std::vector<Block> blocks) {
  blocks_ = std::move(blocks);
  state = entry.state;
  sequence = entry.sequence;
  reset_tail(state.record_count, state.digest);
}

std::shared_ptr<const Segment> StreamLog::cut_segment() {
  const Boundary start = boundaries_.front();
  const std::size_t size = tail_.get_size();
  auto segment =
      std::make_shared<Segment>(Segment{{name, sequence, start.index, start.digest, state}, std::move(tail_)});
  if (size > 0) blocks_.push_back({start.index, 0, size, segment});
  reset_tail(state.record_count, state.digest);
  // The next block is probably as large. Growing to that size would copy the tail about ten times.
  if (!state.is_bulk && !state.is_sealed()) tail_.reserve(std::min(size, kDefaultBlockSize) * 9 / 8);
  return segment;
}

void StreamLog::complete_segment(const Segment& segment, std::uint64_t offset) {
  const auto block = std::ranges::lower_bound(blocks_, segment.update.first_index, {}, &Block::first_index);
  if (block == blocks_.end() || block->pending.get() != &segment) return;  // It is empty, or has been replaced.
  block->offset = offset;
  block->pending.reset();
}

void StreamLog::check_invariants() const {
  const Boundary& end = boundaries_.back();
  LOMOND_CHECK(end.index == state.record_count && end.digest == state.digest,
               "stream {}: the tail ends at index={} with digest={:x}, but record_count={} and digest={:x}", name,
               end.index, end.digest, state.record_count, state.digest);
  const LogPosition position = state.get_position();
  LOMOND_CHECK(state.commit_length <= position.length, "stream {}: commit_length={} exceeds length={}", name,
               state.commit_length, position.length);
  LOMOND_CHECK(position.epoch <= state.fence_epoch, "stream {}: the log's epoch={} exceeds fence_epoch={}", name,
               position.epoch.number, state.fence_epoch.number);
}

RecordBatch StreamLog::read_tail(std::uint64_t first_index, std::uint64_t end_index) const {
  LOMOND_CHECK(get_tail_index() <= first_index && first_index <= end_index && end_index <= state.record_count,
               "records [{}, {}) of stream {} are outside the tail [{}, {})", first_index, end_index, name,
               get_tail_index(), state.record_count);
  // Most reads are of the last batch, for the write-ahead log.
  std::span boundaries(boundaries_);
  if (boundaries.size() > 2 && boundaries.last(2).front().index <= first_index) boundaries = boundaries.last(2);
  const Boundary& start = *std::prev(std::ranges::upper_bound(boundaries, first_index, {}, &Boundary::index));
  const Boundary& end = *std::ranges::lower_bound(boundaries, end_index, {}, &Boundary::index);
  const ByteSpan records = tail_.get_batch().records.subspan(start.offset, end.offset - start.offset);
  return slice_batch({start.index, end.index, start.digest, end.digest, records}, first_index, end_index);
}

StreamLog::BlockRange StreamLog::find_blocks(std::uint64_t first_index, std::uint64_t end_index,
                                             std::size_t max_size) const {
  LOMOND_CHECK(!blocks_.empty() && blocks_.front().first_index <= first_index && first_index < get_tail_index(),
               "stream {}: none of {} blocks holds first_index={}; the tail starts at {}", name, blocks_.size(),
               first_index, get_tail_index());
  const auto first = std::prev(std::ranges::upper_bound(blocks_, first_index, {}, &Block::first_index));
  auto end = first;
  for (std::size_t size = 0; end != blocks_.end() && end->first_index < end_index && size < max_size; ++end) {
    size += end->size;
  }
  return {{first, end}, std::min(end_index, end == blocks_.end() ? get_tail_index() : end->first_index)};
}

}  // namespace lomond::journal
