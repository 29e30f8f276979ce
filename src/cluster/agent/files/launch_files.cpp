#include "cluster/agent/files/launch_files.h"

#include <charconv>

namespace lomond {
namespace {
constexpr std::uint32_t kLaunchFormatVersion = 2;
constexpr std::uint32_t kJoinedFormatVersion = 1;
constexpr std::uint32_t kOriginFormatVersion = 1;
constexpr std::string_view kLaunchFile = "launch.bin";
constexpr std::string_view kJoinedFile = "joined.bin";
constexpr std::string_view kOriginFile = "origin.bin";
constexpr std::string_view kReplicaPrefix = "journal-";
constexpr std::string_view kServedReplicasDirectory = "served-replicas";

// Returns false if the file is damaged, and true without a call of read_fields if it does not exist. Throws Error for a
// format version above max_version.
bool read_versioned_file(const Path& path, std::uint32_t max_version,
                         const std::function<void(Decoder&, std::uint32_t version)>& read_fields) {
  if (!std::filesystem::exists(path)) return true;
  const std::string content = read_file(path);
  Decoder decoder(to_bytes(content));
  std::uint32_t version = 0;
  try {
    version = decoder.read<std::uint32_t>();
    if (version <= max_version) {
      read_fields(decoder, version);
      return version != 0 && decoder.is_at_end();
    }
  } catch (const Error&) {
    return false;
  }
  throw Error("{} has format version {}; this program reads 1 to {}", path.string(), version, max_version);
}

}  // namespace

StoredLaunch read_launch_files(const Path& run_directory, const std::vector<MachineSpec>& machines,
                               std::size_t replica_count) {
  StoredLaunch stored;
  const auto read_fields = [&](Decoder& decoder, std::uint32_t version) {
    decoder.read_into(stored.version);
    if (version < 2) return;
    decoder.read_into(stored.last_rebuild_version);
    for (const std::string& name : decoder.read<std::vector<std::string>>()) {
      const auto machine = std::ranges::find(machines, name, &MachineSpec::name);
      stored.voters.push_back(machine == machines.end() ? kNoMachine : machine - machines.begin());
    }
  };
  if (!read_versioned_file(run_directory / kLaunchFile, kLaunchFormatVersion, read_fields))
    throw Error("{} is damaged or truncated", (run_directory / kLaunchFile).string());
  stored.placement = read_placement(run_directory, machines, replica_count);
  stored.last_number = read_joined_launch(run_directory);
  stored.replicas = list_stored_replicas(run_directory);
  return stored;
}

// A crash between the two files leaves a placement that is newer than its version, never an older one.
void write_launch_files(const Path& run_directory, const LaunchSetup& setup, const Configuration& configuration) {
  const StoredLaunch stored = make_stored_launch(setup, configuration);
  if (!setup.is_local || !configuration.unrecovered_replicas.empty() ||
      std::filesystem::exists(run_directory / kPlacementFile))
    write_placement(run_directory, setup.machines, *stored.placement);
  std::vector<std::string> voter_names;
  for (const MachineIndex voter : stored.voters) voter_names.push_back(setup.machines[voter].name);
  replace_file_durably(run_directory / kLaunchFile, to_text(encode_value(kLaunchFormatVersion, stored.version,
                                                                         stored.last_rebuild_version, voter_names)));
}

// A damaged file counts as missing, as on an empty disk: the other machines have the number too.
LaunchNumber read_joined_launch(const Path& run_directory) {
  LaunchNumber number = 0;
  const auto read_number = [&](Decoder& decoder, std::uint32_t) { decoder.read_into(number); };
  return read_versioned_file(run_directory / kJoinedFile, kJoinedFormatVersion, read_number) ? number : 0;
}

void write_joined_launch(const Path& run_directory, LaunchNumber number) {
  replace_file_durably(run_directory / kJoinedFile, to_text(encode_value(kJoinedFormatVersion, number)));
}

void record_served_replica(const Path& run_directory, const std::string& replica_name) {
  if (has_replica_served(run_directory, replica_name)) return;
  std::filesystem::create_directory(run_directory / kServedReplicasDirectory);
  flush_directory(run_directory);
  replace_file_durably(run_directory / kServedReplicasDirectory / replica_name, "");
}

bool has_replica_served(const Path& run_directory, const std::string& replica_name) {
  return std::filesystem::exists(run_directory / kServedReplicasDirectory / replica_name);
}

Path get_replica_directory(const Path& run_directory, NodeIndex replica) {
  return run_directory / "journal" / fmt::format("{}{}", kReplicaPrefix, replica);
}

std::vector<StoredReplica> list_stored_replicas(const Path& run_directory) {
  std::vector<StoredReplica> replicas;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(run_directory / "journal", error)) {
    const Path& directory = entry.path();
    const std::string name = directory.filename();
    NodeIndex index = 0;
    if (name.starts_with(kReplicaPrefix))
      std::from_chars(name.data() + kReplicaPrefix.size(), name.data() + name.size(), index);
    if (directory == get_replica_directory(run_directory, index))
      replicas.push_back({index, read_replica_origin(directory)});
  }
  return replicas;
}

std::optional<ReplicaOrigin> read_replica_origin(const Path& replica_directory) try {
  if (std::error_code error; !std::filesystem::exists(replica_directory / kOriginFile, error)) return std::nullopt;
  const std::string content = read_file(replica_directory / kOriginFile);
  Decoder decoder(to_bytes(content));
  if (decoder.read<std::uint32_t>() != kOriginFormatVersion) return ReplicaOrigin{};
  return decoder.read_last<ReplicaOrigin>();
} catch (const Error&) {
  return ReplicaOrigin{};  // No reader uses it.
}

void write_replica_origin(const Path& replica_directory, const ReplicaOrigin& origin) {
  replace_file_durably(replica_directory / kOriginFile, to_text(encode_value(kOriginFormatVersion, origin)));
}

void remove_replica_origin(const Path& replica_directory) {
  if (std::filesystem::remove(replica_directory / kOriginFile)) flush_directory(replica_directory);
}

}  // namespace lomond
