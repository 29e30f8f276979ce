// What a machine tells the launcher. Each value is a total or has an index, so a launcher can attach at any time.
#pragma once

#include "cluster/controller/state/machine_health.h"
#include "cluster/supervisor/control_messages.h"
#include "telemetry/machine_usage.h"

namespace lomond {

struct NodeProgress {
  NodeHealth health;
  int pid = 0;
  std::uint32_t restart_count = 0;  // In this assignment. Its first start counts if the node had an earlier one.
  double progress = 0;
  std::optional<double> clock_progress;
  Timestamp tape_time = 0;
  std::uint64_t message_count = 0;
  std::string slowest_strategy;
  std::vector<Wait> waits;
  std::vector<ReportedPosition> session_positions;
};

struct Warning {
  Annotation annotation;
};

using MachineNote = std::variant<Annotation, Warning, SessionSeal>;

// Since the machine joined the launch.
struct MachineMeasurement {
  Duration elapsed = 0;
  MachineUsage usage;
  HopLatencies hop_latencies;
};

struct MachineProgress {
  LaunchNumber launch = 0;
  MachineIncarnation incarnation = 0;
  std::optional<Configuration> configuration;  // If the launcher may lack it.
  MachineIndex controller = 0;
  Duration controller_silence = 0;
  std::vector<BrokenLink> broken_links;
  bool has_stopped = false;  // The launch has ended, and so have the machine's nodes.

  // These have only what has changed since the previous message of the connection.
  std::vector<NodeProgress> nodes;
  std::uint64_t first_note_index = 0;
  std::vector<MachineNote> notes;
  std::vector<CounterValue> counters;
  std::vector<SessionMeasurement> sessions;
  std::optional<MachineMeasurement> measurement;
};

}  // namespace lomond
