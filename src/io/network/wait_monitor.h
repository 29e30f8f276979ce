// Lets any code of a node say what it is waiting for. The node's status carries the long waits to the controller and
// to `lomond status`.
#pragma once

#include <atomic>
#include <vector>

#include "io/network/socket.h"
#include "lomond/types.h"

namespace lomond {

// With kConnection, attempts to connect to the peer fail. A later kind is more likely the cause of other waits.
enum class WaitKind : std::uint8_t { kPeer, kConnection, kStrategy, kDisk };

struct Wait {
  WaitKind kind = WaitKind::kPeer;
  std::string name;  // The disk's path or the strategy's name.
  Endpoint peer;     // Any listening endpoint of the peer.
  Duration duration = 0;
};

// Shorter waits are not reported.
inline constexpr Duration kMinReportedWait = kSecond / 2;

// One subject that its owner may wait for. begin_wait and end_wait read no clock and take no lock, so a step may call
// them. One thread at a time may do so.
class WaitMonitor {
 public:
  // resolve_peer is called on the thread of sample_waits.
  explicit WaitMonitor(EndpointResolver resolve_peer);
  WaitMonitor(WaitKind kind, std::string name, EndpointResolver resolve_peer = {});
  WaitMonitor(const WaitMonitor&) = delete;
  WaitMonitor& operator=(const WaitMonitor&) = delete;
  ~WaitMonitor();

  // Both are idempotent. After progress that leaves further requests unanswered, call end_wait and then begin_wait.
  void begin_wait() { sequence_.store(get_sequence() | 1, std::memory_order_relaxed); }
  void end_wait() { sequence_.store((get_sequence() | 1) + 1, std::memory_order_relaxed); }

 private:
  friend std::vector<Wait> sample_waits(Timestamp now);

  std::uint64_t get_sequence() const { return sequence_.load(std::memory_order_relaxed); }

  const WaitKind kind_;
  const std::string name_;
  const EndpointResolver resolve_peer_;
  std::atomic<std::uint64_t> sequence_ = 0;  // Odd during a wait.
  std::uint64_t sampled_sequence_ = 0;
  Timestamp first_sample_time_ = 0;  // Of sampled_sequence_.
};

// Covers a blocking call.
class ScopedWait {
 public:
  explicit ScopedWait(WaitMonitor& monitor) : monitor_(monitor) { monitor_.begin_wait(); }
  ScopedWait(const ScopedWait&) = delete;
  ScopedWait& operator=(const ScopedWait&) = delete;
  ~ScopedWait() { monitor_.end_wait(); }

 private:
  WaitMonitor& monitor_;
};

// Returns this process's waits that an earlier call saw at least kMinReportedWait before `now`.
std::vector<Wait> sample_waits(Timestamp now);

}  // namespace lomond
