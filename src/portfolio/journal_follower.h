// Reads a run's journal from its replicas while they run, and then continues each stream in the stored run.
#pragma once

#include <mutex>
#include <stop_token>

#include "journal/journal_address.h"
#include "spec/run_archive.h"

namespace lomond {

// Any thread may call any member. It outlives its stores.
class JournalFollower {
 public:
  JournalFollower(const ClusterShape& shape, const SecretKey& key) : shape_(shape), key_(key) {}

  // In the order of the groups. Call it before open_store, and whenever a replica has moved.
  void set_replicas(std::vector<Endpoint> replicas);
  // Each source waits for further records until the seal, whatever its ReadMode.
  std::unique_ptr<JournalStore> open_store();
  // Call it once. Without finished_run, every read throws Error from now on.
  void leave_replicas(std::optional<RunArchive> finished_run);

 private:
  class Store;
  class Source;

  const ClusterShape& shape_;
  const SecretKey key_;
  std::mutex replica_mutex_;
  std::vector<Endpoint> replicas_;
  std::optional<RunArchive> finished_run_;  // Constant once a stop is requested.
  std::stop_source stop_source_;
};

}  // namespace lomond
