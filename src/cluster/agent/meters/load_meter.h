// Measures how much computation this machine offers a run, whatever limits it: other processes, a hypervisor, a CPU
// quota or slow cores.
#pragma once

#include "base/hash.h"
#include "cluster/controller/state/machine_health.h"
#include "io/scheduler/idle_meter.h"

namespace lomond {

// Returns MachineLoad::probe_time.
Duration measure_probe_time();
// Returns the resident bytes that the process and its descendants cannot drop. They all map its shared memory.
std::uint64_t read_process_tree_memory(int pid);

class LoadMeter {
 public:
  // read_own_cpu_time returns the CPU time that the processes of all runs have used on this machine.
  LoadMeter(EventLoop& loop, std::function<Duration()> read_own_cpu_time);

  const MachineLoad& get_load() const { return load_; }
  // Call it while the machine does work for a run that read_own_cpu_time omits.
  void note_uncounted_work() { has_uncounted_work_ = true; }

 private:
  void take_sample();
  void finish_period(Timestamp now);

  std::function<Duration()> read_own_cpu_time_;
  const double core_count_;
  const CoreList cores_ = get_thread_cores();
  IdleMeter idle_meter_;
  Random random_{0};
  MachineLoad load_;
  Timestamp period_start_time_ = get_monotonic_time();
  Duration own_cpu_time_ = 0;  // At period_start_time_.
  Timestamp sample_due_time_ = period_start_time_;
  int sample_count_ = 0;
  int on_time_sample_count_ = 0;
  bool has_uncounted_work_ = false;
  double packet_count_;  // At period_start_time_.
  Timer sample_timer_;
};

}  // namespace lomond
