// `lomond runs`.
#include "base/diagnostic.h"
#include "cli/command.h"
#include "parity/report/run_outcome.h"
#include "run_store/detached_run.h"
#include "run_store/run_deletion.h"

namespace lomond {
namespace {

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

double read_age_in_days(const Path& path) {
  using Days = std::chrono::duration<double, std::chrono::days::period>;
  return Days(std::chrono::file_clock::now() - std::filesystem::last_write_time(path)).count();
}

// The oldest come first.
std::vector<Path> find_run_directories(const Path& parent) {
  std::multimap<std::filesystem::file_time_type, Path> runs;
  for (const auto& entry : std::filesystem::directory_iterator(parent)) {
    std::error_code error;
    const auto start_time = std::filesystem::last_write_time(entry.path() / kRunRecordFile, error);
    if (!error && !entry.is_symlink()) runs.emplace(start_time, entry.path());
  }
  std::vector<Path> directories;
  for (const auto& [start_time, directory] : runs) directories.push_back(directory);
  return directories;
}

// Either of two files names a run on a cluster, so one damaged file does not hide it.
std::optional<std::uint64_t> find_run_id(const Path& directory) {
  try {
    return RunArchive(directory).get_record().run_id;
  } catch (const std::exception&) {
    try {
      return read_remote_run(directory / kRemoteRunFile).run_id;
    } catch (const std::exception&) {
      return std::nullopt;
    }
  }
}

// One run that cannot be read or deleted does not keep the others from being deleted.
class RunLister {
 public:
  RunLister(Path parent, std::optional<std::uint64_t> max_age_days, bool deletes_orphans)
      : parent_(std::move(parent)), max_age_days_(max_age_days), deletes_orphans_(deletes_orphans) {}

  ExitStatus process_runs() {
    fmt::print("{:<32}{:>10}{:>12}  {:<13}{}\n", "RUN", "AGE (DAYS)", "LOCAL MB", "STATE", "RESULT");
    for (const Path& directory : find_run_directories(parent_))
      report_errors(directory, [&] { process_run(directory); });
    if (max_age_days_) delete_orphaned_files();
    return status_;
  }

 private:
  bool has_expired(const Path& path) const {
    return max_age_days_ && read_age_in_days(path) >= static_cast<double>(*max_age_days_);
  }

  void report_errors(const Path& path, const std::function<void()>& action) {
    try {
      action();
    } catch (const std::exception& error) {
      print_diagnostic("lomond: {}: {}\n", path.string(), error.what());
      status_ = ExitStatus::kIncomplete;
    }
  }

  void process_run(const Path& directory) {
    const double age = read_age_in_days(directory / kRunRecordFile);
    const std::uint64_t size = measure_directory(directory);
    std::string state = "unreadable";
    report_errors(directory, [&] {
      state = has_expired(directory / kRunRecordFile) && delete_run_directory(directory, deleter_)
                  ? "deleted"
                  : fetch_run_status(RunArchive(directory)).state;
    });
    if (state != "deleted") {
      kept_run_ids_.insert(find_run_id(directory));
    } else if (std::filesystem::exists(directory)) {
      print_diagnostic("warning: {} remains, because it has files that its run did not write\n", directory.string());
    }
    fmt::print("{:<32}{:>10.1f}{:>12}  {:<13}{}\n", directory.filename().string(), age, size / 1'000'000, state,
               read_result_name(directory));
  }

  void delete_orphaned_files() {
    std::map<std::string, std::string> all_failures;
    for (const Path& entry : list_orphaned_entries(parent_)) {
      report_errors(entry, [&] {
        const RemoteRun run = read_remote_run(entry);
        // A copy of the output directory still needs the replicas.
        if (kept_run_ids_.contains(run.run_id)) return;
        if (!run.launch_directory.empty() && find_run_id(run.launch_directory) == run.run_id) return;
        if (!is_deletion_request(entry) && !has_expired(entry)) return;
        if (!is_deletion_request(entry) && !deletes_orphans_) {
          return print_diagnostic(
              "warning: the replicas of run-{:016x} are kept, because its output directory may exist elsewhere; if it "
              "does, delete {}, and otherwise add --delete-orphaned-replicas\n",
              run.run_id, entry.string());
        }
        if (!std::filesystem::exists(run.cluster_file)) {
          return print_diagnostic("warning: {} is missing; delete {} if that cluster is retired\n", run.cluster_file,
                                  entry.string());
        }
        auto failures = deleter_.delete_files(run, !deletes_orphans_);
        if (failures.empty()) finish_deletion(entry, run);
        all_failures.merge(failures);
      });
    }
    for (const auto& [name, reason] : all_failures)
      print_diagnostic("warning: machine {} keeps files of deleted runs until the next such command: {}\n", name,
                       reason);
  }

  // The entry stays for any machine with a replica that the cluster file no longer names.
  void finish_deletion(const Path& entry, const RemoteRun& run) const {
    const std::vector<std::string> names = record_remaining_machines(
        parent_, run, read_replica_machines(parent_, run.run_id).value_or(std::vector<std::string>()));
    if (names.empty()) remove_entry(entry);
    for (const std::string& name : names) {
      print_diagnostic("warning: machine {} keeps a replica until {} names it again; delete {} if it is retired\n",
                       name, run.cluster_file, entry.string());
    }
  }

  Path parent_;
  std::optional<std::uint64_t> max_age_days_;
  bool deletes_orphans_;
  RemoteRunDeleter deleter_;
  std::set<std::optional<std::uint64_t>> kept_run_ids_;
  ExitStatus status_ = ExitStatus::kSuccess;
};

ExitStatus list_runs(const Arguments& arguments) {
  const Path parent = arguments.get_text("DIR");
  const auto max_age_days = arguments.get_integer("--delete-older-than", 0, 100'000);
  if (!std::filesystem::is_directory(parent)) throw InputError("{} is not a directory", parent.string());
  const bool deletes_orphans = arguments.has_option("--delete-orphaned-replicas");
  if (deletes_orphans && !max_age_days) throw InputError("--delete-orphaned-replicas requires --delete-older-than");
  return RunLister(parent, max_age_days, deletes_orphans).process_runs();
}

const CommandRegistration kRuns({
    .name = "runs",
    .description = "List the runs in a directory, and delete old ones",
    .example = "lomond runs runs --delete-older-than 14",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The parent of the runs' output directories"},
                {"--delete-older-than", OptionKind::kOptional, "DAYS",
                 "Delete such runs, on all their machines, unless they are running"},
                {"--delete-orphaned-replicas", OptionKind::kFlag, "",
                 "Also delete the replicas of such runs whose directories are gone; a moved run loses its journal"}},
    .run = list_runs,
});

}  // namespace
}  // namespace lomond
