#include "cluster/controller/recomputation.h"

#include <map>

namespace lomond {
namespace {

std::uint32_t get_first_group(const ConfigurationDraft& draft, SessionAssignment session) {
  return draft.setup.streams->first_groups[session.strategy_index][static_cast<std::size_t>(session.path)];
}

// Only this launch's moves are known.
bool may_use_group(const ConfigurationDraft& draft, SessionAssignment session, std::uint32_t group_index) {
  return get_launch_number(draft.version) > 1 || get_first_group(draft, session) == group_index ||
         std::ranges::binary_search(draft.visited_groups,
                                    GroupVisit{session.strategy_index, session.path, group_index});
}

// The worker of the audits follows both `sim` and `live`.
bool may_follow_group(const ConfigurationDraft& draft, SessionAssignment session, std::uint32_t group_index) {
  const auto [path, strategy_index] = session;
  return !has_dependent_steps(path) &&
         (may_use_group(draft, {get_original_path(path), strategy_index}, group_index) ||
          (is_audit(path) && may_use_group(draft, {SessionPath::kSim, strategy_index}, group_index)));
}

bool needs_engine_window(const LaunchSetup& setup) { return setup.has_multicast_feed || !setup.has_virtual_clock; }

// The coordinator's window may move back, to slices that the engines have dropped and the hosts have passed.
void restart_coordinator(ConfigurationDraft& draft) {
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const Role role = draft.get_spec(index).role;
    const bool follows_window = role == Role::kEngine || role == Role::kGateway ||
                                (role == Role::kHost && draft.get_spec(index).path == SessionPath::kLive);
    if ((role == Role::kCoordinator || (follows_window && needs_engine_window(draft.setup))) &&
        draft.nodes[index].machine != kNoMachine)
      draft.assign_node(index, draft.nodes[index].machine);
    if (role == Role::kCoordinator) draft.nodes[index].rebuild_version = 0;
  }
}

bool is_running(const ConfigurationDraft& draft, NodeIndex index) {
  return draft.get_health(index).state == NodeState::kReady && draft.view.is_responsive(draft.nodes[index].machine);
}

void restart_writer(ConfigurationDraft& draft, NodeIndex index, MachineIndex default_machine, bool can_confirm) {
  const MachineIndex machine = draft.nodes[index].machine;
  if (can_confirm && machine != kNoMachine) {
    draft.nodes[index].rebuild_version = draft.version;
  } else {
    draft.assign_node(index, machine == kNoMachine ? default_machine : machine);
  }
}

// One of the two nodes must check the feed's seals again. Only the coordinator can do so without the tape.
void restart_feed_nodes(ConfigurationDraft& draft, bool has_survivor) {
  draft.is_tape_journalled = false;
  const NodeIndex sequencer = draft.find_first_node(Role::kSequencer);
  const NodeIndex coordinator = draft.find_first_node(Role::kCoordinator);
  if (has_survivor && needs_engine_window(draft.setup) && is_running(draft, coordinator) &&
      is_running(draft, sequencer)) {
    draft.nodes[coordinator].rebuild_version = draft.version;
  } else {
    restart_coordinator(draft);
  }
  restart_writer(draft, sequencer, draft.find_first_machine(Role::kSequencer, draft.nodes[coordinator].machine),
                 has_survivor);
}

}  // namespace

bool is_recomputable(const RunRecord& record) {
  return record.kind == RunKind::kParity && record.spec.clock != ClockMode::kWall;
}

StreamLayout make_stream_layout(const RunRecord& record) {
  const RunSpec& spec = record.spec;
  // Imported predictions are in the groups of their sessions.
  const ClusterShape& shape = spec.cluster;
  StreamLayout layout{shape.prediction_directory.empty() ? shape.count_shared_groups() : shape.journal_groups};
  layout.is_recomputable = is_recomputable(record);
  const StreamGroups groups = shape.get_stream_groups();
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
    auto& first_groups = layout.first_groups.emplace_back();
    for (std::size_t path = 0; path < first_groups.size(); ++path)
      first_groups[path] = groups.find_group(get_stream(spec, {static_cast<SessionPath>(path), index}));
  }
  return layout;
}

void record_visited_groups(ConfigurationDraft& draft) {
  if (!draft.setup.streams) return;
  std::vector<std::pair<std::uint64_t, std::uint32_t>> local_groups;
  // Machines that share an address have the same local groups.
  const auto get_site = [&](NodeIndex index) {
    const MachineIndex machine = draft.nodes[index].machine;
    const std::optional<std::uint32_t> address = draft.setup.machines[machine].shared_address;
    return address ? std::uint64_t{*address} << 32 : machine;
  };
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica)
    local_groups.emplace_back(get_site(replica), replica / kGroupSize);
  std::ranges::sort(local_groups);
  std::vector<GroupVisit>& visits = draft.visited_groups;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    if (draft.nodes[index].machine == kNoMachine) continue;
    const auto groups =
        std::ranges::equal_range(local_groups, get_site(index), {}, [](const auto& entry) { return entry.first; });
    for (const auto& [site, group_index] : groups) {
      for (const SessionAssignment& session : draft.get_spec(index).sessions) {
        if (group_index != get_first_group(draft, session))
          visits.push_back({session.strategy_index, session.path, group_index});
      }
    }
  }
  std::ranges::sort(visits);
  visits.erase(std::ranges::unique(visits).begin(), visits.end());
}

void restart_group_users(ConfigurationDraft& draft, std::uint32_t group_index, MachineIndex lost_machine,
                         bool has_survivor) {
  const bool has_feed = group_index < draft.setup.streams->sequencer_group_count;
  while (!draft.moves.empty()) draft.end_move(draft.moves.back().successor);
  if (has_feed) restart_feed_nodes(draft, has_survivor);
  // By session: its running host, or else the last one that it had.
  std::map<std::pair<std::uint32_t, SessionPath>, NodeIndex> hosts;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    for (const SessionAssignment& session : draft.list_sessions(index)) {
      if (!may_use_group(draft, session, group_index) && !may_follow_group(draft, session, group_index)) continue;
      NodeIndex& host = hosts.try_emplace({session.strategy_index, session.path}, index).first->second;
      if (draft.nodes[index].machine != kNoMachine || draft.nodes[host].machine == kNoMachine) host = index;
    }
  }
  std::erase_if(draft.session_rebuilds, [&](const SessionRebuild& rebuild) {
    return hosts.contains({rebuild.session.strategy_index, rebuild.session.path});
  });
  for (const auto& [key, index] : hosts) {
    const auto [strategy_index, path] = key;
    const bool may_have_read = may_follow_group(draft, {path, strategy_index}, group_index);
    restart_writer(draft, index, lost_machine, has_survivor && !may_have_read);
    draft.session_rebuilds.push_back({{path, strategy_index}, draft.version});
  }
  draft.rebuilt_groups.push_back(group_index);
  draft.last_rebuild_version = draft.placement_version = draft.version;
  draft.add_incident(
      fmt::format("journal group {} may have lost commits, so its sessions{} continue from the remaining records",
                  group_index, has_feed ? " and the sequencer" : ""),
      true);
}

void restart_finished_writers(ConfigurationDraft& draft) {
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const NodeAssignment& node = draft.nodes[index];
    if (node.rebuild_version == 0) continue;
    if (draft.get_spec(index).role == Role::kCoordinator) {
      // Its predecessor may not have confirmed the last window.
      if (!node.may_lack_seals()) restart_coordinator(draft);
    } else if (node.may_lack_seals() && draft.get_health(index).is_done) {
      draft.assign_node(index, node.machine);
    }
  }
}

}  // namespace lomond
