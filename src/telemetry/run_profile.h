// profile.json: where the time of a run's last launch went. docs/reference/profile.md defines each member.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/file.h"

namespace lomond {

struct ProfileLimit {
  double seconds = 0;
  std::string resource;  // commit, session or cores.
  std::string description;
};

// A time is -1 until that many units have finished.
struct ProfilePhase {
  std::string name;
  std::string unit;  // machines, nodes, sessions or strategies.
  std::size_t count = 0;
  std::size_t finished_count = 0;
  double p50_seconds = -1;
  double p90_seconds = -1;
  double last_seconds = -1;
  std::string last_name;
};

// Shares of the cores' time, which add up to 1.
struct UsageShares {
  double computing = 0;
  double sending = 0;
  double disk = 0;
  double waiting = 0;
  double stolen = 0;
};

struct ProfileMachine {
  std::string name;
  UsageShares usage;
  std::uint64_t commit_count = 0;  // Of its sessions.
  double quorum_us = 0;            // The mean of that hop for those commits.
  double flush_us = 0;             // The mean for its replicas.
};

struct ProfileHop {
  std::string name;
  std::uint64_t count = 0;
  double p50_us = 0;
  double p99_us = 0;
  double mean_us = 0;
};

struct SessionSeconds {
  double compute = 0;
  double commit = 0;
  double gateway = 0;
  double feed = 0;
  double fault = 0;
};

struct ProfileSession {
  std::string strategy;
  std::string path;
  std::string machine;
  std::string reason;  // The name of the largest member of `seconds`.
  SessionSeconds seconds;
  std::uint64_t commit_count = 0;
  std::vector<ProfileHop> commit_hops;
  double cpu_seconds = 0;         // The rest of seconds.compute is a wait for a core, or a call that blocks.
  std::size_t machine_count = 1;  // On which it has run.
};

struct ProfileSample {
  double seconds = 0;
  double slowest_progress = 0;
  double median_progress = 0;
  UsageShares usage;  // Since the previous sample.
};

struct RunProfile {
  std::string state = "running";  // As in RunStatus.
  double duration_seconds = 0;
  std::size_t machine_count = 0;
  ProfileLimit limit;
  std::string advice;  // Empty unless predictors would pay.
  std::vector<ProfilePhase> phases;
  double usage_end_seconds = 0;
  UsageShares usage;  // Until usage_end_seconds.
  std::vector<ProfileMachine> machines;
  std::vector<ProfileMachine> busiest_machines;
  // That of the slowest session that commits, and those with which it shares a journal group.
  std::vector<ProfileMachine> critical_machines;
  std::vector<double> machine_quorums_us;     // The 10th, 50th and 90th percentile of ProfileMachine::quorum_us.
  std::map<std::string, double> cpu_seconds;  // By kind of process.
  double other_cpu_seconds = 0;               // The machines' busy time outside those.
  std::map<std::string, SessionSeconds> session_seconds;  // The sums for `live` and `sim`.
  std::vector<ProfileHop> commit_hops;
  std::vector<ProfileSession> slowest_sessions;
  std::vector<ProfileSample> timeline;
};

std::string format_profile_json(const RunProfile& profile);
void write_run_profile(const Path& directory, const RunProfile& profile);
// Throws InputError if the directory has no readable profile.
RunProfile read_run_profile(const Path& directory);

}  // namespace lomond
