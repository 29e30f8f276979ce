#include "cluster/agent/files/launch_files.h"

#include <charconv>

namespace lomond {
namespace {
constexpr std::uint32_t kLaunchFormatVersion = 1;
constexpr std::string_view kLaunchFile = "launch.bin";
constexpr std::string_view kJoinedFile = "joined.bin";
constexpr std::string_view kOriginFile = "origin.bin";
constexpr std::string_view kReplicaPrefix = "journal-";
constexpr std::string_view kServedReplicasDirectory = "served-replicas";

// Returns 0 if the file does not exist, and nullopt if it is damaged. Throws Error for a later format version.
std::optional<std::uint32_t> read_number_file(const Path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const std::string content = read_file(path);
  Decoder decoder(to_bytes(content));
  std::uint32_t version = 0;
  try {
    version = decoder.read<std::uint32_t>();
    if (version == kLaunchFormatVersion) return decoder.read_last<std::uint32_t>();
  } catch (const Error&) {
    return std::nullopt;
  }
  if (version == 0) return std::nullopt;
  throw Error("{} has format version {}; expected {}", path.string(), version, kLaunchFormatVersion);
}

void write_number_file(const Path& path, std::uint32_t number) {
  replace_file_durably(path, to_text(encode_value(kLaunchFormatVersion, number)));
}

}  // namespace

StoredLaunch read_launch_files(const Path& run_directory, const std::vector<MachineSpec>& machines,
                               std::size_t replica_count) {
  const std::optional<std::uint32_t> placement_version = read_number_file(run_directory / kLaunchFile);
  if (!placement_version) throw Error("{} is damaged or truncated", (run_directory / kLaunchFile).string());
  return {.version = *placement_version,
          .placement = read_placement(run_directory, machines, replica_count),
          .last_number = read_joined_launch(run_directory),
          .replicas = list_stored_replicas(run_directory)};
}

// A crash between the two files leaves a placement that is newer than its version, never an older one.
void write_launch_files(const Path& run_directory, const LaunchSetup& setup, const Configuration& configuration) {
  if (!setup.is_local || !configuration.unrecovered_replicas.empty() ||
      std::filesystem::exists(run_directory / kPlacementFile))
    write_placement(run_directory, setup.machines, configuration.get_placement(setup));
  write_number_file(run_directory / kLaunchFile, configuration.placement_version);
}

// A damaged file counts as missing, as on an empty disk: the other machines have the number too.
LaunchNumber read_joined_launch(const Path& run_directory) {
  return read_number_file(run_directory / kJoinedFile).value_or(0);
}

void write_joined_launch(const Path& run_directory, LaunchNumber number) {
  write_number_file(run_directory / kJoinedFile, number);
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
  if (decoder.read<std::uint32_t>() != kLaunchFormatVersion) return ReplicaOrigin{};
  return decoder.read_last<ReplicaOrigin>();
} catch (const Error&) {
  return ReplicaOrigin{};  // No reader uses it.
}

void write_replica_origin(const Path& replica_directory, const ReplicaOrigin& origin) {
  replace_file_durably(replica_directory / kOriginFile, to_text(encode_value(kLaunchFormatVersion, origin)));
}

}  // namespace lomond
