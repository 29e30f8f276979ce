// `lomond collect`.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>

#include "base/codec.h"
#include "base/diagnostic.h"
#include "cli/command.h"
#include "cluster/controller/recomputation.h"
#include "io/directory_guard.h"
#include "journal/directory/collected_copy.h"
#include "journal/directory/directory_store.h"
#include "journal/storage/file_disk.h"
#include "parity/source/session_scan.h"
#include "parity/stored_run/run_reader.h"
#include "run_store/remote_journal.h"
#include "run_store/run_deletion.h"
#include "run_store/strategy_outputs.h"
#include "runtime/stream/session_reader.h"
#include "spec/run_lock.h"
#include "telemetry/run_status.h"

namespace lomond {
namespace {

// Some runs with session format 3, and all earlier ones, have no check streams.
constexpr std::uint32_t kFirstSessionVersionWithChecks = 4;

// Returns the streams of the strategy's checks, which end after its sessions.
std::vector<std::string> list_check_streams(JournalStore& store, const StrategySpec& strategy) {
  const std::string& name = strategy.sim.strategy.name;
  const auto source = store.open_source(get_session_stream("live", name), 0, ReadMode::kCommitted);
  const auto header = source->read_record();
  if (strategy.sim == strategy.live || !header ||
      Decoder(*header).read<std::uint32_t>() < kFirstSessionVersionWithChecks)
    return {};
  std::vector<std::string> streams;
  streams.reserve(kCheckPathNames.size());
  for (const char* path : kCheckPathNames) streams.push_back(get_session_stream(path, name));
  return streams;
}

// The copy replaces the replicas for every reader, so it must not be damaged or that of a replica which fell behind.
std::optional<std::string> find_journal_defect(RunArchive archive, const Path& journal_directory) {
  const JournalIdentity identity = archive.get_record().get_journal_identity();
  if (const auto errors = verify_journal(journal_directory, identity).errors; !errors.empty()) return errors.front();
  archive.set_store_opener([&] { return open_journal_directory(journal_directory, identity); });
  const RunReader run(archive);
  const auto store = run.lease_store();
  std::vector<std::string> streams;
  for (const std::string& path : run.get_contents().paths) {
    for (const std::string& name : run.get_contents().strategy_names) streams.push_back(get_session_stream(path, name));
  }
  if (archive.get_record().kind == RunKind::kParity) {
    for (const StrategySpec& strategy : archive.get_spec().strategies)
      std::ranges::move(list_check_streams(*store, strategy), std::back_inserter(streams));
  }
  for (const std::string& stream : streams) {
    const auto source = store->open_source(stream, 0, ReadMode::kCommitted);
    while (source->read_record()) {
    }
    if (!source->is_sealed()) return fmt::format("stream {} is not sealed", stream);
  }
  if (!run.is_feed_sealed({.is_all = true})) return "the feed is not sealed";
  return std::nullopt;
}

void collect_journal(const RunArchive& archive) {
  const Path partial_directory = archive.get_directory() / "journal.partial";
  std::filesystem::remove_all(partial_directory);
  try {
    claim_local_journal(partial_directory, archive.get_record().get_journal_identity());
    RemoteJournal(archive).copy_streams(partial_directory);
    write_collected_manifest(partial_directory);
    if (const auto defect = find_journal_defect(archive, partial_directory)) {
      throw Error(
          "no reachable replica is complete: {}; start `lomond node` on the run's other journal machines and repeat "
          "the command",
          *defect);
    }
    std::filesystem::rename(partial_directory, archive.get_journal_directory());
  } catch (...) {
    std::filesystem::remove_all(partial_directory);
    throw;
  }
  flush_directory(archive.get_directory());
}

// The directory may have been copied or moved here a moment ago, by a program that flushes nothing.
void flush_run_files(const RunArchive& archive) {
  // The journal's directory may be a symbolic link.
  for (const Path& directory :
       {archive.get_directory(), archive.get_journal_directory() / journal::kLocalDirectoryName}) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.is_symlink() || (!entry.is_regular_file() && !entry.is_directory())) continue;
      const std::string operation = "cannot flush " + entry.path().string();
      check_system_call(fsync(open_file(entry.path(), O_RDONLY).get()), operation);
    }
    flush_directory(directory);
    journal::flush_ancestors(directory);
  }
}

// A copy without a manifest does not show whether it is truncated, but the replicas do.
std::optional<std::string> find_uncopied_stream(const RunArchive& archive) {
  const RemoteJournal remote_journal(archive);
  const auto replicas = remote_journal.open_store();
  const auto copy =
      open_journal_directory(archive.get_journal_directory(), archive.get_record().get_journal_identity());
  for (const std::string& stream : replicas->list_streams("checkpoint/")) {
    const auto copied = copy->open_source(stream, 0, ReadMode::kCommitted);
    if (copied->is_sealed()) continue;
    std::uint64_t record_count = 0;
    while (copied->read_record()) ++record_count;
    const auto remainder = replicas->open_source(stream, record_count, ReadMode::kCommitted);
    if (remainder->read_record() || remainder->is_sealed())
      return fmt::format("stream {} is truncated at record {}", stream, record_count);
  }
  return std::nullopt;
}

