// Runs the planned runs of a sweep as child commands, several at a time.
#pragma once

#include "sweep/divided_cluster.h"
#include "sweep/sweep_plan.h"

namespace lomond {

enum class RunEnd : std::uint8_t {
  kNotStarted,
  kRefused,  // The command rejected its input, so its directory's results, if any, are of other input.
  kEnded,
};

struct RunReport {
  RunEnd end = RunEnd::kNotStarted;
  std::string message;  // Why it did not start, was refused or did not finish.
};

struct SweepOptions {
  Path directory;
  std::vector<std::string> run_arguments;  // Of `lomond run`, without the tape, seed, cluster and output directory.
  std::size_t job_count = 1;
  bool needs_idle_cores = true;                   // Whether a further run waits for them.
  Path cluster_file;                              // Empty for local runs.
  std::optional<DividedCluster> divided_cluster;  // Without it, each run uses all machines.
};

// Returns a report for each run. SIGINT and SIGTERM stop the runs in an orderly way. Call it before starting threads.
std::vector<RunReport> run_sweep(std::span<const PlannedRun> runs, SweepOptions options);

}  // namespace lomond
