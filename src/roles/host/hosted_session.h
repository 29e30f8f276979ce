// A host's side of one session: its successive worker processes, and what the host knows of their progress.
//
// A strategy can overwrite whatever its worker can write. The host therefore acts only on a validated copy of the
// worker's page, and builds the page of the next worker from that copy.
#pragma once

#include "adapters/isolation/shared_page.h"
#include "adapters/ring/ring_writer.h"
#include "cluster/supervisor/session_counters.h"
#include "io/network/wait_monitor.h"
#include "roles/host/failure_tracker.h"
#include "roles/host/worker_launch.h"
#include "roles/node/engine_window.h"
#include "runtime/stream/staged_record.h"

namespace lomond {

// WorkerPage describes the members.
struct SessionDemand {
  SliceDemand slices;
  SliceIndex venue_slice = 0;
  SliceIndex recovery_slice = kMaxSliceCount;
  bool is_ready = false;
};

class HostedSession {
 public:
  // on_wakeup is called when the worker has changed its page.
  HostedSession(EventLoop& loop, WorkerLaunch launch, StrategyProcess::WarningHandler on_warning,
                EventLoop::Callback on_wakeup);
  ~HostedSession();

  const WorkerLaunch& get_launch() const { return launch_; }
  const std::string& get_stream() const { return stream_; }
  // Only for scheduling hints, of which any value must be harmless.
  WorkerPage& get_untrusted_page() const { return *page_; }
  std::uint64_t read_step_count() const;

  // `options` has the descriptors before kPageDescriptor.
  void start_worker(ChildOptions options, std::function<void(const ProcessExit&)> on_exit);
  // Prepares the next worker after one has ended without a seal. That may halt or suspend the session.
  void record_failure(const ProcessExit& process_exit);
  const std::optional<std::string>& get_suspension() const { return failures_.get_suspension(); }
  const StrategyProcess& get_process() const { return process_; }
  void inject_kill() { process_.inject_kill(); }
  // Call it every HangDetector::kCheckInterval.
  void enforce_limits();

  const SessionDemand& get_demand() const { return demand_; }
  // Updates the demand from the page. Returns false, and keeps it, if the page is damaged.
  bool read_demand();

  SessionMode get_mode() const { return mode_; }
  void set_mode(SessionMode mode);
  bool is_follower() const { return mode_ == SessionMode::kFollow || mode_ == SessionMode::kVerify; }
  // Returns what the running worker has reported.
  HandoverStatus read_handover() const;

  WindowIndex get_window_index() const { return window_index_; }
  // Keeps the result of list_source_slices until the worker has released those slices.
  void move_to_window(WindowIndex index, const std::function<std::vector<RingSlice>()>& list_source_slices);

 private:
  void update_usage_counters();

  EventLoop& loop_;
  const WorkerLaunch launch_;
  const std::string stream_;
  SharedPage<WorkerPage> page_;
  FileDescriptor wakeup_;
  FileDescriptor staged_record_file_ =
      launch_.staged_record_offset ? FileDescriptor() : create_memory_file(sizeof(StagedRecord));
  SessionDemand demand_;
  SessionMode mode_ = SessionMode::kRun;
  WindowIndex window_index_ = kMainWindow;
  std::uint32_t move_count_ = 0;
  std::vector<RingSlice> pinned_slices_;  // Of the windows that it has left.
  StrategyProcess process_;
  FailureTracker failures_;
  WaitMonitor call_wait_{WaitKind::kStrategy, launch_.config.strategy.name};
  SessionCounterTable worker_counters_;
  SessionCounterTable host_counters_;
  Counter& cpu_milliseconds_;
  Counter& peak_memory_kib_;
};

}  // namespace lomond
