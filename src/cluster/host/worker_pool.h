// A host's worker processes: one per session. It restarts them, and halts a strategy that keeps failing.
#pragma once

#include <deque>
#include <list>

#include "adapters/ring/ring_writer.h"
#include "cluster/host/failure_tracker.h"
#include "cluster/host/lag_policy.h"
#include "cluster/host/worker_scheduler.h"
#include "cluster/nodes/flow_window.h"
#include "cluster/nodes/node_context.h"
#include "io/idle_meter.h"
#include "journal/commit_relay.h"

namespace lomond {

// The standard input of a worker process.
struct WorkerLaunch {
  SessionConfig config;
  SessionAssignment assignment;
  ClusterShape shape;
  SecretKey key{};
  std::uint64_t run_id = 0;
  std::string builds_directory;
  NodeIndex host_index = 0;
  WorkerCores cores;
  std::size_t session_index = 0;  // Among the host's sessions.
  std::vector<std::uint32_t> gateway_indices;
  std::string rejection;

  bool has_dependent_steps() const {
    return assignment.path == SessionPath::kLive || assignment.path == SessionPath::kSim;
  }
  bool has_ticks() const { return assignment.path == SessionPath::kLive && config.has_stamps(); }
};

// Descriptors that a worker inherits after the node table.
inline constexpr int kRingDescriptor = kNodeTableDescriptor + 1;
inline constexpr int kPageDescriptor = kNodeTableDescriptor + 2;
inline constexpr int kHostWakeupDescriptor = kNodeTableDescriptor + 3;
inline constexpr int kMailboxDescriptor = kNodeTableDescriptor + 4;
inline constexpr int kRelayWakeupDescriptor = kNodeTableDescriptor + 5;
inline constexpr int kCountersDescriptor = kNodeTableDescriptor + 6;

// The needs of the unfinished workers in one window.
struct PoolDemand {
  SliceDemand slices{kNoSlice};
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

  // Also marks the slowest workers of each window as urgent, and balances the lanes.
  std::array<PoolDemand, kMaxWindowCount> update_demand();
  void kill_one_worker();

  // Returns the sessions that have a process.
  std::vector<SessionAssignment> list_sessions() const;

  // Adds one sample of what each worker is doing.
  void sample_activity();
  // Returns the samples of the window's sessions since the previous call.
  std::vector<SessionActivity> take_activity(WindowIndex window_index);
  // Moves the sessions of `source` whose strategy index satisfies is_selected. Each keeps the result of
  // list_source_slices until it has released those slices. The caller must then wake the workers of `source`.
  void move_sessions(WindowIndex source, WindowIndex target, const std::function<bool(std::uint32_t)>& is_selected,
                     const std::function<std::vector<RingSlice>()>& list_source_slices);

 private:
  struct Worker {
    Worker(WorkerPool& pool, WorkerLaunch worker_launch);
    WorkerPage& get_page() const { return *page.get_data<WorkerPage>(); }
    void update_usage_counters();
    std::uint64_t read_counter(std::string_view name) const;
    std::uint64_t read_step_count() const { return read_counter("dependent_commits"); }
    void set_window(WindowIndex index);

    WorkerLaunch launch;
    std::string stream;
    FileDescriptor page_file;
    SharedMapping page;
    StrategyProcess process;  // It runs until the session is sealed.
    FailureTracker failures;
    CounterTable& counters;
    Counter& cpu_milliseconds;
    Counter& peak_memory_kib;
    WindowIndex window_index = kMainWindow;  // A strategy could overwrite the copy in the page.
    std::vector<RingSlice> pinned_slices;    // Of the windows that it has left.
    SessionActivity activity;
    std::uint64_t taken_step_count = read_step_count();  // This and the next are as of the last take_activity.
    SliceIndex taken_slice = 0;
  };

  double get_max_lead() const;
  double read_position(const Worker& worker) const;
  void assign_lanes();
  void check_core_saturation();
  void start_relays();
  void create_worker(SessionAssignment session);
  CommitRelay& get_relay(const Worker& worker);
  void start_worker(Worker& worker);
  void handle_exit(Worker& worker, const ProcessExit& process_exit);
  void enforce_limits();

  EventLoop& loop_;
  NodeContext& context_;
  FileDescriptor read_only_ring_;
  SharedMapping ring_;
  SharedMapping counter_tables_{kHostCountersDescriptor, true};
  FileDescriptor wakeup_;
  EventLoop::Callback on_demand_change_;
  std::deque<CommitRelay> relays_;
  std::list<Worker> workers_;
  const WorkerCores cores_;
  const std::size_t lane_count_;
  std::vector<SessionLoad> session_loads_;  // By session index.
  SliceIndex assignment_slice_ = 0;
  IdleMeter shared_core_meter_{cores_.shared};
  Timer saturation_check_{loop_, [this] { check_core_saturation(); }};
  Timer limit_check_;
};

}  // namespace lomond
