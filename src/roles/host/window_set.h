// A host's windows. It moves lagging sessions to trailing windows, and back when they have caught up.
#pragma once

#include "roles/host/tick_waker.h"
#include "roles/host/window_builder.h"

namespace lomond {

// It belongs to its loop's thread.
class WindowSet {
 public:
  // on_change must call update_demand.
  WindowSet(EventLoop& loop, NodeContext& context, RingWriter& ring, HostFeed& feed, WorkerPool& pool,
            EventLoop::Callback on_change);

  // Passes the workers' demand to the windows, and returns it for the coordinator.
  DemandReport update_demand();
  // Whether a live host waits for the engines' window.
  void set_peer_waiting(bool is_waiting) { is_peer_waiting_ = is_waiting; }
  void end_throttling() { slots_[kMainWindow].window->end_throttling(); }

 private:
  struct Slot {
    std::shared_ptr<HostWindow> window;  // Null if the slot is free, which the main window's never is.
    SliceIndex low = 0;
    std::uint32_t full_count = 0;  // Samples of this period in which the window was full.
    LagPolicy lag_policy;
  };

  void sample_activity();
  void merge_windows();
  void split_window(WindowIndex index, std::span<const SessionActivity> activity);
  std::optional<WindowIndex> find_free_index() const;
  HostWindow& open_window(WindowIndex index, std::vector<SessionAssignment> sessions);
  void start_trailing_builder(WindowIndex index, SliceIndex first_slice);
  void split_long_spans();
  void move_to_trailing_window(WindowIndex source, const std::set<std::uint32_t>& strategies);
  void move_sessions(WindowIndex source, WindowIndex target, const std::function<bool(std::uint32_t)>& is_selected);
  void handle_main_advance();

  EventLoop& loop_;
  NodeContext& context_;
  RingWriter& ring_;
  HostFeed& feed_;
  WorkerPool& pool_;
  const EventLoop::Callback on_change_;
  const bool has_ticks_;
  std::array<Slot, kMaxWindowCount> slots_;
  std::size_t ended_session_count_ = 0;  // That the windows know.
  bool is_peer_waiting_ = false;
  std::uint32_t sample_count_ = 0;     // Of this period.
  std::uint32_t peer_wait_count_ = 0;  // Those of them with is_peer_waiting_.
  Timer sample_timer_{loop_, [this] { sample_activity(); }};
  std::optional<TickWaker> tick_waker_;
};

}  // namespace lomond
