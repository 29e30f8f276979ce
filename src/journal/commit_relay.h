// Lets many processes on one machine share journal connections, so that a replica handles one message per flush
// instead of one per commit. It also paces them by the slowest. See journal/commit-relay.md.
#pragma once

#include "io/scheduling.h"
#include "journal/journal_address.h"

namespace lomond {

class CommitRelay {
 public:
  // As a position, it exempts a writer from pacing.
  static constexpr double kUnpaced = std::numeric_limits<double>::infinity();

  struct WriterPolicy {
    // Otherwise its records wait a few milliseconds to share a flush with others.
    bool is_dependent = true;
    // Returns how far the writer has come, on the relay's thread. A writer without it is not paced.
    std::function<double()> read_position;
  };

  // A writer that is more than max_lead ahead of the slowest waits for its reply. That spreads the others' work evenly
  // over the slowest writer's steps, which would otherwise queue behind bursts of it.
  CommitRelay(JournalAddress address, double max_lead);
  ~CommitRelay();

  // Returns the mailbox through which one process writes `stream`, and disconnects the stream's previous process. Any
  // thread may call it.
  FileDescriptor connect_stream(const std::string& stream, WriterPolicy policy);
  int get_wakeup_descriptor() const;
  // Makes the relay poll while it has traffic, and wake the writers on lane_cores through a polling thread on each.
  // Only the relay's thread may call it, which must have a core to itself.
  void enable_polling(const CoreList& lane_cores);
  // For replicas on other machines, where a packet costs more than a step. The writers of one journal group then commit
  // together: a record waits for the commits of slower writers, and briefly for the writers that have just resumed.
  // Only the relay's thread may call it.
  void enable_batching();
  // For one journal group on this machine. Records then start no flush by themselves. The relay requests one when its
  // urgent writers have all returned, so that none of them waits for a flush that it has just missed. Only the relay's
  // thread may call it.
  void enable_flush_requests();
  // Relays what is pending, after waiting for it.
  void run_once();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace lomond
