// One node on this machine: its ports, its process, restarts, and the faults that a schedule injects.
#pragma once

#include <list>

#include "cluster/supervisor/failure_counter.h"
#include "cluster/supervisor/node_table.h"
#include "cluster/supervisor/session_counters.h"

namespace lomond {

// Descriptors that a node inherits after the node table. Listening sockets follow in the order of Service.
inline constexpr int kSupervisorDescriptor = kNodeTableDescriptor + 1;
inline constexpr int kFirstServiceDescriptor = kNodeTableDescriptor + 2;
inline constexpr int kRequestDescriptor = kFirstServiceDescriptor + kServiceCount;  // Engines: the UDP port of kFeed.
inline constexpr int kPublisherRequestDescriptor = kRequestDescriptor - 1;          // Publishers lack Service::kPublic.
inline constexpr int kHostCountersDescriptor = kFirstServiceDescriptor;             // Hosts, which have no sockets.
inline constexpr int kHostStagedRecordsDescriptor = kHostCountersDescriptor + 1;

constexpr int get_service_descriptor(Service service) { return kFirstServiceDescriptor + static_cast<int>(service); }

// The exit status of a node that has met a later assignment of its work. It is not restarted.
inline constexpr int kSupersededStatus = 4;

// Returns the kernel's count of kills for lack of memory on the whole machine, including those for a cgroup's limit.
std::uint64_t read_oom_kill_count();

// What the nodes of one machine share.
struct MachineContext {
  EventLoop& loop;
  NodeLaunch launch;
  int node_table_descriptor;
  NodeTable& node_table;
  Machine::EventHandler on_event;
  Timestamp tape_time = 0;  // Of the run's `live` path.
};

class SupervisedNode {
 public:
  // The supervisor keeps `sockets` open, so peers that connect during a restart wait instead of failing.
  SupervisedNode(MachineContext& machine, NodeIndex index, const NodeSpec& spec, std::vector<FileDescriptor> sockets);

  void start_process();
  // Calls on_stopped when the process has ended.
  void stop_process(EventLoop::Callback on_stopped);
  // No restart or event follows.
  void kill_process();
  bool has_process() const { return process_.has_value(); }
  bool is_live_host() const { return spec_.role == Role::kHost && spec_.path == SessionPath::kLive; }
  void set_session_modes(std::vector<SessionMode> modes);
  void inject_fault(FaultAction action, Duration duration);
  // Restarts a node that has been silent for the failure timeout, or is paused while others wait. Counting calls
  // instead of reading a clock keeps a stall of the whole machine from looking like a failure.
  void add_silence(Duration interval, bool has_local_live_host);
  // Takes a result of read_oom_kill_count, whose kills were of other processes unless this one is now being killed.
  void record_oom_kill_count(std::uint64_t count);

 private:
  Duration get_failure_timeout() const { return machine_.launch.plan.record.spec.cluster.failure_timeout; }
  void handle_exit(int status);
  void send_signal(int signal);
  void run_after(Duration delay, EventLoop::Callback action);
  void replace_disk(const Path& replacement);

  MachineContext& machine_;
  NodeIndex index_;
  NodeSpec spec_;
  std::vector<SessionMode> session_modes_{spec_.sessions.size(), SessionMode::kRun};
  Path log_path_;
  Path data_directory_;
  std::vector<FileDescriptor> sockets_;
  std::optional<SessionCounters> session_counters_;  // Hosts only.
  FileDescriptor staged_records_;                    // Likewise.
  std::optional<ChildProcess> process_;
  std::optional<Channel> channel_;
  Timer restart_timer_;
  std::list<Timer> fault_timers_;
  EventLoop::Callback on_stopped_;
  Duration silence_ = 0;
  Timestamp start_time_ = 0;
  double reported_progress_ = 0;
  std::uint64_t survived_oom_kill_count_ = 0;
  bool is_kill_requested_ = false;  // By this supervisor.
  FailureCounter failures_;
  Duration pause_duration_ = 0;
  int injected_pause_count_ = 0;  // That have not ended.
};

}  // namespace lomond
