#include "cluster/agent/meters/node_ledger.h"

#include "base/planted_bug.h"

namespace lomond {
namespace {
constexpr int kIntervalsPerCounterUpdate = 5;
constexpr Duration kMinMeasurementInterval = 200 * kMillisecond;
// It bounds the age of the profile's sessions, and what a lost machine takes with it.
constexpr int kIntervalsPerSessionUpdate = 50;
constexpr Duration kMinUpdateIntervalPerSession = kMillisecond;
}  // namespace

void NodeLedger::add_node(const NodeSpec& spec, const NodeHealth& health, bool is_planned) {
  remove_node(health.index);
  const bool has_run = !is_planned && !spec.is_added_for_move &&
                       health.assignment != get_first_assignment(get_launch_number(health.assignment));
  entries_[health.index] = {{health}, spec.name, spec.holds_window, has_run};
}

void NodeLedger::remove_node(NodeIndex index) {
  if (const auto entry = entries_.extract(index)) add_counters(ended_counters_, entry.mapped().counters);
}

bool NodeLedger::handle_event(const MachineEvent& event, Timestamp tape_time) {
  const NodeIndex index = std::visit(
      [](const auto& value) {
        if constexpr (requires { value.node_index; }) return value.node_index;
        return kMaxNodeCount;
      },
      event);
  if (!entries_.contains(index)) return false;
  Entry& entry = entries_.at(index);
  NodeHealth& health = entry.progress.health;
  const Bytes previous_progress = encode_value(entry.progress);
  const std::tuple previous_state(health.state, health.is_done, health.handovers);
  std::visit(Overloaded{[&](const NodeStarted& started) { record_start(entry, started.pid, tape_time); },
                        [&](const NodeReport& report) { record_status(entry, report.status); },
                        [&](const NodePaused&) {
                          notes_.emplace_back(Annotation{tape_time, entry.name + " failed: it was paused"});
                        },
                        [&](const NodeExited& exited) {
                          entry.progress.waits.clear();
                          if (!exited.is_final) {
                            health.state = health.has_failed() ? NodeState::kRetrying : NodeState::kStarting;
                            return;
                          }
                          if (!health.has_failed()) notes_.emplace_back(Annotation{tape_time, entry.name + " failed"});
                          health.state = NodeState::kFailed;
                          health.failure = exited.reason;
                          health.is_input_error = exited.is_input_error;
                        },
                        [](const auto&) {}},
             event);
  if (encode_value(entry.progress) != previous_progress) entry.revision = ++revision_;
  return std::tie(health.state, health.is_done, health.handovers) != previous_state;
}

void NodeLedger::record_start(Entry& entry, int pid, Timestamp tape_time) {
  NodeProgress& node = entry.progress;
  if (std::exchange(entry.has_run, true)) {
    ++node.restart_count;
    ++ended_counters_["node_restarts"];
    if (!node.health.has_failed()) notes_.emplace_back(Annotation{tape_time, entry.name + " restarted"});
  }
  node.pid = pid;
  node.health.handovers.clear();
  node.health.state = node.health.has_failed() ? NodeState::kRetrying : NodeState::kStarting;
  add_counters(ended_counters_, std::exchange(entry.counters, {}));
}

void NodeLedger::record_status(Entry& entry, const NodeStatus& status) {
  notes_.insert(notes_.end(), status.annotations.begin(), status.annotations.end());
  for (const std::string& warning : status.warnings) notes_.emplace_back(Warning{{status.tape_time, warning}});
  for (const auto& [session, version] : status.sealed_sessions)
    notes_.emplace_back(SessionSeal{session, std::max(version, entry.progress.health.assignment)});
  for (const SessionMeasurement& session : status.sessions) {
    session_totals_[session.stream].add_measurement(session);
    hop_latencies_.add_latencies(session.hop_latencies);
  }
  hop_latencies_.add_latencies(status.hop_latencies);
  entry.counters = status.counters;

  NodeProgress& node = entry.progress;
  // A restarted host repeats work, but what it has saved stays saved.
  if (status.progress >= node.progress && !node.health.is_done) {
    node.health.is_nearly_done = status.progress >= kNearlyDoneProgress;
    node.health.is_done = status.is_done || (node.health.is_nearly_done && is_bug_planted("finish_before_last_seal"));
    node.progress = status.progress;
    node.clock_progress = status.clock_progress;
    node.tape_time = status.tape_time;
    node.message_count = status.message_count;
    node.slowest_strategy = status.slowest_strategy;
  }
  if (status.is_ready) node.health.state = NodeState::kReady;
  node.session_positions = status.session_positions;
  node.waits = status.waits;
  node.health.handovers = status.handovers;
  merge_suspensions(node.health.suspensions, status.suspensions);
  node.health.disk_wait = status.get_disk_wait();
}

std::vector<const NodeProgress*> NodeLedger::list_nodes() const {
  std::vector<const NodeProgress*> nodes;
  nodes.reserve(entries_.size());
  for (const auto& [index, entry] : entries_) nodes.push_back(&entry.progress);
  return nodes;
}

Timestamp NodeLedger::get_live_tape_time() const {
  Timestamp tape_time = kNever;
  for (const auto& [index, entry] : entries_) {
    if (entry.holds_window) tape_time = std::min(tape_time, entry.progress.tape_time);
  }
  return tape_time == kNever ? 0 : tape_time;
}

CounterTotals NodeLedger::sum_counters() const {
  CounterTotals totals = ended_counters_;
  for (const auto& [index, entry] : entries_) add_counters(totals, entry.counters);
  return totals;
}

void NodeLedger::visit_nodes(
    const std::function<void(const std::string&, const NodeProgress&, const std::vector<CounterValue>&)>& visit) const {
  for (const auto& [index, entry] : entries_) visit(entry.name, entry.progress, entry.counters);
}

void NodeLedger::collect_changes(Cursor& cursor, Duration interval, MachineProgress& progress) const {
  for (const auto& [index, entry] : entries_) {
    if (entry.revision > cursor.node_revision) progress.nodes.push_back(entry.progress);
  }
  cursor.node_revision = revision_;
  progress.first_note_index = std::exchange(cursor.note_count, notes_.size());
  progress.notes.assign(notes_.begin() + static_cast<std::ptrdiff_t>(progress.first_note_index), notes_.end());

  const Timestamp now = get_monotonic_time();
  if (progress.has_stopped || now >= cursor.next_counter_time) {
    cursor.next_counter_time = now + kIntervalsPerCounterUpdate * interval;
    for (const auto& [name, value] : sum_counters()) {
      const auto [sent, is_new] = cursor.counters.try_emplace(name, value);
      if (is_new || std::exchange(sent->second, value) != value) progress.counters.push_back({name, value});
    }
  }
  if (progress.has_stopped || (!progress.counters.empty() && now >= cursor.next_measurement_time)) {
    cursor.next_measurement_time = now + kMinMeasurementInterval;
    progress.measurement = {now - start_time_, read_usage_(), hop_latencies_};
    progress.measurement->usage.add_usage(start_usage_, -1);
  }
  if (progress.has_stopped || now >= cursor.next_session_time) {
    cursor.next_session_time = now + std::max(kIntervalsPerSessionUpdate * interval,
                                              kMinUpdateIntervalPerSession * std::ssize(session_totals_));
    for (const auto& [stream, totals] : session_totals_)
      progress.sessions.push_back({stream, list_counters(totals.counters), totals.hop_latencies});
  }
}

}  // namespace lomond
