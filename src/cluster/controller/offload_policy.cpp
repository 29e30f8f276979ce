#include "cluster/controller/offload_policy.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "cluster/controller/move_policy.h"
#include "cluster/controller/node_policy.h"
#include "cluster/controller/pace_policy.h"

namespace lomond {
namespace {

// Of the median machine's position, and of its pace relative to what remains.
constexpr double kMaxLaggingShare = 0.75;
constexpr double kMinTargetShare = 0.9;
// Of the longest remaining time. The run does not wait for a saturated machine with less.
constexpr double kMinCriticalShare = 0.6;
// In slices. A smaller lag is within a host's window.
constexpr double kMinLagSliceCount = 12;
constexpr double kMinTargetIdleShare = 0.2;
constexpr double kIdleShareWeight = 0.3;
// Of the tape. Later, repeating the day elsewhere takes as long as the rest of it here.
constexpr double kMinRemainingShare = 0.5;
// A follower catches up within this time early in a run.
constexpr Duration kSourceSettleTime = 20 * kSecond;
constexpr Duration kTargetSettleTime = 10 * kSecond;

double find_position(const ClusterView& view, MachineIndex machine, double default_position) {
  return view.machines[machine].health.slowest_position.value_or(default_position);
}

// In the unit of SessionLoad, at the recent pace.
std::optional<double> find_remaining_time(const MachineHealth& health) {
  if (health.session_loads.empty()) return std::nullopt;
  return std::ranges::max(health.session_loads, {}, &SessionLoad::total_time).total_time;
}

// Returns 0 if no machine has a value.
template <typename Function>
double compute_machine_median(const ClusterView& view, const Function& find_value) {
  std::vector<double> values;
  for (MachineIndex machine = 0; machine < view.machines.size(); ++machine) {
    const std::optional<double> value = std::invoke(find_value, view.machines[machine].health);
    if (value && view.is_responsive(machine)) values.push_back(*value);
  }
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() / 2];
}

// Returns those that should leave: all but the ones that wait for commits, or else the busier half.
std::vector<SessionAssignment> select_leaving_sessions(const ConfigurationDraft& draft, NodeIndex host) {
  const MachineHealth& health = draft.view.machines[draft.nodes[host].machine].health;
  const std::vector<SessionAssignment> sessions = draft.list_sessions(host);
  std::vector<std::pair<double, SessionAssignment>> ranks;
  for (const SessionAssignment session : sessions) {
    const auto load = std::ranges::find(health.session_loads, session, &SessionLoad::session);
    const bool is_measured = load != health.session_loads.end();
    if (is_session_movable(draft, host, session) && !(is_measured && is_bound_by_commits(health, *load)))
      ranks.emplace_back(is_measured ? -load->cpu_time : 0, session);
  }
  std::ranges::sort(ranks);
  if (!is_bound_by_commits(health))
    ranks.resize(std::min(ranks.size(), sessions.size() > 1 ? (sessions.size() + 1) / 2 : 0));
  std::vector<SessionAssignment> leaving_sessions;
  for (const auto& [rank, session] : ranks) leaving_sessions.push_back(session);
  return leaving_sessions;
}

// Deals the strategies to the targets in turn. A strategy's replay and checks stay together.
SessionsByMachine deal_sessions(const std::vector<SessionAssignment>& sessions,
                                const std::vector<MachineIndex>& targets) {
  std::map<std::uint32_t, std::size_t> ordinals;
  SessionsByMachine hosts;
  for (const SessionAssignment session : sessions) {
    const std::size_t ordinal = ordinals.try_emplace(session.strategy_index, ordinals.size()).first->second;
    hosts[targets[ordinal % targets.size()]].push_back(session);
  }
  return hosts;
}

}  // namespace

void OffloadPolicy::offload_machines(ConfigurationDraft& draft) {
  const Timestamp now = draft.view.now;
  if (!draft.setup.has_predictors || draft.setup.is_local || !draft.setup.has_virtual_clock || now < next_time_) return;
  next_time_ = now + kLoadPeriod;
  machines_.resize(draft.machines.size());
  for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
    double& idle_share = machines_[machine].idle_share;
    idle_share = std::lerp(idle_share, draft.view.machines[machine].health.load.idle_share, kIdleShareWeight);
  }
  for (const SessionMove& move : draft.moves) {
    for (const NodeIndex host : {move.source, move.successor}) {
      Timestamp& settle_time = machines_[draft.nodes[host].machine].settle_time;
      settle_time = std::max(settle_time, now + kSessionLoadPeriod);
    }
  }
  const double median_position = compute_machine_median(draft.view, &MachineHealth::slowest_position);
  for (const MachineIndex machine : list_lagging_machines(draft, median_position)) {
    if (draft.moves.size() > draft.machines.size() / draft.setup.settings.machines_per_move) break;
    if (offload_machine(draft, machine, median_position)) machines_[machine].settle_time = now + kSourceSettleTime;
  }
}

