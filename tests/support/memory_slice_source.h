// A SliceSource over a tape in memory, for tests and benchmarks.
#pragma once

#include <deque>

#include "book/partition_normalizer.h"
#include "protocol/itch.h"

namespace lomond {

// Gives the framed messages of `tape` unique increasing keys, as the sequencer does.
inline void assign_tape_keys(Bytes& tape) {
  TapeKey next_key = 0;
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    const TapeKey key = std::max(next_key, static_cast<TapeKey>(message.get_timestamp()) << 16);
    itch::set_key(tape.data() + (message.get_bytes().data() - tape.data()), key);
    next_key = key + 1;
  }
}

// Normalizes the whole tape on construction. A partition's image is empty until it has had a message.
class MemorySliceSource : public SliceSource {
 public:
  // `tape` holds at least one framed ITCH message; its tracking numbers are overwritten.
  MemorySliceSource(Bytes tape, std::size_t messages_per_slice, const SymbolSelection& selection = {.is_all = true},
                    bool build_book_index = true)
      : tape_(std::move(tape)) {
    assign_tape_keys(tape_);
    cut_slices(messages_per_slice);
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      PartitionNormalizer normalizer(selection, build_book_index);
      bool has_messages = false;
      for (Slice& slice : slices_) {
        has_messages |= !slice.chunks[partition].empty();
        if (!has_messages) continue;
        normalizer.normalize_chunk(slice.chunks[partition], images_.emplace_back());
        slice.view.partitions[partition] = images_.back().get_bytes();
      }
    }
  }
  MemorySliceSource(const MemorySliceSource&) = delete;

  const SliceView& get_slice(SliceIndex index) override {
    LOMOND_CHECK(index >= first_retained_index_ && index < slices_.size(), "slice index={} is outside [{}, {})", index,
                 first_retained_index_, slices_.size());
    return slices_[index].view;
  }

  void release_slices(SliceIndex index) override { first_retained_index_ = std::max(first_retained_index_, index); }

  SliceIndex find_slice(Timestamp time) override {
    const auto has_ended = [time](const Slice& slice) { return slice.view.info.end_time <= time; };
    return std::partition_point(slices_.begin(), slices_.end() - 1, has_ended)->view.info.index;
  }

  // Requires build_book_index.
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override {
    return write_snapshot_at(get_slice(find_slice(time)).partitions[partition], time);
  }

  // Makes released slices available again, for another consumer.
  void restore_slices() { first_retained_index_ = 0; }
  std::size_t get_slice_count() const { return slices_.size(); }
  ByteSpan get_keyed_tape() const { return tape_; }
  ByteSpan get_chunk(SliceIndex index, PartitionId partition) const { return slices_[index].chunks[partition]; }

 private:
  struct Slice {
    SliceView view;
    std::array<Bytes, kPartitionCount> chunks;
    std::size_t listing_count = 0;
  };

  void cut_slices(std::size_t messages_per_slice) {
    SliceInfo info;
    std::vector<bool> is_listed(1 << 16);
    std::size_t message_count = 0;
    for (const itch::MessageView message : itch::MessageRange(tape_)) {
      if (message_count++ % messages_per_slice == 0) {
        if (!slices_.empty()) slices_.back().view.info.end_time = message.get_timestamp();
        info.index = slices_.size();
        slices_.emplace_back();
      }
      const Locate locate = message.get_stock_locate();
      const TapeKey key = message.get_key();
      if (message.get_type() == itch::kStockDirectory && locate != 0 && !is_listed[locate]) {
        is_listed[locate] = true;
        listings_.push_back({key, message.get_symbol(), locate});
      } else if (message.get_type() == itch::kSystemEvent) {
        info.record_system_event(message.get_event_code(), key);
      }
      info.end_time = message.get_timestamp() + 1;
      Slice& slice = slices_.back();
      append_bytes(slice.chunks[get_partition(locate)], message.get_frame());
      slice.view.info = info;
      slice.listing_count = listings_.size();
    }
    LOMOND_CHECK(!slices_.empty(), "the tape has no messages");
    slices_.back().view.info.is_last = true;
    for (Slice& slice : slices_) slice.view.listings = std::span(listings_).first(slice.listing_count);
  }

  Bytes tape_;
  std::vector<Listing> listings_;
  std::deque<Slice> slices_;
  std::vector<ImageBuffer> images_;
  SliceIndex first_retained_index_ = 0;
};

}  // namespace lomond
