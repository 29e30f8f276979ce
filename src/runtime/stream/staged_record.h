// The open record of a session, in memory that outlives its worker. Inputs that were saved ahead are delivered without
// a commit, so only this tells the next worker which of them the strategy has received.
#pragma once

#include <array>

#include "base/bytes.h"

namespace lomond {

// Zeroed memory is a valid, empty value.
class StagedRecord {
 public:
  static constexpr std::size_t kMaxSize = 128 << 10;

  // Requires that all records before record_index are committed. If the process dies meanwhile, the previous content
  // remains.
  void store_record(std::uint64_t record_index, ByteSpan record);
  // Returns the last intact content that was stored for record_index, or an empty span.
  ByteSpan find_record(std::uint64_t record_index) const;
  void clear_records() {
    for (Slot& slot : slots_) slot.checksum = slot.size = 0;
  }

 private:
  struct Slot {
    std::uint64_t checksum;  // Of the content and its record index.
    std::uint64_t size;
    std::array<std::uint8_t, kMaxSize> content;
  };

  std::uint64_t store_count_;
  std::array<Slot, 2> slots_;
};

}  // namespace lomond
