// Makes a strategy's reads of uninitialized heap memory differ between paths. New pages are zero on every path, so such
// a defect would otherwise pass until production reuses a block. The order of its blocks' addresses differs too.
#pragma once

#include <string_view>

#include "runtime/strategy/block_sorter.h"
#include "runtime/strategy/call_monitor.h"

namespace lomond {

// Earlier releases lacked some, and their runs must replay without them.
struct PathVariations {
  bool sorts_blocks = true;
};

// From now on, blocks that this thread allocates during the calls that `monitor` shows start with the fill byte of
// `path`. The monitor must outlive the object. It has no effect under
// sanitizers, which wrap the same functions.
class HeapFill {
 public:
  HeapFill(const CallMonitor& monitor, std::string_view path, PathVariations variations = {});
  HeapFill(const HeapFill&) = delete;
  HeapFill& operator=(const HeapFill&) = delete;
  ~HeapFill();

 private:
  BlockSorter block_sorter_;
};

}  // namespace lomond
