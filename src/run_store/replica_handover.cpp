#include "run_store/replica_handover.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <charconv>
#include <functional>
#include <mutex>
#include <set>

#include "base/hash.h"
#include "base/log.h"
#include "base/parallel.h"
#include "cluster/agent/remote_machine.h"
#include "cluster/agent/remote_task.h"
#include "journal/directory/replica_markers.h"

namespace lomond {
namespace {

// A part passes through the event loop of the target's `lomond node`, which must keep answering heartbeats.
constexpr std::size_t kMaxPartSize = 16 << 20;
constexpr std::size_t kHandoverThreadCount = 4;
// When a whole cluster is shut down, every machine refuses.
constexpr std::size_t kMaxTargetCount = 8;
// A replacement machine may be starting while the one that it replaces leaves.
constexpr Duration kFirstAnswerTimeout = 2 * kQueryTimeout;
constexpr std::string_view kTaskLockFile = "adoption.lock";

struct FilePart {
  std::string name;
  std::uint64_t offset = 0;
  Bytes content;
};

// The input of one task, which may be repeated. Its output is whether the target has the whole replica.
struct AdoptionStep {
  NodeIndex replica = 0;
  ReplicaOrigin origin;
  std::vector<FilePart> parts;
  bool is_last = false;
  std::vector<std::string> claims;  // With is_last; see directory_claims.h.
};

struct StoredReplicaDirectory {
  std::uint64_t run_id = 0;
  Path run_directory;
  NodeIndex replica = 0;
  ReplicaOrigin origin;
  std::filesystem::file_time_type write_time;
  bool is_handed_over = false;
  std::string failure = "no other journal machine answers";  // The last.
};

std::vector<StoredReplicaDirectory> list_stopped_replicas(const Path& data_directory, const std::string& machine_name) {
  constexpr std::string_view kRunPrefix = "run-";
  std::vector<StoredReplicaDirectory> replicas;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    const Path& run_directory = entry.path();
    const std::string name = run_directory.filename();
    std::uint64_t run_id = 0;
    if (!name.starts_with(kRunPrefix)) continue;
    std::from_chars(name.data() + kRunPrefix.size(), name.data() + name.size(), run_id, 16);
    for (const StoredReplica& replica : list_stored_replicas(run_directory)) {
      const Path directory = get_replica_directory(run_directory, replica.index);
      if (read_shutdown_incarnations(directory).empty()) continue;
      replicas.push_back({run_id, run_directory, replica.index,
                          replica.origin.value_or(ReplicaOrigin{machine_name, read_joined_launch(run_directory)}),
                          std::filesystem::last_write_time(directory)});
    }
  }
  std::ranges::sort(replicas, std::greater(), &StoredReplicaDirectory::write_time);
  return replicas;
}

std::vector<MachineSpec> list_answering_machines(ClusterFile cluster, const std::set<std::string>& excluded_names,
                                                 const std::stop_token& stop_token) {
  std::erase_if(cluster.machines, [&](const MachineSpec& machine) {
    return excluded_names.contains(machine.name) || !machine.has_role(Role::kJournal);
  });
  std::vector<MachineSpec> machines;
  query_machines(
      cluster, Heartbeat{},
      [&](MachineIndex machine, const AgentReply& reply) {
        if (std::holds_alternative<Heartbeat>(reply)) machines.push_back(cluster.machines[machine]);
      },
      [&](Duration elapsed) {
        return stop_token.stop_requested() || elapsed >= (machines.empty() ? kFirstAnswerTimeout : kQueryTimeout / 4);
      });
  return machines;
}

// Throws Error if the target refuses or fails, or after a stop request.
void copy_replica(const StoredReplicaDirectory& source, const MachineSpec& target, const SecretKey& secret,
                  const std::stop_token& stop_token) {
  AdoptionStep step{source.replica, source.origin};
  std::size_t step_size = 0;
  const auto run_step = [&] {
    const std::optional<Bytes> output =
        run_remote_task(target, secret, {kAdoptionTaskCommand, source.run_id, encode_value(step)}, 2 * kQueryTimeout,
                        [&] { return stop_token.stop_requested(); });
    if (!output) throw Error("the time for leaving has ended");
    step.parts.clear();
    step_size = 0;
    return decode_value<bool>(*output);
  };
  if (run_step()) return;
  for (const auto& entry :
       std::filesystem::directory_iterator(get_replica_directory(source.run_directory, source.replica))) {
    const Path& path = entry.path();
    const FileDescriptor file = open_file(path, O_RDONLY);
    const std::uint64_t file_size = std::filesystem::file_size(path);
    std::uint64_t offset = 0;
    do {
      Bytes content(std::min(file_size - offset, kMaxPartSize - step_size));
      if (pread(file.get(), content.data(), content.size(), static_cast<off_t>(offset)) != std::ssize(content))
        throw Error("cannot read {} bytes of {} at offset {}", content.size(), path.string(), offset);
      step_size += content.size();
      const std::uint64_t part_offset = std::exchange(offset, offset + content.size());
      step.parts.push_back({path.filename(), part_offset, std::move(content)});
      if (step_size == kMaxPartSize) run_step();
    } while (offset < file_size);
  }
  step.is_last = true;
  step.claims = list_claim_names(source.run_directory);
  run_step();
}

// The replica's peers are in other zones. A second handover chooses the same machine, which has the copy already.
// Returns the names of the targets that stopped answering.
std::vector<std::string> hand_over_replica(StoredReplicaDirectory& source, std::vector<MachineSpec> targets,
                                           const std::string& zone, const SecretKey& secret,
                                           const std::stop_token& stop_token) {
  std::ranges::sort(targets, {}, [&](const MachineSpec& target) {
    return std::pair(target.zone != zone, hash_bytes(to_bytes(target.name), source.run_id + source.replica));
  });
  // The zone may be leaving as a whole.
  const auto other_zones =
      std::ranges::find_if(targets, [&](const MachineSpec& target) { return target.zone != zone; });
  if (other_zones != targets.end() && std::cmp_greater(other_zones - targets.begin(), kMaxTargetCount / 2))
    targets.erase(targets.begin() + kMaxTargetCount / 2, other_zones);
  std::vector<std::string> silent_names;
  for (const MachineSpec& target : std::span(targets).first(std::min(targets.size(), kMaxTargetCount))) {
    try {
      copy_replica(source, target, secret, stop_token);
      log_info("{} has journal-{} of run {:016x}", target.name, source.replica, source.run_id);
      source.is_handed_over = true;
      break;
    } catch (const MachineLossError& error) {
      source.failure = error.what();
      silent_names.push_back(target.name);
    } catch (const Error& error) {
      source.failure = error.what();
    }
  }
  return silent_names;
}

void write_part(const Path& directory, const FilePart& part) {
  const Path path = directory / Path(part.name).filename();
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  check_system_call(ftruncate(file.get(), static_cast<off_t>(part.offset)), "cannot truncate " + path.string());
  lseek(file.get(), 0, SEEK_END);
  write_all(file.get(), part.content);
  check_system_call(fsync(file.get()), "cannot flush " + path.string());
}

bool apply_step(const AdoptionStep& step, const Path& run_directory) {
  // Tasks take turns, so only a departure can hold the lock of the data directory.
  const Path data_directory = run_directory.parent_path();
  const FileDescriptor task_lock = open_file(data_directory / kTaskLockFile, O_WRONLY | O_CREAT);
  check_system_call(flock(task_lock.get(), LOCK_EX), "cannot lock " + data_directory.string());
  const FileDescriptor leaving_lock = open_file(data_directory, O_RDONLY);
  if (flock(leaving_lock.get(), LOCK_EX | LOCK_NB) != 0) throw Error("it is leaving too");
  std::filesystem::create_directories(run_directory / "journal");
  const Path directory = get_replica_directory(run_directory, step.replica);
  const auto get_partial_directory = [&](NodeIndex replica) {
    return get_replica_directory(run_directory, replica) += ".partial";
  };
  if (read_replica_origin(directory) == step.origin) return true;
  for (const NodeIndex replica : {step.replica, get_peers(step.replica)[0], get_peers(step.replica)[1]}) {
    if (std::filesystem::exists(get_replica_directory(run_directory, replica)) ||
        (replica != step.replica && std::filesystem::exists(get_partial_directory(replica))))
      throw Error("it has journal-{} of the same group", replica);
  }
  const Path partial_directory = get_partial_directory(step.replica);
  if (step.parts.empty() && !step.is_last) {
    std::filesystem::remove_all(partial_directory);
    std::filesystem::create_directory(partial_directory);
  }
  try {
    for (const FilePart& part : step.parts) write_part(partial_directory, part);
  } catch (const Error&) {
    std::filesystem::remove_all(partial_directory);  // It may have filled the disk.
    throw;
  }
  if (!step.is_last) return false;
  write_replica_origin(partial_directory, step.origin);
  for (const std::string& claim : step.claims) open_file(run_directory / Path(claim).filename(), O_WRONLY | O_CREAT);
  std::filesystem::rename(partial_directory, directory);
  for (const Path& parent : {directory.parent_path(), run_directory, run_directory.parent_path()})
    flush_directory(parent);
  return true;
}

}  // namespace

