// Asks the journal whether streams are sealed. A worker's word is no proof: its strategy can overwrite any of its
// memory.
#pragma once

#include <thread>

#include "cluster/supervisor/node_table.h"
#include "io/event_loop.h"
#include "journal/store.h"

namespace lomond {

class SealChecker {
 public:
  // The result holds for the journal after the rebuilds up to rebuild_version.
  using ResultHandler = std::function<void(bool is_sealed, AssignmentNumber rebuild_version)>;

  // Reads block, so they run on another thread. `directory` outlives it.
  SealChecker(EventLoop& loop, const ClusterDirectory& directory);
  ~SealChecker();

  // on_result runs on the caller's loop.
  void check_stream(std::string stream, ResultHandler on_result);

 private:
  EventLoop& caller_loop_;
  const ClusterDirectory& directory_;
  AssignmentNumber rebuild_version_ = directory_.get_rebuild_version();  // When store_ was opened.
  std::unique_ptr<JournalStore> store_ = directory_.open_journal();
  EventLoop loop_;
  bool is_stopped_ = false;  // Only for thread_.
  std::jthread thread_;
};

}  // namespace lomond
