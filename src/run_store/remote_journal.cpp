#include "run_store/remote_journal.h"

#include <ranges>

#include "base/parallel.h"
#include "cluster/controller/first_configuration.h"
#include "cluster/controller/recomputation.h"
#include "cluster/placement/placement.h"
#include "journal/directory/directory_store.h"
#include "telemetry/run_status.h"

namespace lomond {
namespace {

constexpr std::size_t kCopyThreadCount = 8;
// Each change of a machine's route restarts its file servers, so one that has become direct stays so.
constexpr ControlSettings kReaderSettings{.relay_return_interval = 24 * 3600 * kSecond};

OpenRun make_read_request(const RunRecord& record) {
  OpenRun request{{.record = record, .is_read_only = true}};
  // Every machine with a replica gets a copy, and a file server needs nothing of the strategies.
  RunSpec& spec = request.plan.record.spec;
  spec.text.clear();
  spec.strategies.clear();
  spec.cluster.journal_assignments.clear();
  return request;
}

void copy_remote_stream(RemoteDirectoryStore& store, const std::string& stream, JournalStore& target) {
  const auto source = store.open_source(stream, 0, ReadMode::kCommitted);
  const auto sink = target.open_sink(stream, store.get_stream_class(stream));
  while (const auto record = source->read_record()) sink->append_record(*record);
  if (source->is_sealed()) sink->seal_stream();
}

// Of any two machines of a group that still have the run's files, one has flushed the next placement, if there is one.
bool has_quorum_of_answers(const PlacementQuery& query) {
  const std::optional<StoredPlacement>& placement = query.find_latest_launch().placement;
  const auto has_answered = [&](NodeIndex replica) {
    const MachineIndex machine = placement->machines[replica];
    return machine != kNoMachine && query.answers[machine] && query.answers[machine]->last_number != 0;
  };
  for (NodeIndex replica = 0; placement && replica < placement->machines.size(); ++replica) {
    if (!has_answered(replica) && !has_answered(get_peers(replica)[0])) return false;
  }
  return placement.has_value();
}

// A voter that has left the cluster file is given up only after the other machines have had time to answer.
bool has_voter_quorum(const PlacementQuery& query) {
  const std::vector<MachineIndex>& voters = query.find_latest_launch().voters;
  const auto has_answered = [&](MachineIndex voter) { return voter != kNoMachine && query.answers[voter]; };
  return voters.empty() ||
         (query.list_missing_voters().empty() && 2 * std::ranges::count_if(voters, has_answered) > std::ssize(voters));
}

}  // namespace

RemoteJournal::RemoteJournal(const RunArchive& archive, const std::optional<StoredPlacement>& placement)
    : cluster_(load_cluster_file(archive.get_record().cluster_file)),
      key_(derive_run_key(cluster_.secret, archive.get_record().run_id)),
      failure_timeout_(archive.get_spec().cluster.failure_timeout),
      groups_(archive.get_spec().cluster.get_stream_groups()),
      first_request_(make_read_request(archive.get_record())),
      placement_request_{archive.get_record().run_id, cluster_.machines, groups_.group_count * kGroupSize},
      launch_(placement ? StoredLaunch{.placement = placement} : find_latest_launch(archive)),
      statuses_(placement_request_.replica_count, {.failure = "the replica's machine is not in the cluster file"}),
      remote_cluster_(loop_, cluster_.secret, kReaderSettings, failure_timeout_ / 4, failure_timeout_) {
  if (!launch_.placement)
    throw Error("{} has no {}, which locates its journal", archive.get_directory().string(), kPlacementFile);
  std::map<MachineIndex, std::vector<NodeIndex>> replicas;
  if (!placement) adopted_replicas_ = find_adopted_replicas(archive.get_directory());
  for (NodeIndex replica = 0; replica < statuses_.size(); ++replica) {
    const auto adopted = adopted_replicas_.find(replica);
    replicas[adopted != adopted_replicas_.end() ? adopted->second : launch_.placement->machines.at(replica)].push_back(
        replica);
  }
  replicas.erase(kNoMachine);
  for (const auto& [machine, nodes] : replicas) connect_machine(machine, nodes);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    const std::stop_callback wake_loop(stop_token, [this] { loop_.post_callback([] {}); });
    while (!stop_token.stop_requested()) loop_.run_once();
  });
}

void RemoteJournal::wait_for_groups() const {
  for (std::size_t index = 0; index < statuses_.size() / kGroupSize; ++index) wait_for_group(index);
}

