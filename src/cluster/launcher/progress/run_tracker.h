// Merges the machines' progress into the status of the whole run.
#pragma once

#include <set>

#include "cluster/agent/launch_plan.h"
#include "cluster/agent/meters/machine_progress.h"
#include "cluster/supervisor/session_counters.h"
#include "telemetry/profile_analysis.h"
#include "telemetry/run_status.h"

namespace lomond {

class RunTracker {
 public:
  // Of one incarnation of a machine.
  struct Totals {
    MachineIndex machine = 0;
    std::uint64_t note_count = 0;
    CounterTotals counters;
    std::vector<SessionMeasurement> sessions;
    MachineMeasurement measurement;
  };

  // What a launch passes to that of the next batch.
  struct History {
    std::map<MachineIncarnation, Totals> totals;
    std::map<std::string, Duration> longest_stalls;  // By stream.
  };

  // `plan` and `configuration` outlive it, and may change.
  RunTracker(const LaunchPlan& plan, const Configuration& configuration, History history = {})
      : plan_(plan),
        configuration_(configuration),
        totals_(std::move(history.totals)),
        earlier_stalls_(std::move(history.longest_stalls)) {}
  History take_history() { return {std::move(totals_), list_longest_stalls()}; }

  // Returns the notes that it has not seen before.
  std::span<const MachineNote> add_progress(MachineIndex machine, const MachineProgress& progress, Timestamp now);

  // Returns what the node's current assignment has reported.
  const NodeProgress& get_node(NodeIndex index) const;
  // Returns the node that is furthest behind among those with `live` sessions.
  const NodeProgress& find_slowest_live_node() const;
  // Whether each node is ready, or is a replica that the run does without.
  bool are_nodes_ready() const;
  // Returns those whose nodes have ended, or of which one cannot because its disk has stalled.
  std::set<MachineIndex> list_stopped_machines() const;

  // Sets the nodes, the controller and the bottleneck, and advances the progress.
  void update_status(RunStatus& status) const;
  CounterTotals sum_counters() const;
  std::vector<SessionTiming> list_session_timings() const;
  // Of this launch, the longest first. clock_offset is added to their monotonic times.
  std::vector<SessionStall> list_long_stalls(Duration clock_offset) const;

  // By stream.
  std::map<std::string, SessionTotals> sum_session_totals() const;
  HopLatencies sum_hop_latencies() const;
  std::vector<MachineRecord> list_machine_usage() const;
  // Of the nodes with sessions.
  double get_median_progress() const;
  // Both are kNever before a machine has reported them.
  Timestamp get_launch_time() const { return launch_time_; }
  Timestamp get_first_ready_time(NodeIndex index) const;

 private:
  struct MachineState {
    MachineIndex controller = 0;
    Timestamp controller_time = 0;  // When it last heard from that controller.
    std::vector<BrokenLink> broken_links;
    bool has_stopped = false;
  };

  struct SessionPace {
    ReportedPosition position;  // The furthest so far. Work that a restart repeats is part of a stall.
    Timestamp advance_time = 0;
    Duration longest_stall = 0;
    MachineIndex machine = 0;
  };

  void measure_stalls(MachineIndex machine, const NodeProgress& node, Timestamp now);
  void add_stall(SessionAssignment session, SessionPace& pace, Duration duration);
  std::map<std::string, Duration> list_longest_stalls() const;
  const NodeProgress& find_slowest_node(bool (*is_selected)(const NodeSpec&)) const;
  double get_tape_share(const NodeProgress& node) const;
  void update_progress(RunStatus& status) const;
  bool is_lost(NodeIndex index) const;
  NodeSummary summarize_node(NodeIndex index) const;

  const LaunchPlan& plan_;
  const Configuration& configuration_;
  std::map<std::pair<NodeIndex, AssignmentNumber>, NodeProgress> nodes_;
  std::map<MachineIncarnation, Totals> totals_;
  std::map<std::string, Duration> earlier_stalls_;
  std::map<MachineIndex, MachineState> machines_;
  std::map<std::pair<SessionPath, std::uint32_t>, SessionPace> paces_;
  std::multimap<Duration, SessionStall> long_stalls_;
  std::map<NodeIndex, Timestamp> first_ready_times_;
  Timestamp launch_time_ = kNever;
  Timestamp now_ = 0;
};

}  // namespace lomond
