// Commits the records of a gateway's outside sessions in groups, on a thread of its own.
#pragma once

#include <condition_variable>

#include "io/event_loop.h"
#include "journal/store.h"

namespace lomond {

// It must live as long as the process.
class ClientJournal {
 public:
  struct Commit {
    RecordSink* sink = nullptr;
    Bytes record;
    bool is_last = false;           // Seals the stream.
    EventLoop::Callback on_commit;  // Runs on the loop, in the order of submission.
  };

  explicit ClientJournal(EventLoop& loop);

  // From the first call on, the sinks and their store belong to the journal's thread.
  void submit_commit(Commit commit);

 private:
  std::vector<Commit> wait_for_commits();
  void commit_group(std::vector<Commit> group);

  EventLoop& loop_;
  std::mutex mutex_;
  std::condition_variable submitted_;
  std::vector<Commit> queue_;
};

}  // namespace lomond
