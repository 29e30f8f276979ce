#include "cluster/agent/launch_files.h"

namespace lomond {
namespace {
constexpr std::uint32_t kLaunchFormatVersion = 1;
constexpr std::string_view kLaunchFile = "launch.bin";
constexpr std::string_view kJoinedFile = "joined.bin";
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
  return {*placement_version, read_placement(run_directory, machines, replica_count),
          read_joined_launch(run_directory)};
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

}  // namespace lomond
