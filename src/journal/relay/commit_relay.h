// Lets the processes of one machine share their rounds to the journal, and follow each other's streams without a
// replica. It has no durable state: if its process ends, another one takes the name and the writers reconnect. See
// journal/decisions/rounds.md.
#pragma once

#include "io/scheduler/task_table.h"
#include "journal/journal_address.h"

namespace lomond {

struct RelayConfig {
  JournalAddress journal;
  int standby_index = 0;            // See ClientOptions.
  std::size_t tail_size = 1 << 20;  // Per followed stream.
  // If a later assignment has fenced a writer with this host_id, the relay reports it for its own process.
  std::uint32_t host_id = 0;
  std::function<double()> read_ahead_progress = [] { return 0; };  // See RelayEnvironment.
};

// Blocks until no other process has the relay with this name, and returns its listener. A caller with a longer `delay`
// leaves the name to the others.
FileDescriptor acquire_relay_name(const std::string& name, Duration delay = 0);

class CommitRelay {
 public:
  CommitRelay(FileDescriptor listener, TaskTable& tasks, RelayConfig config);
  ~CommitRelay();

  // Relays what is pending, after waiting for it for at most `timeout`.
  void run_once(Duration timeout = kNever);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace lomond
