#include "cluster/control/remote_journal.h"

#include "base/parallel.h"
#include "cluster/layout/placement.h"
#include "journal/directory/directory_store.h"

namespace lomond {
namespace {

constexpr std::size_t kCopyThreadCount = 8;

OpenRun make_read_request(const RunRecord& record) {
  OpenRun request{{.record = record, .is_read_only = true}};
  request.plan.record.spec.text.clear();
  return request;
}

void copy_remote_stream(RemoteDirectoryStore& store, const std::string& stream, JournalStore& target) {
  const auto source = store.open_source(stream, 0, ReadMode::kCommitted);
  const auto sink = target.open_sink(stream, store.get_stream_class(stream));
  while (const auto record = source->read_record()) sink->append_record(*record);
  if (source->is_sealed()) sink->seal_stream();
}

}  // namespace

RemoteJournal::RemoteJournal(const RunArchive& archive)
    : cluster_(load_cluster_file(archive.get_record().cluster_file)),
      key_(derive_run_key(cluster_.secret, archive.get_record().run_id)),
      failure_timeout_(archive.get_spec().cluster.failure_timeout),
      groups_(archive.get_spec().cluster.get_stream_groups()),
      first_request_(make_read_request(archive.get_record())),
      statuses_(std::size_t{archive.get_spec().cluster.journal_groups} * kGroupSize,
                {.failure = "the replica's machine is not in the cluster file"}) {
  const std::optional<StoredPlacement> placement =
      read_placement(archive.get_directory(), cluster_.machines, statuses_.size());
  if (!placement)
    throw Error("{} has no {}, which locates its journal", archive.get_directory().string(), kPlacementFile);
  std::map<MachineIndex, std::vector<NodeIndex>> replicas;
  for (NodeIndex replica = 0; replica < statuses_.size(); ++replica)
    replicas[placement->machines.at(replica)].push_back(replica);
  replicas.erase(kNoMachine);
  for (const auto& [machine, nodes] : replicas) connect_machine(cluster_.machines[machine], nodes);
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

void RemoteJournal::connect_machine(const MachineSpec& machine, const std::vector<NodeIndex>& replicas) {
  std::optional<RemoteMachine>& remote = machines_.emplace_back();
  const auto set_failure = [this, &machine, replicas](const std::string& reason) {
    set_status(replicas, {.failure = fmt::format("machine {}: {}", machine.name, reason)});
  };
  RemoteMachine::Handlers handlers{
      .on_connect = [&remote, replicas] { remote->handle_command(BindNodes{replicas}); },
      .on_event = [this, &remote](const MachineEvent& event) { handle_event(*remote, event); },
      .on_refusal = set_failure,
      .on_loss = [set_failure] { set_failure("it does not answer"); }};
  set_status(replicas, {});
  try {
    remote.emplace(loop_, machine, cluster_.secret, first_request_, failure_timeout_, std::move(handlers));
  } catch (const Error& error) {
    set_failure(error.what());  // The name of a retired machine no longer resolves.
  }
}

void RemoteJournal::handle_event(Machine& machine, const MachineEvent& event) {
  if (const auto* bound = std::get_if<NodesBound>(&event)) {
    machine.handle_command(SetAddresses{bound->bindings});
    for (const NodeBinding& binding : bound->bindings) set_status({&binding.node_index, 1}, {binding.address[0]});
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
  if (std::ranges::any_of(group, is_serving)) return;
  throw Error("no replica of journal group {} is reachable ({}; {}; {}); check that `lomond node` runs, and the secret",
              group_index, group[0].failure, group[1].failure, group[2].failure);
}

}  // namespace lomond
