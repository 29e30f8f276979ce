// Accumulates what a machine's nodes report during one launch.
#pragma once

#include "cluster/agent/meters/machine_progress.h"
#include "cluster/supervisor/session_counters.h"

namespace lomond {

class NodeLedger {
 public:
  // What one reader has received.
  struct Cursor {
    std::uint64_t node_revision = 0;
    std::uint64_t note_count = 0;
    CounterTotals counters;
    Timestamp next_counter_time = 0;
    Timestamp next_measurement_time = 0;
    Timestamp next_session_time = 0;
  };

  explicit NodeLedger(std::function<MachineUsage()> read_usage) : read_usage_(std::move(read_usage)) {}

  // Replaces the entry of an earlier assignment. Its counters remain.
  void add_node(const NodeSpec& spec, const NodeHealth& health, bool is_planned);
  void remove_node(NodeIndex index);
  // Returns whether a node's state, or its being done, has changed. tape_time dates the annotations.
  bool handle_event(const MachineEvent& event, Timestamp tape_time);

  std::vector<const NodeProgress*> list_nodes() const;
  // Returns the tape time of the slowest live host, or 0.
  Timestamp get_live_tape_time() const;
  CounterTotals sum_counters() const;
  // Calls `visit` with the name, the progress and the current process's counters of each node.
  void visit_nodes(const std::function<void(const std::string&, const NodeProgress&, const std::vector<CounterValue>&)>&
                       visit) const;
  // Adds what is new. Counters are added at multiples of `interval`, and always if progress.has_stopped is set.
  void collect_changes(Cursor& cursor, Duration interval, MachineProgress& progress) const;

 private:
  struct Entry {
    NodeProgress progress;
    std::string name;
    bool holds_window = false;
    bool has_run = false;
    std::vector<CounterValue> counters;
    std::uint64_t revision = 0;
  };

  void record_start(Entry& entry, int pid, Timestamp tape_time);
  void record_status(Entry& entry, const NodeStatus& status);

  std::map<NodeIndex, Entry> entries_;
  std::uint64_t revision_ = 0;
  std::vector<MachineNote> notes_;
  CounterTotals ended_counters_;
  std::map<std::string, SessionTotals> session_totals_;  // By stream.
  HopLatencies hop_latencies_;
  const Timestamp start_time_ = get_monotonic_time();
  const std::function<MachineUsage()> read_usage_;
  const MachineUsage start_usage_ = read_usage_();
};

}  // namespace lomond
