#include "telemetry/run_profile.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/profiling/profile_file.h"

namespace lomond {
namespace {
constexpr int kProfileFormatVersion = 1;
}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProfileLimit, seconds, resource, description)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProfilePhase, name, unit, count, finished_count, p50_seconds, p90_seconds,
                                   last_seconds, last_name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UsageShares, computing, sending, disk, waiting, stolen)
// Earlier profiles lack the later members of the types with defaults.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProfileMachine, name, usage, commit_count, quorum_us, flush_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProfileHop, name, count, p50_us, p99_us, mean_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SessionSeconds, compute, commit, gateway, feed, fault)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProfileSession, strategy, path, machine, reason, seconds, commit_count,
                                                commit_hops, cpu_seconds, machine_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProfileSample, seconds, slowest_progress, median_progress, usage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunProfile, state, duration_seconds, machine_count, limit, advice,
                                                phases, usage_end_seconds, usage, busiest_machines, cpu_seconds,
                                                session_seconds, commit_hops, slowest_sessions, timeline, machines,
                                                critical_machines, machine_quorums_us, other_cpu_seconds)

std::string format_profile_json(const RunProfile& profile) {
  nlohmann::json json = profile;
  json["format_version"] = kProfileFormatVersion;
  return json.dump() + "\n";
}

void write_run_profile(const Path& directory, const RunProfile& profile) {
  replace_file(directory / kProfileFile, format_profile_json(profile));
}

RunProfile read_run_profile(const Path& directory) {
  const Path path = directory / kProfileFile;
  if (!std::filesystem::exists(path)) {
    throw InputError("{} has no {}: the run has not started, is a backtest, or is from an earlier release",
                     directory.string(), kProfileFile);
  }
  try {
    const auto json = nlohmann::json::parse(read_file(path));
    if (const int version = json.at("format_version"); version > kProfileFormatVersion)
      throw InputError("{} has format_version {}, which needs a later release", path.string(), version);
    return json.get<RunProfile>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{} is damaged: {}", path.string(), error.what());
  }
}

}  // namespace lomond
