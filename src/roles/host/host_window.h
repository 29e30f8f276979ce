// The flow control of one of a host's windows: when it may build the next slice, and when the ring may release the
// oldest.
#pragma once

#include <condition_variable>
#include <deque>

#include "adapters/ring/ring_writer.h"
#include "roles/host/worker_pool.h"

namespace lomond {

// All members are thread-safe.
class HostWindow {
 public:
  HostWindow(NodeContext& context, RingWriter& ring, WindowIndex index, std::vector<SessionAssignment> sessions,
             bool has_ticks);

  WindowIndex get_index() const { return index_; }
  // Starts a trailing window with the slices of `parent`, and returns the index of the next one.
  SliceIndex inherit_slices(HostWindow& parent);
  std::vector<RingSlice> list_slices();

  // The window's slices have the instruments of these sessions, as long as they have not ended.
  const std::vector<SessionAssignment>& get_sessions() const { return sessions_; }
  // Takes the unfinished sessions of all the host's windows, since any of them may move to this one.
  void set_remaining_sessions(std::vector<SessionAssignment> sessions);
  // Returns those sessions if they have changed since the previous call.
  std::optional<std::vector<SessionAssignment>> take_remaining_sessions();

  // Returns the bytes of slices beyond which it builds only what its workers need. The rest of the ring's budget lets a
  // trailing window open.
  std::size_t get_max_size() const { return ring_.get_memory_budget() / 4 * 3; }
  // Of the last published slice.
  std::size_t get_slice_size() const { return slice_size_; }
  // Returns whether the next slice waits for the workers.
  bool is_full();

  // Returns whether the workers have enough slices before this one to need it only later.
  bool is_prefetch(SliceIndex index);
  // Returns whether a worker that matches orders has yet to release the slice.
  bool has_matching_worker(SliceIndex index);
  // A demand with low = kNoSlice closes the window for good.
  void set_demand(const PoolDemand& demand);
  // Returns the journal slices that the engines must keep for this window. It cannot be left to the thread that builds
  // slices, which may be waiting for the engines.
  SliceDemand get_engine_demand();

  // Returns the journal slice at which the feed starts, or kNoSlice if all workers have finished.
  // The engines send no ticks of the slices below window_base.
  SliceIndex wait_for_first_slice(SliceIndex window_base);
  // Releases slices until `index` is within the window. Returns `index`, or a later slice if restoring the books there
  // is quicker, or kNoSlice once the window is closed.
  SliceIndex wait_for_space(SliceIndex index);
  // Requires the slices in order. The caller must then call wake_workers.
  void publish_slice(RingSlice memory, const SliceManifest& manifest);
  // Does nothing while the host is throttled.
  void wake_workers();
  Futex& get_slice_signal() const { return ring_.get_header().windows[index_].slice_signal; }

  // On the wall clock, delays a `sim` or `replay` host after a slice, until end_throttling. It wakes the workers one at
  // a time during that delay, so that they never occupy all cores.
  void throttle_slice();
  void end_throttling();

 private:
  struct SliceProgress {
    Timestamp end_time = 0;
    double file_fraction = 0;
    std::uint64_t message_count = 0;

    auto operator<=>(const SliceProgress&) const = default;
  };

  struct RetainedSlice {
    RingSlice memory;
    SliceProgress progress;
    SliceDemand journal_slices;  // Of a tick: from its start through the next later tick.
  };

  void wait_for_demand(std::unique_lock<std::mutex>& lock);
  // Returns the first one with at least this index.
  std::deque<RetainedSlice>::iterator find_retained_slice(SliceIndex index);
  void report_progress(std::string_view slowest_strategy);

  NodeContext& context_;
  RingWriter& ring_;
  const WindowIndex index_;
  const std::vector<SessionAssignment> sessions_;
  const bool has_ticks_;
  std::atomic<std::size_t> slice_size_ = 0;
  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable demand_changed_;
  bool is_throttled_;
  std::optional<std::vector<SessionAssignment>> remaining_sessions_;
  PoolDemand demand_{.slices = {}, .indexed_low = 0, .is_ready = false};
  SliceIndex first_tick_index_ = 0;  // In the ring. Whole journal slices precede it, from which the workers recover.
  std::deque<RetainedSlice> retained_;
  SliceProgress finished_;  // Of the last slice that all its sessions have released.
  Timestamp reported_end_time_ = 0;
  SliceIndex next_slice_ = 0;
  bool has_books_ = false;  // wait_for_first_slice has chosen where to restore them.
  bool is_full_ = false;
  SliceDemand tick_demand_;  // Of the last released tick.
};

}  // namespace lomond
