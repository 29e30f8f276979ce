#include "sweep/sweep_plan.h"

#include <map>

#include "base/error.h"
#include "base/hash.h"
#include "spec/run_archive.h"

namespace lomond {
namespace {

std::string make_tape_name(const Path& tape) {
  std::string name = tape.filename().string().substr(0, 100);
  std::ranges::replace_if(
      name, [](unsigned char letter) { return !std::isalnum(letter) && letter != '.' && letter != '-'; }, '_');
  return name;
}

}  // namespace

std::vector<PlannedRun> plan_sweep(const RunSpec& spec, std::span<const std::string> tapes, std::uint64_t seed_count) {
  if (tapes.size() * seed_count > kMaxSweepRunCount) {
    throw InputError("{} tapes and {} seeds exceed the limit of {} runs", tapes.size(), seed_count, kMaxSweepRunCount);
  }
  std::vector<PlannedRun> runs;
  std::map<std::string, std::size_t> name_counts;
  for (const std::string& tape : tapes) {
    const Path path = std::filesystem::absolute(tape).lexically_normal();
    if (std::ranges::count(runs, path, &PlannedRun::tape) > 0) throw InputError("--tapes names {} twice", tape);
    ++name_counts[runs.emplace_back(make_tape_name(path), path, spec.seed, runs.size()).tape_name];
  }
  for (PlannedRun& run : runs) {
    if (name_counts.at(run.tape_name) == 1) continue;
    run.tape_name = fmt::format("{}-{}-{:08x}", make_tape_name(run.tape.parent_path()), run.tape_name,
                                hash_bytes(to_bytes(run.tape.native())) >> 32);
  }
  for (std::uint64_t seed_index = 1; seed_index < seed_count; ++seed_index) {
    for (std::size_t index = 0; index < tapes.size(); ++index) {
      // A journal cannot pace the wall clock, and a tape on another machine may be beside a sequencer that lacks the
      // sweep's directory.
      const bool shares_feed = spec.clock == ClockMode::kVirtual && std::filesystem::exists(runs[index].tape);
      runs.push_back({runs[index].tape_name, runs[index].tape, spec.seed + seed_index, index,
                      shares_feed ? std::optional(index) : std::nullopt});
    }
  }
  return runs;
}

void choose_feed_sources(std::span<PlannedRun> runs, const Path& directory, bool is_cluster_divided) {
  for (PlannedRun& run : runs) {
    if (!run.feed_run_index) continue;
    bool reads_tape = is_cluster_divided;
    try {
      const Path source = RunArchive(directory / run.get_directory()).get_spec().tape_path;
      reads_tape = source.filename() != runs[*run.feed_run_index].get_directory().filename();
    } catch (const Error&) {
      // The run has not started, or its own command reports the damage.
    }
    if (reads_tape) run.feed_run_index.reset();
  }
}

}  // namespace lomond
