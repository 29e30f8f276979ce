// The runs of a sweep: each tape with each seed.
#pragma once

#include <span>

#include "spec/run_spec.h"

namespace lomond {

inline constexpr std::size_t kMaxSweepRunCount = 10'000;

struct PlannedRun {
  std::string tape_name;  // Unique among the tapes, and safe in a path or link.
  Path tape;
  std::uint64_t seed = 0;
  std::size_t tape_index = 0;
  // The run with the same tape whose journal supplies the feed. Without one, it reads the tape.
  std::optional<std::size_t> feed_run_index;
  bool is_finished = false;  // By an earlier command, so it needs no machines.

  // Relative to the sweep's directory.
  Path get_directory() const { return Path("runs") / tape_name / ("seed-" + std::to_string(seed)); }
};

// The seeds count from the spec's. The runs that read a tape come first. Throws InputError for a repeated tape, or for
// too many runs.
std::vector<PlannedRun> plan_sweep(const RunSpec& spec, std::span<const std::string> tapes, std::uint64_t seed_count);

// A run that has started keeps the source of its feed. With is_cluster_divided, the others read the tape, because a
// journal on saturated machines supplies its feed too late. `directory` is the sweep's.
void choose_feed_sources(std::span<PlannedRun> runs, const Path& directory, bool is_cluster_divided);

}  // namespace lomond
