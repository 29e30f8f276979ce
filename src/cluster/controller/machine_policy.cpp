#include "cluster/controller/machine_policy.h"

#include "cluster/controller/move_policy.h"
#include "cluster/controller/node_policy.h"

namespace lomond {
namespace {

// In seconds. A virtual network can cost the machine this much outside the run's processes, which makes it busy, not
// slow.
constexpr double kMaxPacketCost = 120e-6;

// By machine: whether another machine, which answers, is waiting for one of its nodes.
std::vector<bool> list_awaited_machines(const ConfigurationDraft& draft) {
  std::vector<bool> is_awaited(draft.machines.size());
  for (MachineIndex reporter = 0; reporter < is_awaited.size(); ++reporter) {
    if (!draft.view.is_responsive(reporter)) continue;
    const MachineHealth& health = draft.view.machines[reporter].health;
    std::vector<NodeIndex> nodes = health.awaited_nodes;
    for (const BrokenLink& link : health.broken_links) {
      is_awaited[link.client] = true;
      nodes.push_back(link.server);
    }
    for (const NodeIndex index : nodes) {
      if (const MachineIndex machine = draft.nodes.at(index).machine; machine != kNoMachine) is_awaited[machine] = true;
    }
  }
  return is_awaited;
}

// The machine has no processes of the run.
void admit_incarnation(ConfigurationDraft& draft, MachineIndex machine) {
  MachineEntry& entry = draft.machines[machine];
  if (std::exchange(entry.incarnation, draft.view.machines[machine].incarnation) != 0 &&
      entry.exclusion < Exclusion::kSilent)
    draft.add_incident(draft.setup.machines[machine].name + " restarted");
  if (const std::size_t first_added = draft.machines.size() - draft.added_machines.size(); machine >= first_added)
    draft.added_machines[machine - first_added].spec.core_count = draft.view.machines[machine].health.core_count;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    if (draft.nodes[index].machine == machine) draft.end_moves_of(index);
    if (draft.nodes[index].machine != machine) continue;
    const bool has_ended = draft.get_spec(index).role == Role::kSequencer && draft.is_tape_journalled;
    draft.assign_node(index, has_ended ? kNoMachine : machine);
  }
}

// In shares of the machine per packet and second. It assumes that packets explain all the time that the run lacks.
double get_packet_cost(const MachineView& machine) {
  return (1 - machine.health.load.available_share) / (machine.health.load.packet_rate + 1);
}

double get_round_trip(const MachineView& machine) {
  return machine.round_trips.empty() ? 0 : static_cast<double>(std::ranges::min(machine.round_trips));
}

double compute_quantile(const ClusterView& view, double fraction,
                        const std::function<double(const MachineView&)>& get_value, MachineIndex first_machine = 0,
                        std::size_t max_count = kNoMachine) {
  std::vector<double> values;
  for (MachineIndex machine = first_machine; machine < std::min(view.machines.size(), first_machine + max_count);
       ++machine) {
    if (view.is_responsive(machine)) values.push_back(get_value(view.machines[machine]));
  }
  std::ranges::sort(values);
  return values.empty() ? 0 : values[static_cast<std::size_t>(fraction * static_cast<double>(values.size()))];
}

}  // namespace

void MachinePolicy::update_membership(ConfigurationDraft& draft) {
  const ControlTimeouts& timeouts = draft.setup.timeouts;
  const std::vector<bool> is_awaited = list_awaited_machines(draft);
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    const Duration silence = draft.view.get_silence(machine);
    if (silence >= timeouts.get_loss_timeout()) {
      draft.exclude_machine(machine, Exclusion::kLost, fmt::format("it has not answered for {} s", silence / kSecond));
    } else if (silence >= (is_awaited[machine] ? timeouts.get_suspicion_timeout() : timeouts.get_silence_timeout())) {
      draft.exclude_machine(machine, Exclusion::kSilent, "it does not answer");
    }
    if (!draft.view.is_responsive(machine)) continue;
    MachineEntry& entry = draft.machines[machine];
    if (entry.incarnation != draft.view.machines[machine].incarnation) admit_incarnation(draft, machine);
    const bool is_leaving = entry.is_removed || draft.view.machines[machine].health.is_leaving;
    if (is_leaving && entry.exclusion >= Exclusion::kSilent) entry.exclusion = Exclusion::kLeaving;
    if (is_leaving) {
      draft.exclude_machine(machine, Exclusion::kLeaving,
                            entry.is_removed ? "it is no longer in the cluster file" : "it has got SIGTERM");
    } else if (entry.exclusion != Exclusion::kNone && entry.exclusion != Exclusion::kSlow) {
      admit_when_due(draft, machine);
    }
  }
}

// Only silence shows its end. A machine without nodes has no broken links or failures, and may not look slow.
void MachinePolicy::admit_when_due(ConfigurationDraft& draft, MachineIndex machine) {
  Exclusion& exclusion = draft.machines[machine].exclusion;
  if (exclusion < Exclusion::kSilent && exclusion != Exclusion::kLeaving &&
      excluded_machines_.observe_condition(machine, draft.view.now) < draft.setup.timeouts.get_long_timeout())
    return;
  exclusion = Exclusion::kNone;
  draft.machines[machine].may_exit = false;
  draft.machines[machine].replacement = kNoMachine;
  draft.add_incident(draft.setup.machines[machine].name + " can take nodes again");
}

