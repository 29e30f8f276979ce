// A host's worker processes: one per session. It restarts them, and halts or suspends one that keeps failing.
#pragma once

#include <deque>
#include <list>

#include "adapters/isolation/python_templates.h"
#include "io/process_template.h"
#include "roles/host/hosted_session.h"
#include "roles/host/lag_policy.h"
#include "roles/host/seal_checker.h"
#include "roles/node/node_context.h"

namespace lomond {

// The needs of the unfinished workers in one window.
struct PoolDemand {
  SliceDemand slices{kNoSlice};
  SliceIndex indexed_low = kNoSlice;  // slices.low of the workers that match orders.
  SliceIndex venue_slice = kNoSlice;
  SliceIndex recovery_slice = kNoSlice;
  bool is_ready = true;
  std::string_view slowest_strategy;
  bool is_slowest_window = false;
};

class WorkerPool {
 public:
  // Starts the node's sessions in the main window.
  WorkerPool(EventLoop& loop, NodeContext& context, int ring_descriptor, EventLoop::Callback on_demand_change);

  std::array<PoolDemand, kMaxWindowCount> update_demand();
  void kill_one_worker();

  // Returns the first journal slice that a suspended session needs when it resumes, or kNoSlice.
  SliceIndex get_suspended_slice() const { return suspended_slice_; }
  // Of the sessions that have ended since the start.
  std::size_t get_ended_count() const { return ended_count_; }
  // Returns the sessions that are neither sealed nor suspended.
  std::vector<SessionAssignment> list_sessions() const;
  // Returns the strategies with a session in the main window that needs more than slice_count slices at once.
  std::set<std::uint32_t> find_strategies_spanning(SliceIndex slice_count) const;

  // Adds one sample of what each worker is doing.
  void sample_activity();
  // Returns the samples of the window's sessions since the previous call.
  std::vector<SessionActivity> take_activity(WindowIndex window_index);
  // Moves the sessions of `source` whose strategy index satisfies is_selected. Each keeps the result of
  // list_source_slices until it has released those slices. The caller must then wake the workers of `source`.
  void move_sessions(WindowIndex source, WindowIndex target, const std::function<bool(std::uint32_t)>& is_selected,
                     const std::function<std::vector<RingSlice>()>& list_source_slices);

 private:
  struct Worker : HostedSession {
    Worker(WorkerPool& pool, SessionAssignment session);

    bool has_feed = false;
    bool has_ended = false;                        // It is sealed, suspended or handed over.
    std::optional<ProcessExit> follower_exit;      // It is not restarted unless it gets the session.
    std::optional<AssignmentNumber> seal_version;  // The last rebuild after which its seal is or was checked.
    SessionActivity activity;
    std::uint64_t taken_step_count = read_step_count();  // This and the next are as of the last take_activity.
    SliceIndex taken_slice = 0;
  };

  WorkerLaunch make_launch(SessionAssignment session) const;
  ProcessTemplate& get_template(const Worker& worker);
  void handle_wakeup(Worker& worker);
  void update_urgency(Worker& worker) const;
  void start_worker(Worker& worker);
  void fork_worker(Worker& worker, ProcessTemplate& process_template);
  void handle_exit(Worker& worker, const ProcessExit& process_exit);
  void report_seal(Worker& worker, AssignmentNumber rebuild_version);
  void check_seal_after_rebuild(Worker& worker);
  bool is_awaiting_suspended_session(const Worker& worker) const;
  void suspend_session(const Worker& worker);
  void end_session(Worker& worker);
  void apply_modes(const std::vector<SessionMode>& modes);
  void report_handovers();
  void report_positions();
  void enforce_limits();

  EventLoop& loop_;
  NodeContext& context_;
  FileDescriptor read_only_node_table_;
  FileDescriptor read_only_ring_;
  SharedMapping ring_;
  EventLoop::Callback on_demand_change_;
  std::map<SessionPath, ProcessTemplate> templates_;  // Paths must differ in their addresses.
  PythonTemplates python_templates_{loop_, "internal-template", context_.get_spec().cluster.callback_timeout};
  SealChecker seal_checker_;
  std::list<Worker> workers_;
  std::size_t ended_count_ = 0;
  SliceIndex suspended_slice_ = kNoSlice;
  std::vector<HandoverStatus> reported_handovers_;
  // As of the last update_demand.
  std::array<PoolDemand, kMaxWindowCount> demands_;
  std::array<const Worker*, kMaxWindowCount> slowest_workers_{};
  Timer limit_check_;
  Timer position_timer_{loop_, [this] { report_positions(); }};
};

}  // namespace lomond
