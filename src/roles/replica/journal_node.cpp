// A journal replica, or the server of its files for a reader.
#include "base/log.h"
#include "cluster/agent/files/launch_files.h"
#include "io/directory_guard.h"
#include "io/network/server_key.h"
#include "io/scheduler/busy_poller.h"
#include "journal/directory/directory_server.h"
#include "journal/directory/replica_markers.h"
#include "journal/replica/replica_server.h"
#include "roles/node/node_context.h"
#include "spec/run_lock.h"

namespace lomond {
namespace {

bool can_lose_power(const FaultConfig& faults) {
  return faults.random_events > 0 ||
         std::ranges::count(faults.events, FaultAction::kPowerLoss, &FaultEvent::action) > 0;
}

Path get_replica_directory(const NodeContext& context) {
  return lomond::get_replica_directory(context.get_launch().directory, context.get_node().role_index);
}

ReplicaIdentity get_replica_identity(const NodeContext& context) {
  return {context.get_launch().plan.record.get_journal_identity(), context.get_node().role_index / 3};
}

// A predecessor may still write these files, if it waits for the disk or its machine shares the file system.
FileDescriptor lock_replica_directory(const Path& directory) {
  constexpr Duration kLockRetryInterval = 20 * kMillisecond;
  FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) log_error("waiting for another process that writes to {}", directory.string());
  for (; !lock.is_open(); lock = lock_run_directory(directory)) sleep_for(kLockRetryInterval);
  return lock;
}

[[noreturn]] void serve_replica_files(NodeContext& context) {
  set_thread_class(ThreadClass::kBulk);
  EventLoop loop;
  DirectoryServer server(
      loop, NodeContext::take_socket(Service::kInternal),
      derive_server_key(context.get_launch().key, ServerKind::kReplicaFiles, context.get_node().role_index),
      get_replica_directory(context), get_replica_identity(context));
  loop.run_forever();
}

}  // namespace

void run_journal_node(NodeContext& context) {
  if (context.get_launch().plan.is_read_only) serve_replica_files(context);
  const Path directory = get_replica_directory(context);
  // Once the output directory has moved, a worker finds no build. The journal must not record that as its failure.
  if (context.get_record().cluster_file.empty()) guard_directory(Path(context.get_launch().directory) / kRunLockFile);
  WaitMonitor disk_wait(WaitKind::kDisk, directory.string());
  disk_wait.begin_wait();
  get_replica_identity(context).claim_directory(directory);
  const FileDescriptor lock = lock_replica_directory(directory);
  const bool has_lost_files = has_replica_lost_files(directory);
  if (!has_lost_files && is_replica_unrecovered(directory)) mark_replica_unrecovered(directory);
  remove_shutdown_marker(directory);
  const NodeSpec& node = context.get_node();
  const Path run_directory = context.get_launch().directory;
  const bool has_damaged_log = has_replica_damaged_log(directory);
  const bool has_run_records =
      has_lost_files && (has_replica_served(run_directory, node.name) || has_replica_records(directory.parent_path()));
  disk_wait.end_wait();
  const auto is_colocated = [&](int peer_index) {
    return context.get_directory().is_node_colocated(node.role_index / 3 * 3 + peer_index);
  };
  const auto record_damage = [&](bool is_in_log) {
    const ScopedWait wait(disk_wait);
    // The repair would truncate the restored files.
    if (has_lost_files && !has_replica_lost_files(directory))
      throw Error("{} was restored while its replica ran", directory.string());
    mark_replica_unrecovered(directory, is_in_log);
  };
  EventLoop loop;
  ReplicaServer server(loop, NodeContext::take_socket(Service::kInternal),
                       {.directory = directory,
                        .replica_index = static_cast<int>(node.role_index % 3),
                        .group_index = node.role_index / 3,
                        .replicas = context.get_directory().get_replica_resolvers(node.role_index / 3),
                        .key = context.get_launch().key,
                        .drop_unflushed_writes = can_lose_power(context.get_spec().faults),
                        .on_damage = record_damage,
                        .is_colocated = is_colocated,
                        .has_lost_files = has_lost_files,
                        .has_damaged_log = has_damaged_log,
                        .has_run_records = has_run_records,
                        .rebuild_number = read_rebuild_number(directory)});
  join_service_stage(Stage::kCommit);
  // A replica that lags by a few records gets a second to copy them, so that a finished run has three full copies.
  int remaining_poll_count = 200;
  Timer shutdown_poll(loop, [&] {
    server.report_progress();
    if (!server.is_synchronized() && --remaining_poll_count > 0) return;
    const auto incarnations = server.is_serving() ? std::optional(server.get_incarnations()) : std::nullopt;
    server.shut_down();
    if (incarnations) mark_replica_shut_down(directory, *incarnations);
    context.exit_process();
  });
  context.set_termination_handler(
      [&] { loop.post_callback([&] { shutdown_poll.schedule_periodic(5 * kMillisecond); }); });
  while (!server.is_serving()) loop.run_once();
  const FileDescriptor running_marker = mark_replica_running(directory);
  disk_wait.begin_wait();
  record_served_replica(run_directory, node.name);
  mark_replica_recovered(directory);
  disk_wait.end_wait();
  context.set_ready();
  for (BusyPoller poller;; poller.finish_pass(loop.get_event_count(), loop.get_time()))
    loop.run_once(poller.is_polling() ? 0 : kNever);
}

}  // namespace lomond