void MachinePolicy::exclude_slow_machines(ConfigurationDraft& draft) {
  // Any other loss raises a machine's estimate, so the low ones are the accurate ones.
  const double packet_cost = std::min(kMaxPacketCost, compute_quantile(draft.view, 0.25, get_packet_cost));
  const auto get_available_share = [&](const MachineView& machine) {
    return std::min(1.0, machine.health.load.available_share + packet_cost * machine.health.load.packet_rate);
  };
  const auto get_speed = [&](const MachineView& machine) {
    return get_available_share(machine) / static_cast<double>(machine.health.load.probe_time);
  };
  const double median_speed = compute_quantile(draft.view, 0.5, get_speed);
  const double cluster_round_trip = compute_quantile(draft.view, 0.5, get_round_trip);
  const std::size_t block_size = draft.setup.settings.machines_per_relay;
  double median_round_trip = 0;
  const bool has_capacity =
      compute_quantile(draft.view, 0.5, get_available_share) >= draft.setup.settings.min_median_available_share;
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    // A busy relay delays its whole block.
    if (machine % block_size == 0)
      median_round_trip =
          std::max(cluster_round_trip, compute_quantile(draft.view, 0.5, get_round_trip, machine, block_size));
    const MachineView& view = draft.view.machines[machine];
    const bool has_slow_cores = has_capacity && get_speed(view) * draft.setup.settings.min_slowdown < median_speed;
    const bool has_slow_link =
        view.health.load.idle_share >= draft.setup.settings.min_idle_share_for_round_trip &&
        get_round_trip(view) > std::max(draft.setup.settings.min_slowdown * median_round_trip,
                                        median_round_trip + draft.setup.settings.min_round_trip_excess);
    if (!has_slow_cores && !has_slow_link) {
      if (draft.machines[machine].exclusion == Exclusion::kSlow) admit_when_due(draft, machine);
      continue;
    }
    // Most such periods end sooner than a move would.
    const bool is_ahead = draft.view.ahead_position > 0 && view.health.slowest_position >= draft.view.ahead_position;
    const std::size_t slow_count = std::ranges::count(draft.machines, Exclusion::kSlow, &MachineEntry::exclusion);
    if (slow_machines_.observe_condition(machine, draft.view.now) < draft.setup.settings.min_slow_duration ||
        is_ahead || slow_count > draft.machines.size() / draft.setup.settings.machines_per_slow_machine)
      continue;
    draft.exclude_machine(
        machine, Exclusion::kSlow,
        has_slow_cores
            ? fmt::format("it computes at {:.0f}% of the median machine's speed", 100 * get_speed(view) / median_speed)
            : fmt::format("its round trip is {:.1f} ms, and the median is {:.1f} ms",
                          get_round_trip(view) / kMillisecond, median_round_trip / kMillisecond));
  }
}

void MachinePolicy::shed_hosts(ConfigurationDraft& draft) {
  const Timestamp settle_time = draft.view.now + draft.setup.settings.shedding_interval;
  for (const SessionMove& move : draft.moves) {
    for (const NodeIndex host : {move.source, move.successor})
      next_shedding_times_[draft.nodes[host].machine] = settle_time;
  }
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    std::vector<HostMemory> hosts = draft.view.machines[machine].health.host_memory;
    if (hosts.empty() || !draft.view.is_responsive(machine) || draft.view.now < next_shedding_times_[machine]) continue;
    const std::uint64_t reserve = draft.view.machines[machine].health.load.get_memory_reserve(draft.setup.settings);
    std::ranges::stable_sort(hosts, std::greater(), &HostMemory::size);
    for (const HostMemory& memory : hosts) {
      // A smaller host is not the cause, and its move no remedy.
      if (memory.size < reserve / 4 || draft.nodes.at(memory.host).machine != machine || !shed_host(draft, memory))
        continue;
      next_shedding_times_[machine] = settle_time;
      break;
    }
  }
}

bool MachinePolicy::shed_host(ConfigurationDraft& draft, HostMemory memory) {
  const NodeIndex host = memory.host;
  const auto get_spare_size = [&](MachineIndex machine) {
    const MachineLoad& load = draft.view.machines[machine].health.load;
    return load.available_memory_size -
           std::min(load.available_memory_size, 2 * load.get_memory_reserve(draft.setup.settings));
  };
  std::vector<MachineIndex> targets = list_targets(draft, host);
  std::erase_if(targets, [&](MachineIndex machine) {
    return get_spare_size(machine) < memory.size || draft.view.now < next_shedding_times_[machine];
  });
  if (targets.empty() || draft.is_done(host)) return false;
  const MachineIndex target = std::ranges::max(targets, {}, get_spare_size);
  const std::string incident =
      fmt::format("{} is low on memory, so {} with {} MiB moves to {}", draft.get_machine_name(host),
                  draft.get_spec(host).name, memory.size >> 20, draft.setup.machines[target].name);
  std::vector<SessionAssignment> sessions = draft.list_sessions(host);
  if (draft.get_spec(host).path == SessionPath::kReplay) {
    draft.counters.sessions_moved += sessions.size();
    draft.assign_node(host, target);
  } else {
    std::erase_if(sessions, [&](SessionAssignment session) { return !is_session_movable(draft, host, session); });
    if (!can_hand_over(draft, host) || sessions.empty() || !start_move(draft, host, sessions, target)) return false;
  }
  draft.add_incident(incident);
  next_shedding_times_[target] = draft.view.now + draft.setup.settings.shedding_interval;
  return true;
}

}  // namespace lomond