void hand_over_stored_replicas(const Path& cluster_file, const std::string& machine_name, const Path& data_directory,
                               const std::stop_token& stop_token) try {
  // The lock lasts until the process ends. Machines that share a data directory take it together.
  static const FileDescriptor kLeavingLock = open_file(data_directory, O_RDONLY);
  check_system_call(flock(kLeavingLock.get(), LOCK_SH), "cannot lock " + data_directory.string());
  std::vector<StoredReplicaDirectory> replicas = list_stopped_replicas(data_directory, machine_name);
  // Each round offers the remaining replicas to the machines that were too late or too slow for the earlier ones.
  std::set<std::string> excluded_names{machine_name};
  std::mutex names_mutex;
  while (!replicas.empty() && !stop_token.stop_requested()) {
    // Machines may have been added since the start.
    const ClusterFile cluster = load_cluster_file(cluster_file);
    const auto machine = std::ranges::find(cluster.machines, machine_name, &MachineSpec::name);
    const std::string zone = machine == cluster.machines.end() ? "" : machine->zone;
    const std::vector<MachineSpec> targets = list_answering_machines(cluster, excluded_names, stop_token);
    if (targets.empty()) break;
    for (const MachineSpec& target : targets) excluded_names.insert(target.name);
    run_in_parallel(replicas.size(), kHandoverThreadCount, [&](std::size_t index) {
      const std::vector<std::string> silent_names =
          hand_over_replica(replicas[index], targets, zone, cluster.secret, stop_token);
      const std::scoped_lock lock(names_mutex);
      for (const std::string& name : silent_names) excluded_names.erase(name);
    });
    std::erase_if(replicas, std::mem_fn(&StoredReplicaDirectory::is_handed_over));
  }
  for (const StoredReplicaDirectory& source : replicas)
    log_error("no machine has taken journal-{} of run {:016x}: {}", source.replica, source.run_id, source.failure);
} catch (const std::exception& error) {
  log_error("cannot hand over the replicas of ended runs: {}", error.what());
}

void run_adoption_task() {
  serve_task([](ByteSpan input, const Path& run_directory) {
    return encode_value(apply_step(decode_value<AdoptionStep>(input), run_directory));
  });
}

}  // namespace lomond
