// `lomond status` and `lomond runs`.
#include "cli/command.h"
#include "cluster/control/open_run.h"
#include "cluster/control/run_status.h"
#include "parity/report/run_outcome.h"

namespace lomond {
namespace {

ExitStatus print_status(const Arguments& arguments) {
  const RunStatus status = read_run_status(RunArchive(arguments.get_text("DIR")).get_directory());
  fmt::print("{}", arguments.has_option("--json") ? format_status_json(status) : format_status_text(status));
  return ExitStatus::kSuccess;
}

std::uint64_t measure_directory(const Path& directory) {
  std::uint64_t size = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    std::error_code error;  // A running run deletes files.
    if (const auto file_size = entry.file_size(error); !error) size += file_size;
  }
  return size;
}

std::string_view read_result_name(const Path& directory) {
  if (!std::filesystem::exists(directory / kSummaryFile)) return "-";
  try {
    return get_result_name(read_stored_outcome(directory).result);
  } catch (const InputError&) {
    return "unreadable";
  }
}

ExitStatus list_runs(const Arguments& arguments) {
  const Path parent = arguments.get_text("DIR");
  const auto max_age_days = arguments.get_integer("--delete-older-than", 0, 100'000);
  if (!std::filesystem::is_directory(parent)) throw InputError("{} is not a directory", parent.string());
  std::multimap<std::filesystem::file_time_type, Path> runs;
  for (const auto& entry : std::filesystem::directory_iterator(parent)) {
    const Path record = entry.path() / kRunRecordFile;
    if (!entry.is_symlink() && std::filesystem::is_regular_file(record))
      runs.emplace(std::filesystem::last_write_time(record), entry.path());
  }
  fmt::print("{:<32}{:>10}{:>12}  {:<13}{}\n", "RUN", "AGE (DAYS)", "LOCAL MB", "STATE", "RESULT");
  for (const auto& [start_time, directory] : runs) {
    const std::chrono::duration<double, std::chrono::days::period> age = std::chrono::file_clock::now() - start_time;
    const std::uint64_t size = measure_directory(directory);
    const bool is_deleted = max_age_days && age.count() >= static_cast<double>(*max_age_days) && delete_run(directory);
    fmt::print("{:<32}{:>10.1f}{:>12}  {:<13}{}\n", directory.filename().string(), age.count(), size / 1'000'000,
               is_deleted ? "deleted" : read_run_status(directory).state, read_result_name(directory));
  }
  return ExitStatus::kSuccess;
}

const CommandRegistration kStatus({
    .name = "status",
    .description = "Show a run's progress, rates, slowest strategy and nodes",
    .example = "lomond status runs/monday --json",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The run's output directory"},
                {"--json", OptionKind::kFlag, "", "Print JSON"}},
    .run = print_status,
});

const CommandRegistration kRuns({
    .name = "runs",
    .description = "List the runs in a directory, and delete old ones",
    .example = "lomond runs runs --delete-older-than 14",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The parent of the runs' output directories"},
                {"--delete-older-than", OptionKind::kOptional, "DAYS",
                 "Delete such runs, on all their machines, unless they are running"}},
    .run = list_runs,
});

}  // namespace
}  // namespace lomond