std::unique_ptr<RemoteDirectoryStore> RemoteJournal::open_store() const {
  wait_for_groups();
  return open_group(0);
}

std::unique_ptr<RemoteDirectoryStore> RemoteJournal::open_group(std::size_t group_index) const {
  wait_for_group(group_index);
  return std::make_unique<RemoteDirectoryStore>(groups_, key_, std::bind_front(&RemoteJournal::get_status, this),
                                                DirectoryTimeouts{failure_timeout_});
}

std::vector<DirectoryServerStatus> RemoteJournal::get_statuses() const {
  const std::scoped_lock lock(mutex_);
  return statuses_;
}

void RemoteJournal::copy_streams(const Path& journal_directory) const {
  const std::set<std::string> names = open_store()->list_streams("checkpoint/");
  const std::vector<std::string> streams(names.begin(), names.end());
  std::atomic<std::size_t> next_index = 0;
  run_in_parallel(kCopyThreadCount, kCopyThreadCount, [&](std::size_t) {
    const auto store = open_store();
    const auto target = create_local_journal(journal_directory);
    for (std::size_t index = next_index++; index < streams.size(); index = next_index++) {
      copy_remote_stream(*store, streams[index], *target);
    }
  });
}

StoredLaunch RemoteJournal::find_latest_launch(const RunArchive& archive) {
  const Path& directory = archive.get_directory();
  PlacementQuery query{read_launch_files(directory, cluster_.machines, placement_request_.replica_count)};
  // The launcher that saw the run finish has stored the last placement.
  if (const std::string state = read_run_status(directory).state; state == "finished" || state == "judging")
    return query.own;
  query.answers.resize(cluster_.machines.size());
  query_machines(
      cluster_, placement_request_,
      [&](MachineIndex machine, const AgentReply& reply) {
        if (const auto* stored = std::get_if<StoredLaunch>(&reply)) query.answers[machine] = *stored;
      },
      [&](Duration elapsed) {
        return elapsed >= kQueryTimeout || (has_quorum_of_answers(query) && has_voter_quorum(query));
      });
  const std::vector<MachineIndex> missing_voters = query.list_missing_voters();
  if (missing_voters.empty()) return query.find_latest_launch();
  if (is_recomputable(archive.get_record())) {
    throw Error(
        "cannot tell which records of {} are current, because {}. Start `lomond node` there, resume the run, or "
        "remove those machines from the cluster file",
        directory.string(), explain_missing_voters(cluster_.machines, missing_voters));
  }
  // Such a run rebuilds a group only beside a survivor, which stores the placement, and replaces no commit.
  const std::vector<NodeIndex> missing_replicas = query.list_missing_replicas({});
  for (const NodeIndex replica : missing_replicas) uncertain_groups_.insert(replica / kGroupSize);
  return query.find_latest_launch();
}

// Returns the machines with the copies of replicas whose own machines have left; see replica_handover.h.
std::map<NodeIndex, MachineIndex> RemoteJournal::find_adopted_replicas(const Path& directory) const {
  const std::string state = read_run_status(directory).state;
  const std::size_t replica_count = placement_request_.replica_count;
  if (state == "running" || state == "judging" ||
      read_launch_files(directory, cluster_.machines, replica_count).version != launch_.version)
    return {};
  const std::vector<std::string> machine_names = read_replica_machine_names(directory);
  std::map<NodeIndex, MachineIndex> copies;
  std::set<NodeIndex> originals;
  const auto add_replicas = [&](MachineIndex machine, const AgentReply& reply) {
    const auto* stored = std::get_if<StoredLaunch>(&reply);
    if (stored == nullptr) return;
    for (const auto& [replica, origin] : stored->replicas) {
      if (replica >= std::min(replica_count, machine_names.size())) continue;
      if (!origin && machine == launch_.placement->machines[replica]) originals.insert(replica);
      if (origin == ReplicaOrigin{machine_names[replica], get_launch_number(launch_.version)})
        copies[replica] = machine;
    }
  };
  const auto is_found = [&](NodeIndex replica) { return originals.contains(replica) || copies.contains(replica); };
  const auto replicas = std::views::iota(NodeIndex{0}, static_cast<NodeIndex>(replica_count));
  const auto is_readable = [&](NodeIndex replica) {
    return is_found(replica) || std::ranges::any_of(get_peers(replica), is_found);
  };
  query_machines(cluster_, placement_request_, add_replicas, [&](Duration elapsed) {
    return originals.size() == replica_count ||
           elapsed >= (std::ranges::all_of(replicas, is_readable) ? kQueryTimeout / 8 : kQueryTimeout);
  });
  std::erase_if(copies, [&](const auto& copy) { return originals.contains(copy.first); });
  return copies;
}

