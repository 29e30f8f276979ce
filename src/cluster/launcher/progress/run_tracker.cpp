#include "cluster/launcher/progress/run_tracker.h"

#include <ranges>

#include "base/profiling/send_timer.h"
#include "cluster/launcher/progress/bottleneck.h"

namespace lomond {
namespace {

// Replays start again when they move, and on the wall clock they and `sim` are throttled. They catch up far faster than
// the run advances, so their lag counts only this much.
constexpr double kFollowerWeight = 0.1;

// One late report of a position is no stall.
constexpr Duration kMinLongStall = 5 * kSessionPositionInterval / 2;
constexpr std::size_t kMaxLongStallCount = 2000;

// The gateways of `lomond serve` hold the window too.
bool has_live_sessions(const NodeSpec& spec) { return spec.holds_window; }
bool has_trading_sessions(const NodeSpec& spec) {
  return has_live_sessions(spec) || (spec.role == Role::kHost && spec.path == SessionPath::kSim);
}
bool has_sessions(const NodeSpec& spec) { return has_live_sessions(spec) || spec.role == Role::kHost; }

Timestamp find_first_start_time(const LaunchPlan& plan, const NodeSpec& spec) {
  if (spec.role != Role::kHost || spec.sessions.empty()) return 0;
  Timestamp time = kNever;
  for (const SessionAssignment session : spec.sessions)
    time = std::min(time, plan.cluster.record.spec.strategies.at(session.strategy_index).live.strategy.start_time);
  return time;
}

}  // namespace

std::span<const MachineNote> RunTracker::add_progress(MachineIndex machine, const MachineProgress& progress,
                                                      Timestamp now) {
  now_ = now;
  machines_[machine] = {progress.controller, now - progress.controller_silence, progress.broken_links,
                        progress.has_stopped};
  for (const NodeProgress& node : progress.nodes) {
    nodes_[{node.health.index, node.health.assignment}] = node;
    if (node.health.state == NodeState::kReady) first_ready_times_.try_emplace(node.health.index, now);
    measure_stalls(machine, node, now);
  }
  Totals& totals = totals_[progress.incarnation];
  for (const auto& [name, value] : progress.counters) totals.counters[name] = value;
  totals.machine = machine;
  if (!progress.sessions.empty()) totals.sessions = progress.sessions;
  if (progress.measurement) {
    totals.measurement = *progress.measurement;
    launch_time_ = std::min(launch_time_, now - progress.measurement->elapsed);
  }
  const std::size_t known_count = std::min(totals.note_count - progress.first_note_index, progress.notes.size());
  totals.note_count = progress.first_note_index + progress.notes.size();
  return std::span(progress.notes).subspan(known_count);
}

void RunTracker::measure_stalls(MachineIndex machine, const NodeProgress& node, Timestamp now) {
  if (node.health.index >= configuration_.nodes.size()) return;
  const std::vector<SessionAssignment>& sessions = configuration_.get_spec(plan_.setup, node.health.index).sessions;
  for (std::size_t index = 0; index < std::min(sessions.size(), node.session_positions.size()); ++index) {
    SessionPace& pace = paces_[{sessions[index].path, sessions[index].strategy_index}];
    if (node.session_positions[index] <= pace.position) continue;
    if (pace.position) add_stall(sessions[index], pace, now - pace.advance_time);
    pace.position = node.session_positions[index];
    pace.advance_time = now;
    pace.machine = machine;
  }
}

void RunTracker::add_stall(SessionAssignment session, SessionPace& pace, Duration duration) {
  pace.longest_stall = std::max(pace.longest_stall, duration);
  // Replays and checks pause on purpose.
  if (duration < kMinLongStall || !has_dependent_steps(session.path)) return;
  long_stalls_.emplace(duration, SessionStall{get_stream(plan_.cluster.record.spec, session),
                                              plan_.setup.machines.at(pace.machine).name, pace.advance_time, duration});
  if (long_stalls_.size() > kMaxLongStallCount) long_stalls_.erase(long_stalls_.begin());
}

std::vector<SessionStall> RunTracker::list_long_stalls(Duration clock_offset) const {
  std::vector<SessionStall> stalls;
  for (const auto& [duration, stall] : std::views::reverse(long_stalls_))
    stalls.emplace_back(stall).start_time += clock_offset;
  return stalls;
}

const NodeProgress& RunTracker::get_node(NodeIndex index) const {
  static const NodeProgress kUnknown;
  const auto entry = nodes_.find({index, configuration_.nodes[index].number});
  return entry == nodes_.end() ? kUnknown : entry->second;
}

// A session has nothing to do before its start time, so that is its earliest position.
const NodeProgress& RunTracker::find_slowest_node(bool (*is_selected)(const NodeSpec&)) const {
  static const NodeProgress kNone;
  const NodeProgress* slowest = &kNone;
  std::tuple<bool, Timestamp, double> slowest_position;
  for (NodeIndex index = 0; index < configuration_.nodes.size(); ++index) {
    const NodeSpec& spec = configuration_.get_spec(plan_.setup, index);
    if (configuration_.nodes[index].machine == kNoMachine || !is_selected(spec)) continue;
    if (configuration_.find_move_to(index) != nullptr) continue;  // Its source still has the sessions.
    const NodeProgress& node = get_node(index);
    const std::tuple position(node.health.is_done, std::max(node.tape_time, find_first_start_time(plan_, spec)),
                              node.progress);
    if (slowest != &kNone && position >= slowest_position) continue;
    slowest = &node;
    slowest_position = position;
  }
  return *slowest;
}

// A host can only estimate the size of a compressed tape, but the sequencer knows it once it has read it.
double RunTracker::get_tape_share(const NodeProgress& node) const {
  const auto sequencer = std::ranges::find(plan_.setup.topology, Role::kSequencer, &NodeSpec::role);
  const NodeIndex index = sequencer - plan_.setup.topology.begin();
  if (node.health.is_done || node.message_count == 0 || sequencer == plan_.setup.topology.end()) return node.progress;
  const std::uint64_t total_count = get_node(index).message_count;
  return total_count == 0 ? node.progress : static_cast<double>(node.message_count) / static_cast<double>(total_count);
}

const NodeProgress& RunTracker::find_slowest_live_node() const { return find_slowest_node(has_live_sessions); }

void RunTracker::update_progress(RunStatus& status) const {
  const bool has_wall_clock = plan_.cluster.record.spec.clock == ClockMode::kWall;
  const NodeProgress& leader = find_slowest_node(has_wall_clock ? has_live_sessions : has_trading_sessions);
  const NodeProgress& last = find_slowest_node(has_sessions);
  const double share = leader.health.is_done ? 1 : leader.clock_progress.value_or(get_tape_share(leader));
  // A host that has moved reports from 0 again.
  status.progress = std::max(status.progress, share - kFollowerWeight * std::max(share - get_tape_share(last), 0.0));
  status.tape_time = std::max(status.tape_time, leader.tape_time);
  status.slowest_strategy = (leader.health.is_done ? last : leader).slowest_strategy;
  if (leader.message_count > 0)
    status.messages_per_second = static_cast<double>(leader.message_count) / status.elapsed_seconds;
}

bool RunTracker::is_lost(NodeIndex index) const {
  return configuration_.machines[configuration_.nodes[index].machine].exclusion == Exclusion::kLost;
}

bool RunTracker::are_nodes_ready() const {
  // Two replicas are a quorum, so the third is awaited only during an undisturbed start, and only briefly,
  // because it may be copying the whole journal.
  constexpr Duration kMaxReplicaDelay = kSecond;
  const auto is_redundant = [this](NodeIndex replica) {
    const auto is_ready = [this](NodeIndex peer) { return get_node(peer).health.state == NodeState::kReady; };
    const bool is_disturbed = configuration_.nodes[replica].number % kAssignmentsPerLaunch != 0 ||
                              get_node(replica).restart_count > 0 ||
                              get_node(replica).health.disk_wait >= plan_.setup.timeouts.get_silence_timeout();
    const auto is_far_ahead = [this](NodeIndex peer) { return now_ - first_ready_times_.at(peer) >= kMaxReplicaDelay; };
    return std::ranges::all_of(get_peers(replica), is_ready) &&
           (is_disturbed || std::ranges::all_of(get_peers(replica), is_far_ahead));
  };
  const std::size_t replica_count = count_replicas(plan_.setup);
  for (NodeIndex index = 0; index < configuration_.nodes.size(); ++index) {
    const NodeAssignment& node = configuration_.nodes[index];
    if (index < replica_count && is_redundant(index)) continue;
    if (node.machine != kNoMachine && !is_lost(index) &&
        (!node.ports || get_node(index).health.state == NodeState::kStarting))
      return false;
  }
  return !configuration_.nodes.empty();
}

std::set<MachineIndex> RunTracker::list_stopped_machines() const {
  std::set<MachineIndex> stopped_machines;
  for (const auto& [index, machine] : machines_) {
    if (machine.has_stopped) stopped_machines.insert(index);
  }
  for (NodeIndex index = 0; index < std::min(count_replicas(plan_.setup), configuration_.nodes.size()); ++index) {
    if (get_node(index).health.disk_wait >= plan_.setup.timeouts.failure)
      stopped_machines.insert(configuration_.nodes[index].machine);
  }
  return stopped_machines;
}

NodeSummary RunTracker::summarize_node(NodeIndex index) const {
  const NodeSpec& spec = configuration_.get_spec(plan_.setup, index);
  const NodeAssignment& assignment = configuration_.nodes[index];
  const NodeProgress& node = get_node(index);
  NodeSummary summary{spec.name, spec.role, plan_.setup.machines[assignment.machine].name,
                      plan_.get_address(assignment)[0]};
  for (auto entry = nodes_.lower_bound({index, 0}); entry != nodes_.end() && entry->first.first == index; ++entry) {
    summary.restart_count += entry->second.restart_count;
    summary.pid = entry->second.pid;
  }
  if (node.health.has_failed() || is_lost(index)) {
    summary.state = "failed";
  } else if (node.health.state == NodeState::kReady) {
    summary.state = "running";
  } else if (summary.restart_count > 0 || summary.pid != node.pid) {
    summary.state = "restarting";
  }
  return summary;
}

void RunTracker::update_status(RunStatus& status) const {
  RunSnapshot snapshot{plan_, configuration_};
  if (configuration_.version != 0) status.nodes.clear();
  for (NodeIndex index = 0; index < configuration_.nodes.size(); ++index) {
    snapshot.nodes.push_back(&get_node(index));
    if (configuration_.nodes[index].machine != kNoMachine) status.nodes.push_back(summarize_node(index));
  }
  update_progress(status);
  status.controller.clear();
  Timestamp controller_time = now_ - plan_.setup.timeouts.get_suspicion_timeout();
  for (const auto& [index, machine] : machines_) {
    // A machine can know added machines before the launcher does.
    const auto is_known = [this](MachineIndex other) { return other < configuration_.machines.size(); };
    std::ranges::copy_if(machine.broken_links, std::back_inserter(snapshot.broken_links), is_known,
                         &BrokenLink::client);
    if (machine.controller_time <= controller_time || !is_known(machine.controller)) continue;
    controller_time = machine.controller_time;
    status.controller = plan_.setup.machines[machine.controller].name;
  }
  snapshot.slowest_strategy = status.slowest_strategy;
  status.bottleneck = find_bottleneck(snapshot);
}

CounterTotals RunTracker::sum_counters() const {
  CounterTotals sums{{"packets_dropped", 0}, {"gap_requests", 0}, {"node_restarts", 0}};
  for (const auto& [incarnation, totals] : totals_) {
    for (const auto& [name, value] : totals.counters) {
      std::uint64_t& sum = sums[name];
      sum = combine_counter(name, sum, value);
    }
  }
  if (configuration_.is_tape_journalled) sums["tapes_journalled"] = 1;
  const ControlCounters& control = configuration_.counters;
  for (const CounterValue& counter : {CounterValue{"machines_lost", control.machines_lost},
                                      {"machines_excluded", control.machines_excluded},
                                      {"node_failovers", control.node_failovers},
                                      {"sessions_moved", control.sessions_moved},
                                      {"sessions_handed_over", control.sessions_handed_over},
                                      {"controller_changes", control.controller_changes}}) {
    if (counter.value > 0) sums[counter.name] = counter.value;
  }
  return sums;
}

std::map<std::string, Duration> RunTracker::list_longest_stalls() const {
  std::map<std::string, Duration> stalls = earlier_stalls_;
  for (const auto& [session, pace] : paces_)
    stalls[get_stream(plan_.cluster.record.spec, {session.first, session.second})] = pace.longest_stall;
  return stalls;
}

std::vector<SessionTiming> RunTracker::list_session_timings() const {
  std::map<std::string, SessionTotals> sums = sum_session_totals();
  for (const auto& [stream, stall] : list_longest_stalls())
    sums[stream].counters[kLongestStallCounter] = stall / kMillisecond;
  std::vector<SessionTiming> timings;
  timings.reserve(sums.size());
  for (const auto& [stream, totals] : sums) timings.push_back({stream, list_counters(totals.counters)});
  return timings;
}

std::map<std::string, SessionTotals> RunTracker::sum_session_totals() const {
  std::map<std::string, SessionTotals> sums;
  for (const auto& [incarnation, totals] : totals_) {
    for (const SessionMeasurement& session : totals.sessions) {
      SessionTotals& sum = sums[session.stream];
      sum.add_measurement(session);
      ++sum.machine_count;
    }
  }
  return sums;
}

HopLatencies RunTracker::sum_hop_latencies() const {
  HopLatencies sum;
  for (const auto& [incarnation, totals] : totals_) sum.add_latencies(totals.measurement.hop_latencies);
  return sum;
}

std::vector<MachineRecord> RunTracker::list_machine_usage() const {
  std::vector<MachineRecord> machines(plan_.setup.machines.size());
  for (const auto& [incarnation, totals] : totals_) {
    MachineRecord& machine = machines.at(totals.machine);
    machine.name = plan_.setup.machines[totals.machine].name;
    machine.usage.add_usage(totals.measurement.usage);
    machine.hop_latencies.add_latencies(totals.measurement.hop_latencies);
    if (const auto counter = totals.counters.find(kSendTimeCounter); counter != totals.counters.end())
      machine.send_time += static_cast<Duration>(counter->second);
  }
  std::erase_if(machines, [](const MachineRecord& machine) { return machine.name.empty(); });
  return machines;
}

double RunTracker::get_median_progress() const {
  std::vector<double> shares;
  for (NodeIndex index = 0; index < configuration_.nodes.size(); ++index) {
    if (configuration_.nodes[index].machine != kNoMachine && has_sessions(configuration_.get_spec(plan_.setup, index)))
      shares.push_back(get_node(index).progress);
  }
  std::ranges::sort(shares);
  return shares.empty() ? 0 : shares[shares.size() / 2];
}

Timestamp RunTracker::get_first_ready_time(NodeIndex index) const {
  const auto entry = first_ready_times_.find(index);
  return entry == first_ready_times_.end() ? kNever : entry->second;
}

}  // namespace lomond
