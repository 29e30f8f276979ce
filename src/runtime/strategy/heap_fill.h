// Makes a strategy's reads of uninitialized heap memory differ between paths. New pages are zero on every path, so such
// a defect would otherwise pass until production reuses a block. Its system time differs too, because the paths start
// within a second, and would seed a generator alike.
#pragma once

#include <string_view>

#include "runtime/strategy/call_monitor.h"

namespace lomond {

// From now on, blocks that this thread allocates during the calls that `monitor` shows start with the fill byte of
// `path`, and its system clock has the offset of `path`. The monitor must outlive the object. It has no effect under
// sanitizers, which wrap the same functions.
class HeapFill {
 public:
  HeapFill(const CallMonitor& monitor, std::string_view path);
  HeapFill(const HeapFill&) = delete;
  HeapFill& operator=(const HeapFill&) = delete;
  ~HeapFill();
};

}  // namespace lomond
