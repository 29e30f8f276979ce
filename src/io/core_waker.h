// Wakes threads from the core on which they wait. In a virtual machine, waking a thread on another core costs the
// caller about 10 us for the interrupt; a thread that polls on that core needs none. See journal/lanes.md.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "io/futex.h"

namespace lomond {

class CoreWaker {
 public:
  // Starts a thread on `core`. It yields to all others, and sleeps when it has had no request for a while.
  explicit CoreWaker(int core);
  ~CoreWaker();

  // Has Futex::wake_waiters called soon, urgent requests first. Returns false if the queue is full. Only one thread may
  // call it. The futex may be unmapped at any time.
  bool request_wakeup(const Futex* futex, bool is_urgent);

 private:
  using Queue = boost::lockfree::spsc_queue<const Futex*, boost::lockfree::capacity<255>>;

  void serve_requests(const std::stop_token& stop_token);

  Queue urgent_requests_;
  Queue other_requests_;
  alignas(64) std::atomic<bool> is_sleeping_ = false;
  Futex request_signal_;
  std::jthread thread_;
};

}  // namespace lomond