void RemoteJournal::connect_machine(MachineIndex index, const std::vector<NodeIndex>& replicas) {
  const MachineSpec& machine = cluster_.machines[index];
  std::optional<RemoteMachine>& remote = machines_.emplace_back();
  const auto set_failure = [this, &machine, replicas](const std::string& reason) {
    set_status(replicas, {.failure = fmt::format("machine {}: {}", machine.name, reason)});
  };
  RemoteMachine::Handlers handlers{
      .on_connect =
          [this, &remote, replicas] {
            remote->send_request(placement_request_);
            remote->handle_command(BindNodes{replicas});
          },
      .on_event = [this, &remote](const MachineEvent& event) { handle_event(*remote, event); },
      .on_refusal = set_failure,
      .on_loss = [set_failure] { set_failure("it does not answer"); },
      .on_reply =
          [this, replicas](const AgentReply& reply) {
            if (const auto* stored = std::get_if<StoredLaunch>(&reply)) compare_placement(replicas, *stored);
          }};
  set_status(replicas, {});
  try {
    remote.emplace(remote_cluster_, index, resolve_machine(machine), first_request_, std::move(handlers));
  } catch (const Error& error) {
    set_failure(error.what());  // The name of a retired machine no longer resolves.
  }
}

// The query may have ended without this machine's answer.
void RemoteJournal::compare_placement(const std::vector<NodeIndex>& replicas, const StoredLaunch& stored) {
  const StoredPlacement& latest =
      stored.version > launch_.version && stored.placement ? *stored.placement : *launch_.placement;
  const auto has_moved = [&](NodeIndex index) { return latest.machines[index] != launch_.placement->machines[index]; };
  for (const NodeIndex replica : replicas) {
    current_replicas_.erase(replica);
    // An unrecovered replica may have returned to a machine that has an old directory of it.
    if (!adopted_replicas_.contains(replica) && !uncertain_groups_.contains(replica / kGroupSize) &&
        !has_moved(replica) && std::ranges::none_of(get_peers(replica), has_moved) &&
        std::ranges::count(latest.unrecovered_replicas, replica) == 0)
      current_replicas_.insert(replica);
  }
}

void RemoteJournal::handle_event(Machine& machine, const MachineEvent& event) {
  if (const auto* bound = std::get_if<NodesBound>(&event)) {
    machine.handle_command(SetAddresses{bound->bindings});
    for (const NodeBinding& binding : bound->bindings)
      set_status({&binding.node_index, 1},
                 {.endpoint = binding.address[0], .is_current = current_replicas_.contains(binding.node_index)});
  } else if (const auto* exited = std::get_if<NodeExited>(&event); exited != nullptr && exited->is_final) {
    set_status({&exited->node_index, 1}, {.failure = "a replica's file server keeps failing: " + exited->reason});
  }
}

void RemoteJournal::set_status(std::span<const NodeIndex> replicas, const DirectoryServerStatus& status) {
  const std::scoped_lock lock(mutex_);
  for (const NodeIndex replica : replicas) statuses_.at(replica) = status;
  status_changed_.notify_all();
}

DirectoryServerStatus RemoteJournal::get_status(std::size_t replica) const {
  const std::scoped_lock lock(mutex_);
  return statuses_[replica];
}

void RemoteJournal::wait_for_group(std::size_t group_index) const {
  const auto group = std::span(statuses_).subspan(group_index * kGroupSize, kGroupSize);
  const auto is_serving = [](const DirectoryServerStatus& status) { return status.endpoint.has_value(); };
  const auto has_failed = [](const DirectoryServerStatus& status) { return !status.failure.empty(); };
  std::unique_lock lock(mutex_);
  status_changed_.wait(
      lock, [&] { return std::ranges::any_of(group, is_serving) || std::ranges::all_of(group, has_failed); });
  // Every reader needs the feed. Without a home group, only the sessions in it are unreadable.
  if (std::ranges::any_of(group, is_serving) || group_index >= groups_.group_count - groups_.home_group_count) return;
  throw Error("no replica of journal group {} is reachable ({}; {}; {}); check that `lomond node` runs, and the secret",
              group_index, group[0].failure, group[1].failure, group[2].failure);
}

}  // namespace lomond
