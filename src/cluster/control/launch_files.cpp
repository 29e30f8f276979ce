#include "cluster/control/launch_files.h"

namespace lomond {
namespace {
constexpr std::uint32_t kLaunchFormatVersion = 1;
constexpr std::string_view kLaunchFile = "launch.bin";
}  // namespace

StoredLaunch read_launch_files(const Path& run_directory, const std::vector<MachineSpec>& machines,
                               std::size_t replica_count) {
  StoredLaunch stored{.placement = read_placement(run_directory, machines, replica_count)};
  const Path path = run_directory / kLaunchFile;
  if (!std::filesystem::exists(path)) return stored;
  const std::string content = read_file(path);
  Decoder decoder(to_bytes(content));
  if (const auto version = decoder.read<std::uint32_t>(); version != kLaunchFormatVersion)
    throw Error("{} has format version {}; expected {}", path.string(), version, kLaunchFormatVersion);
  stored.version = decoder.read_last<AssignmentNumber>();
  return stored;
}

// A crash between the two files leaves a placement that is newer than its version, never an older one.
void write_launch_files(const Path& run_directory, const LaunchSetup& setup, const Configuration& configuration) {
  if (!setup.is_local || !configuration.unrecovered_replicas.empty() ||
      std::filesystem::exists(run_directory / kPlacementFile))
    write_placement(run_directory, setup.machines, configuration.get_placement(setup));
  replace_file_durably(run_directory / kLaunchFile,
                       to_text(encode_value(kLaunchFormatVersion, configuration.placement_version)));
}

}  // namespace lomond