// The slowest comes first. A machine that has idle time, and no session that waits for commits, waits for another.
// One that is catching up needs no help either.
std::vector<MachineIndex> OffloadPolicy::list_lagging_machines(const ConfigurationDraft& draft,
                                                               double median_position) {
  const auto get_position = [&](MachineIndex machine) { return find_position(draft.view, machine, median_position); };
  const double median_time = compute_machine_median(draft.view, find_remaining_time);
  double max_time = 0;
  for (const MachineView& machine : draft.view.machines)
    max_time = std::max(max_time, find_remaining_time(machine.health).value_or(0));
  std::vector<MachineIndex> lagging_machines;
  for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
    const MachineHealth& health = draft.view.machines[machine].health;
    const double time = find_remaining_time(health).value_or(0);
    const bool is_critical =
        machines_[machine].idle_share < kMinTargetIdleShare && time >= kMinCriticalShare * max_time;
    const bool has_time_left = std::ranges::any_of(
        health.session_loads, [](const SessionLoad& load) { return load.remaining_share > kMinRemainingShare; });
    if (!has_time_left || !draft.view.is_responsive(machine) || draft.machines[machine].exclusion != Exclusion::kNone ||
        get_position(machine) >= std::min(kMaxLaggingShare * median_position, median_position - kMinLagSliceCount) ||
        kMaxLaggingShare * time <= median_time || !(is_critical || is_bound_by_commits(health)))
      continue;
    if (lagging_machines_.observe_condition(machine, draft.view.now) >= draft.setup.settings.min_slow_duration &&
        draft.view.now >= machines_[machine].settle_time)
      lagging_machines.push_back(machine);
  }
  std::ranges::stable_sort(lagging_machines, {}, get_position);
  return lagging_machines;
}

std::vector<MachineIndex> OffloadPolicy::take_targets(const ConfigurationDraft& draft, NodeIndex host,
                                                      double median_position, std::size_t count) {
  const auto is_idle = [this](MachineIndex machine) { return machines_[machine].idle_share >= kMinTargetIdleShare; };
  const auto get_position = [&](MachineIndex machine) { return find_position(draft.view, machine, median_position); };
  std::vector<MachineIndex> targets = list_targets(draft, host);
  std::erase_if(targets, [&](MachineIndex machine) {
    const MachineView& view = draft.view.machines[machine];
    return draft.setup.machines[machine].is_spare || draft.view.now < machines_[machine].settle_time ||
           view.must_pace_books || is_bound_by_commits(view.health) ||
           get_position(machine) < (is_idle(machine) ? kMinTargetShare : 1) * median_position;
  });
  std::ranges::stable_sort(targets, std::greater(), [&](MachineIndex machine) {
    const double idle_core_count = machines_[machine].idle_share * draft.setup.machines[machine].core_count;
    return std::pair(is_idle(machine) ? idle_core_count : 0, get_position(machine));
  });
  targets.resize(std::min({targets.size(), count, draft.setup.settings.max_hosts_per_split}));
  for (const MachineIndex target : targets) machines_[target].settle_time = draft.view.now + kTargetSettleTime;
  return targets;
}

bool OffloadPolicy::offload_machine(ConfigurationDraft& draft, MachineIndex machine, double median_position) {
  const std::vector<NodeIndex> nodes = draft.list_stateless_nodes(machine);
  bool has_moved = false;
  bool keeps_sim_books = !is_bound_by_commits(draft.view.machines[machine].health);
  for (const NodeIndex host : nodes) {
    if (!can_hand_over(draft, host)) continue;
    const std::vector<SessionAssignment> sessions = select_leaving_sessions(draft, host);
    const std::vector<MachineIndex> targets = take_targets(draft, host, median_position, (sessions.size() + 1) / 2);
    if (targets.empty()) continue;
    for (const auto& [target, part] : deal_sessions(sessions, targets))
      has_moved |= start_move(draft, host, part, target);
    keeps_sim_books &= draft.get_spec(host).path != SessionPath::kSim;
  }
  if (keeps_sim_books) return has_moved;
  // The replays could no longer copy their books from the `sim` host. They start again, as after a slow machine.
  for (const NodeIndex host : nodes) {
    const NodeSpec& spec = draft.get_spec(host);
    if (spec.role != Role::kHost || spec.path != SessionPath::kReplay || draft.get_health(host).is_done ||
        !has_room_for_move(draft))
      continue;
    const std::vector<SessionAssignment> sessions = draft.list_sessions(host);
    const std::size_t strategy_count = std::ranges::count(sessions, SessionPath::kReplay, &SessionAssignment::path);
    const std::vector<MachineIndex> targets = take_targets(draft, host, median_position, (strategy_count + 1) / 2);
    if (targets.empty()) continue;
    for (const auto& [target, part] : deal_sessions(sessions, targets))
      draft.nodes[draft.add_host(host, part, target)].is_planned = true;
    draft.counters.sessions_moved += sessions.size();
    draft.end_host(host);
    has_moved = true;
  }
  return has_moved;
}

}  // namespace lomond
