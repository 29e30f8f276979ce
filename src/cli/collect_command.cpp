// `lomond collect`.
#include "cli/command.h"
#include "cluster/control/remote_journal.h"
#include "cluster/control/run_deletion.h"
#include "cluster/control/run_status.h"
#include "journal/directory/directory_store.h"
#include "parity/source/run_reader.h"
#include "runtime/stream/session_reader.h"
#include "spec/run_lock.h"

namespace lomond {
namespace {

// The copy replaces the replicas for every reader, so it must not be damaged or that of a replica which fell behind.
std::optional<std::string> find_journal_defect(RunArchive archive, const Path& journal_directory) {
  const JournalIdentity identity = archive.get_record().get_journal_identity();
  if (const auto errors = verify_journal(journal_directory, identity).errors; !errors.empty()) return errors.front();
  archive.set_store_opener([&] { return open_journal_directory(journal_directory, identity); });
  const RunReader run(archive);
  const auto store = run.lease_store();
  for (const std::string& path : run.get_contents().paths) {
    for (const std::string& name : run.get_contents().strategy_names) {
      const std::string stream = get_session_stream(path, name);
      const auto source = store->open_source(stream, 0, ReadMode::kCommitted);
      while (source->read_record()) {
      }
      if (!source->is_sealed()) return fmt::format("stream {} is not sealed", stream);
    }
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

ExitStatus collect_run(const Arguments& arguments) {
  const std::string& directory = arguments.get_text("DIR");
  const RunArchive archive(directory);
  const FileDescriptor lock = lock_run_directory(directory);
  if (!lock.is_open()) throw InputError("another process is writing to {}", directory);
  if (read_run_status(directory).state != "finished") {
    throw InputError("the run in {} has not finished; repeat its command to resume it", directory);
  }
  const bool deletes_replicas = arguments.has_option("--delete-replicas") && !archive.get_record().cluster_file.empty();
  if (archive.is_journal_remote()) {
    collect_journal(archive);
    fmt::print("Copied the journal into {}, which now opens without the cluster.\n", directory);
  } else {
    const Path journal_directory = archive.get_journal_directory();
    if (const auto defect = deletes_replicas ? find_journal_defect(archive, journal_directory) : std::nullopt) {
      throw Error(
          "the replicas were kept, because the collected journal is damaged: {}; move {} elsewhere and repeat the "
          "command",
          *defect, journal_directory.string());
    }
    fmt::print("Nothing was copied: {} already holds its journal.\n", directory);
  }
  if (deletes_replicas) {
    const auto failures = RemoteRunDeleter().delete_files(RemoteRun::from_record(archive.get_record()));
    if (!failures.empty())
      throw Error("cannot delete the run's journal on machine {}: {}", failures.begin()->first,
                  failures.begin()->second);
    fmt::print("Deleted the run's files on the machines.\n");
  }
  return ExitStatus::kSuccess;
}

const CommandRegistration kCollect({
    .name = "collect",
    .description = "Copy a finished run's journal from its cluster into its output directory",
    .example = "lomond collect runs/monday",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The run's output directory"},
                {"--delete-replicas", OptionKind::kFlag, "",
                 "Then delete the run's replicas and logs on the machines"}},
    .run = collect_run,
});

}  // namespace
}  // namespace lomond
