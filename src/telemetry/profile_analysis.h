// Derives a profile from the measurements of a launch. It does no I/O.
#pragma once

#include "cluster/supervisor/session_counters.h"
#include "telemetry/machine_usage.h"
#include "telemetry/run_profile.h"

namespace lomond {

// Times count from the start of the command, and are kNever for what has not happened.
struct Completion {
  std::string name;
  std::string machine;
  Duration time = kNever;
};

struct SessionRecord {
  std::string strategy;
  SessionPath path = SessionPath::kSim;
  std::string machine;  // Its current one.
  Duration seal_time = kNever;
  Duration unmeasured_time = 0;  // Between its machines, if it has moved.
  CounterTotals counters;
  HopLatencies hop_latencies;
  std::size_t machine_count = 1;
  std::vector<std::string> peer_machines;  // The others of its journal group.
};

struct MachineRecord {
  std::string name;
  MachineUsage usage;
  Duration send_time = 0;  // Part of usage.busy.
  HopLatencies hop_latencies;
};

struct ProgressSample {
  Duration time = 0;
  double slowest_progress = 0;
  double median_progress = 0;
  MachineRecord total;  // Of all machines, since the launch began.
};

struct RunMeasurements {
  std::vector<Completion> ready_nodes;
  Duration tape_time = kNever;  // When the whole tape was journalled.
  std::vector<SessionRecord> sessions;
  std::vector<MachineRecord> machines;
  std::vector<ProgressSample> samples;  // The last one is of the present.
  CounterTotals counters;
  HopLatencies hop_latencies;
};

RunProfile analyze_run(const RunMeasurements& run);
// If the completions are on several machines, each machine is one unit, which finishes with its last completion.
ProfilePhase summarize_phase(std::string name, std::string unit, std::vector<Completion> completions);
// Rounded to milliseconds.
double to_seconds(Duration duration);

}  // namespace lomond
