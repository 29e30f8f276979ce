// `lomond sweep`.
#include "base/cgroup_limits.h"
#include "cli/exit_status.h"
#include "cli/finished_run.h"
#include "cli/spec_arguments.h"
#include "spec/run_archive.h"
#include "spec/run_lock.h"
#include "sweep/sweep_results.h"

namespace lomond {
namespace {

constexpr std::uint64_t kMaxJobCount = 256;

std::size_t choose_job_count(const Arguments& arguments, const RunSpec& spec) {
  // Idle cores alone must not admit any number of runs, because each needs memory.
  constexpr std::size_t kLocalJobCount = 8;
  constexpr std::size_t kClusterJobCount = 32;
  // For a launcher and a sequencer.
  constexpr std::size_t kMemoryPerClusterJob = std::size_t{1} << 30;
  // The load of other runs would become part of the delays that a wall-clock run records.
  if (spec.clock == ClockMode::kWall) return 1;
  if (!arguments.has_option("--cluster")) return kLocalJobCount;
  return std::clamp<std::size_t>(read_memory_size() / kMemoryPerClusterJob, 1, kClusterJobCount);
}

// A run refuses another spec only in its own directory, so this keeps one from reaching the runs that have not started.
FileDescriptor claim_sweep_directory(const Path& directory, const RunSpec& spec) {
  const Path spec_copy = directory / "sweep-spec.toml";
  if (std::filesystem::exists(directory) && !std::filesystem::exists(spec_copy) &&
      !(std::filesystem::is_directory(directory) && std::filesystem::is_empty(directory)))
    throw InputError("--output {} is neither empty nor the directory of a sweep", directory.string());
  std::filesystem::create_directories(directory);
  // Until a run has started, a corrected spec may take over.
  const auto has_run = [&] {
    return std::ranges::any_of(std::filesystem::recursive_directory_iterator(directory),
                               [](const auto& entry) { return entry.path().filename() == kRunRecordFile; });
  };
  if (!has_run()) replace_file_durably(spec_copy, spec.text);
  if (read_file(spec_copy) != spec.text)
    throw InputError("{} holds a sweep of another spec, which is {}; choose another --output", directory.string(),
                     spec_copy.string());
  FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) throw InputError("another sweep is running in {}", directory.string());
  return lock;
}

void divide_cluster(const Path& cluster_file, const RunSpec& spec, std::span<const PlannedRun> runs,
                    SweepOptions& options) {
  options.cluster_file = cluster_file;
  const std::size_t run_count = std::ranges::count(runs, false, &PlannedRun::is_finished);
  // A finished sweep needs no machines.
  if (run_count == 0) return;
  DividedCluster cluster(cluster_file, spec, run_count, options.job_count);
  if (cluster.get_part_count() == 1) return;
  options.job_count = cluster.get_part_count();
  options.needs_idle_cores = false;
  options.divided_cluster.emplace(std::move(cluster));
}

ExitStatus run_sweep_command(const Arguments& arguments) {
  const std::vector<std::string>& tapes = arguments.values.at("--tapes");
  const RunSpec spec = load_run_spec(
      arguments.get_text("SPEC"),
      {.tape = tapes.front(), .strategies = arguments.values.at("--strategy"), .is_local_tape_required = false});
  std::vector<PlannedRun> runs =
      plan_sweep(spec, tapes, arguments.get_integer("--seeds", 1, kMaxSweepRunCount).value_or(1));

  SweepOptions options{std::filesystem::absolute(arguments.get_text("--output")),
                       {"run", arguments.get_text("SPEC")},
                       arguments.get_integer("--jobs", 1, kMaxJobCount).value_or(choose_job_count(arguments, spec)),
                       !arguments.has_option("--jobs")};
  for (PlannedRun& run : runs) run.is_finished = is_run_finished(options.directory / run.get_directory());
  if (arguments.has_option("--cluster")) divide_cluster(get_cluster_file(arguments), spec, runs, options);
  choose_feed_sources(runs, options.directory, options.divided_cluster.has_value());
  for (const std::string& name : arguments.values.at("--strategy"))
    options.run_arguments.insert(options.run_arguments.end(), {"--strategy", name});
  const FileDescriptor lock = claim_sweep_directory(options.directory, spec);
  const std::vector<RunReport> reports = run_sweep(runs, options);
  if (reports.front().end == RunEnd::kRefused && std::ranges::count(reports, RunEnd::kEnded, &RunReport::end) == 0)
    throw InputError("every run was refused, the first because {}", reports.front().message);
  const SweepOutcome outcome = write_sweep_results(options.directory, spec, runs, reports);
  fmt::print("{}Report: {}\n", outcome.table, (Path(arguments.get_text("--output")) / "report.html").string());
  return get_exit_status(outcome.result);
}

const CommandRegistration kSweep({
    .name = "sweep",
    .description = "Run a spec on several tapes with several seeds, and report each strategy's failure rate. Resumes",
    .example = "lomond sweep night.toml --tapes tapes/*.itch.gz --seeds 4 --output sweeps/january",
    .options = {{"SPEC", OptionKind::kRequired, "FILE", "The run spec"},
                {"--tapes", OptionKind::kList, "FILE", "The days, in place of the spec's tape"},
                {"--seeds", OptionKind::kOptional, "COUNT", "Run each day with this many seeds, from the spec's on"},
                {"--output", OptionKind::kRequired, "DIR", "Receives the runs, sweep.json and report.html"},
                {"--strategy", OptionKind::kRepeated, "NAME",
                 "Run only this strategy, expansion or glob; may be repeated"},
                {"--cluster", OptionKind::kOptional, "FILE", "Use these machines instead of a local cluster"},
                {"--jobs", OptionKind::kOptional, "N", "Runs at a time. By default, more while cores are idle"}},
    .run = run_sweep_command,
});

}  // namespace
}  // namespace lomond
