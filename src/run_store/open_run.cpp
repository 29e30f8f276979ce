#include "run_store/open_run.h"

#include "run_store/remote_journal.h"

namespace lomond {

RunArchive open_run(const Path& directory) {
  RunArchive archive(directory);
  if (archive.is_journal_remote()) {
    archive.set_store_opener([journal = std::make_shared<RemoteJournal>(archive)] { return journal->open_store(); });
  }
  return archive;
}

}  // namespace lomond