// Throws Error unless the copy is complete and on its device.
void check_earlier_copy(const RunArchive& archive) {
  const Path journal_directory = archive.get_journal_directory();
  flush_run_files(archive);
  std::optional<std::string> defect = find_journal_defect(archive, journal_directory);
  if (!defect && !has_collected_manifest(journal_directory)) {
    defect = find_uncopied_stream(archive);
    if (!defect) write_collected_manifest(journal_directory);
  }
  if (!defect) return;
  throw Error(
      "the replicas were kept, because the collected journal is damaged: {}; move {} elsewhere and repeat the command",
      *defect, journal_directory.string());
}

// Returns the reason of each machine that may have further files, by name.
std::map<std::string, std::string> collect_strategy_outputs(const RunArchive& archive) {
  const auto is_bundled = [](const StrategySpec& strategy) {
    return strategy.sim.strategy.kind == StrategyKind::kBundled;
  };
  const RunRecord& record = archive.get_record();
  if (record.rules.files == 1 || !std::filesystem::exists(record.cluster_file) ||
      std::ranges::all_of(archive.get_spec().strategies, is_bundled))
    return {};
  return fetch_strategy_outputs(RemoteRun::from_record(record), archive.get_directory());
}

// The collected journal has only the halt of such a session, and `export` reads the rest from the machines.
void check_no_commits_on_abandoned_disks(const Path& directory) {
  const RunArchive archive(directory);
  if (is_recomputable(archive.get_record())) return;
  const RunReader run(archive);
  for (const std::string& name : run.get_contents().strategy_names) {
    if (!scan_session_stream(run, "live", name).may_lack_commits()) continue;
    throw Error(
        "nothing was deleted, because machines that were lost may have the only copies of the last commits of '{}'; "
        "export that session while they run, and delete the run with `lomond runs --delete-older-than`",
        name);
  }
}

void delete_replicas(const RunArchive& archive) {
  const RemoteRun run = RemoteRun::from_record(archive.get_record());
  const auto failures = RemoteRunDeleter().delete_files(run);
  if (!failures.empty())
    throw Error("cannot delete the run's journal on machine {}: {}", failures.begin()->first, failures.begin()->second);
  const Path parent_directory = std::filesystem::canonical(archive.get_directory()).parent_path();
  const std::vector<std::string> names =
      record_remaining_machines(parent_directory, run,
                                read_replica_machines(parent_directory, run.run_id)
                                    .value_or(read_replica_machine_names(archive.get_directory())));
  for (const std::string& name : names)
    print_diagnostic("warning: machine {} keeps a replica, because {} does not name it\n", name, run.cluster_file);
  if (names.empty()) fmt::print("Deleted the run's files on the machines.\n");
}

ExitStatus collect_run(const Arguments& arguments) {
  const std::string& directory = arguments.get_text("DIR");
  const RunArchive archive(directory);
  const FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) throw InputError("another process is writing to {}", directory);
  guard_directory(Path(directory) / kRunLockFile);
  if (read_run_status(directory).state != "finished") {
    throw InputError("the run in {} has not finished; repeat its command to resume it", directory);
  }
  const bool deletes_replicas = arguments.has_option("--delete-replicas") && !archive.get_record().cluster_file.empty();
  if (archive.is_journal_remote()) {
    collect_journal(archive);
    fmt::print("Copied the journal into {}, which now opens without the cluster.\n", directory);
  } else {
    if (deletes_replicas) check_earlier_copy(archive);
    fmt::print("Nothing was copied: {} already holds its journal.\n", directory);
  }
  for (const auto& [name, reason] : collect_strategy_outputs(archive)) {
    const std::string message = fmt::format("cannot copy the strategies' files from machine {}: {}", name, reason);
    if (deletes_replicas) throw Error("nothing was deleted; {}; start it, or remove it from the cluster file", message);
    print_diagnostic("warning: {}\n", message);
  }
  if (deletes_replicas) {
    check_no_commits_on_abandoned_disks(directory);
    flush_run_files(archive);
    delete_replicas(archive);
  }
  return ExitStatus::kSuccess;
}

const CommandRegistration kCollect({
    .name = "collect",
    .description = "Copy a finished run's journal and its strategies' files from its cluster into its output directory",
    .example = "lomond collect runs/monday",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The run's output directory"},
                {"--delete-replicas", OptionKind::kFlag, "",
                 "Then delete the run's replicas and logs on the machines"}},
    .run = collect_run,
});

}  // namespace
}  // namespace lomond
