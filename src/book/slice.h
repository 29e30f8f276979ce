// Slices: consecutive ranges of the tape, split into partitions by instrument and normalized.
#pragma once

#include <array>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "lomond/types.h"

namespace lomond {

using Locate = std::uint16_t;  // ITCH stock locate; 0 is market-wide.
using PartitionId = std::uint16_t;
using SliceIndex = std::uint64_t;

inline constexpr PartitionId kPartitionCount = 256;

// Partition 0 holds only the market-wide messages.
constexpr PartitionId get_partition(Locate locate) {
  return locate == 0 ? 0 : static_cast<PartitionId>(1 + (locate - 1) % (kPartitionCount - 1));
}

// The first stock directory message of a locate.
struct Listing {
  TapeKey key = 0;
  Symbol symbol;
  Locate locate = 0;
};

// Slice boundaries are not canonical, and one may fall between two messages with equal timestamps.
struct SliceInfo {
  SliceIndex index = 0;
  // Timestamp of the next slice's first message, or the tape's last timestamp + 1. Venue time t belongs to the first
  // slice with t < end_time.
  Timestamp end_time = 0;
  TapeKey market_close_key = kMaxTapeKey;  // System event M, if it is in this slice or an earlier one.
  TapeKey system_close_key = kMaxTapeKey;  // System event E, likewise.
  bool is_last = false;
  TapeKey start_of_messages_key = kMaxTapeKey;  // System event O, likewise.
  TapeKey system_open_key = kMaxTapeKey;        // System event S, likewise.
  TapeKey market_open_key = kMaxTapeKey;        // System event Q, likewise.

  // Only the first event with each code counts.
  void record_system_event(char code, TapeKey key);
};

// A view of one normalized slice. It owns nothing.
struct SliceView {
  SliceInfo info;
  std::span<const Listing> listings;  // From the start of the tape to the end of this slice, in key order.
  // The images that PartitionNormalizer wrote; empty for partitions that were not selected.
  std::array<ByteSpan, kPartitionCount> partitions;
  bool has_book_index = false;
};

// The events of one instrument, and a dense copy of their keys.
struct EventStream {
  std::span<const TapeKey> keys;
  const MarketEvent* events = nullptr;
  const std::uint32_t* ranks = nullptr;  // Null unless the slice is ranked; see runtime/delivery/rank_merger.h.
};

// Both return the events of `locate` in a partition image, in key order; none if the image is empty or lacks it.
std::span<const MarketEvent> get_instrument_events(ByteSpan partition_image, Locate locate);
EventStream get_event_stream(ByteSpan partition_image, Locate locate);

// The instruments that a consumer needs. Market-wide messages are always included.
struct SymbolSelection {
  bool is_all = false;
  std::vector<Symbol> symbols;

  bool operator==(const SymbolSelection&) const = default;
};

// Blocking access to normalized slices, for one consumer that moves forward.
class SliceSource {
 public:
  virtual ~SliceSource() = default;

  // Returns a view that is valid until the slice is released. Requires an index that is not released and not past
  // the last slice. Throws Error if the slice cannot be supplied.
  virtual const SliceView& get_slice(SliceIndex index) = 0;
  // As get_slice, for matching orders. A source that omits the book index of some slices must supply it here.
  virtual const SliceView& get_indexed_slice(SliceIndex index) { return get_slice(index); }
  // Releases the slices below `index`. A consumer that starts after slice 0 calls this first.
  virtual void release_slices(SliceIndex index) = 0;
  // Returns the slice to which venue time `time` belongs, or the last slice.
  virtual SliceIndex find_slice(Timestamp time) = 0;
  // Returns the snapshot chunk of `partition` after all messages with a timestamp <= `time`. Requires that
  // find_slice(time) is not released. It may hold instruments that were not selected.
  virtual Bytes fetch_snapshot(PartitionId partition, Timestamp time) = 0;
  // Calls `change`, which allocates or frees the consumer's copy of a snapshot. A source may measure that memory.
  virtual void change_snapshot_memory(const std::function<void()>& change) { change(); }
};

}  // namespace lomond
