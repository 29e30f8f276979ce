// The parts of a GLIMPSE snapshot that books and their checkpoints omit. journal/decisions/outside-clients.md has the
// reasons.
#pragma once

#include <map>

#include "feed/storage/manifest.h"
#include "journal/store.h"
#include "protocol/itch.h"

namespace lomond {

// Follows one partition through the journal.
class SnapshotDetails {
 public:
  // Returns `snapshot`, the partition's snapshot chunk at `time`, with each instrument's last Reg SHO, retail interest
  // and operational halt messages, and with attributed orders as F messages. Reads the journal from the previous call's
  // time, or from its start if `time` is earlier.
  Bytes complete_snapshot(JournalStore& store, PartitionId partition, Timestamp time, ByteSpan snapshot);

 private:
  void read_journal(JournalStore& store, PartitionId partition, Timestamp time);
  void apply_message(itch::MessageView message);

  SliceIndex slice_ = 0;
  TapeKey next_key_ = 0;
  std::map<std::tuple<Locate, char, char>, Bytes> statuses_;              // By locate, type and market code.
  std::map<std::pair<Locate, std::uint64_t>, std::string> attributions_;  // MPIDs by locate and order reference.
};

}  // namespace lomond
