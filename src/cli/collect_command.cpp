// `lomond collect`.
#include "cli/command.h"
#include "cluster/open_run.h"
#include "cluster/remote_journal.h"
#include "cluster/run_status.h"
#include "journal/directory_store.h"
#include "parity/run_reader.h"
#include "runtime/session_reader.h"
#include "spec/run_lock.h"

namespace lomond {
namespace {

// The copy replaces the replicas for every reader, so it must not be that of a replica which fell behind.
void check_collected_journal(RunArchive archive, const Path& journal_directory,
                             const std::set<std::string>& sealed_streams) {
  constexpr std::string_view kRemedy = "start `lomond node` on the run's other journal machines and repeat the command";
  archive.set_store_opener([&] { return open_journal_directory(journal_directory); });
  const RunReader run(archive);
  for (const std::string& path : run.get_contents().paths) {
    for (const std::string& name : run.get_contents().strategy_names) {
      const std::string stream = get_session_stream(path, name);
      if (!sealed_streams.contains(stream)) throw Error("no reachable replica has all of {}; {}", stream, kRemedy);
    }
  }
  if (!run.is_feed_sealed({.is_all = true})) throw Error("no reachable replica has all of the feed; {}", kRemedy);
}

void collect_journal(const RunArchive& archive) {
  const Path partial_directory = archive.get_directory() / "journal.partial";
  std::filesystem::remove_all(partial_directory);
  try {
    check_collected_journal(archive, partial_directory, RemoteJournal(archive).copy_streams(partial_directory));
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
  if (archive.is_journal_remote()) {
    collect_journal(archive);
    fmt::print("Copied the journal into {}, which now opens without the cluster.\n", directory);
  } else {
    fmt::print("Nothing was copied: {} already holds its journal.\n", directory);
  }
  if (arguments.has_option("--delete-replicas") && !archive.get_record().cluster_file.empty()) {
    delete_remote_data(archive.get_record());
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
