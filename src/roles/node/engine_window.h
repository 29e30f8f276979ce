// The engines' window: the slices that they keep and publish. It follows the slowest live host.
#pragma once

#include "cluster/placement/topology.h"
#include "feed/tape_clock.h"
#include "roles/node/node_intervals.h"

namespace lomond {

inline constexpr SliceIndex kNoSlice = UINT64_MAX;

// A consumer needs no slice below `low`, and cannot advance until the slices below `end` exist.
struct SliceDemand {
  SliceIndex low = 0;  // kNoSlice once it has finished.
  SliceIndex end = 0;

  // Keeps the demand of the slowest consumers. They always get what they wait for, however long their delays are,
  // so the window cannot deadlock; faster ones wait for them.
  void merge_demand(const SliceDemand& other) {
    if (other.low < low) *this = other;
    if (other.low == low) end = std::max(end, other.end);
  }
  bool operator==(const SliceDemand&) const = default;
};

// From the coordinator to every subscriber. It is also a record of the coordinator's stream.
struct EngineWindow {
  SliceIndex base = 0;  // Never decreases. Engines drop the slices below it, except those of a served feed.
  SliceIndex end = 0;   // Engines publish the slices below it.
  TapeClock clock;
  SliceIndex passed_end = 0;      // No session, trailing window or served feed needs the slices below it.
  bool has_waiting_host = false;  // Even the slowest sessions of some host need a slice from `end` on.
  bool is_final = false;          // No main window has a session left, or the served feed has ended.

  bool operator==(const EngineWindow&) const = default;
};

// From a subscriber to the coordinator. The first of a connection is followed by its node's index, assignment and spec.
struct DemandReport {
  SliceDemand demand;                  // Until the wall clock starts, an engine reports the end of its loaded slices.
  bool is_ready = false;               // The wall clock may start.
  Timestamp first_tick_time = 0;       // Of the tape, from an engine.
  SliceIndex trailing_low = kNoSlice;  // The first slice that a host's trailing windows or a served feed need.
  bool is_waiting = false;             // `demand` exceeds the latest window that the subscriber has received.

  bool operator==(const DemandReport&) const = default;
};

// Returns whether the coordinator, which has sent_report, needs `report` at once.
inline bool is_report_urgent(const DemandReport& sent_report, DemandReport report, const EngineWindow& window) {
  const SliceIndex low = report.demand.low;
  if (sent_report.demand.low <= window.base || low < sent_report.demand.low || low == kNoSlice) return true;
  report.demand = sent_report.demand;
  report.is_waiting = sent_report.is_waiting;
  return report != sent_report;
}

// Returns how long the coordinator may withhold `window` from a node that has sent_window, or kNever.
inline Duration get_window_delay(const NodeSpec& node, const DemandReport& report, const EngineWindow& sent_window,
                                 const EngineWindow& window) {
  if (window == sent_window) return kNever;
  if (window.clock != sent_window.clock) return 0;
  if (node.holds_window) return report.demand.low <= window.base ? 0 : kWindowCoalescingDelay;
  const bool has_moved = window.base != sent_window.base || window.end != sent_window.end;
  if (node.role == Role::kEngine) return has_moved ? 0 : kNever;
  return node.role == Role::kSequencer ? 0 : kNever;
}

// Independent hosts never wait for a window. Each reports only while it may be the slowest, and a window asks it for
// that report. This limits those windows, so that the coordinator's traffic does not grow with the number of hosts.
class HostPoller {
 public:
  static constexpr std::uint32_t kMaxPollsPerPeriod = 32;

  explicit HostPoller(std::uint32_t host_count) : is_limited_(host_count > kMaxPollsPerPeriod) {}

  // As get_window_delay. The caller must send the window if the result is 0.
  Duration request_poll(const DemandReport& report, const EngineWindow& sent_window, const EngineWindow& window,
                        Timestamp now) {
    if (report.demand.low > window.base || sent_window.base == window.base) return kNever;
    if (now >= period_end_) {
      period_end_ = now + kWindowCoalescingDelay;
      poll_count_ = 0;
    }
    return !is_limited_ || poll_count_++ < kMaxPollsPerPeriod ? 0 : period_end_ - now;
  }

 private:
  bool is_limited_;
  Timestamp period_end_ = 0;
  std::uint32_t poll_count_ = 0;
};

// Returns `window` after the merged demand of all consumers.
inline EngineWindow advance_window(EngineWindow window, const SliceDemand& demand, SliceIndex window_slices) {
  if (demand.low == kNoSlice) return window;
  window.base = std::max(window.base, demand.low);
  window.end = std::max({window.end, window.base + window_slices, demand.end});
  return window;
}

}  // namespace lomond
