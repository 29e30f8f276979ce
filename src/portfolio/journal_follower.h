// Reads a run's journal from its replicas while they run, and then continues each stream in the stored run.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <stop_token>

#include "journal/journal_address.h"
#include "spec/run_archive.h"

namespace lomond {

// By stream: the last rebuild of a journal group after which its session may have been computed again.
using RebuildVersions = std::map<std::string, std::uint32_t>;

// The stream's rebuild version has changed since its source was opened, so its records may have too.
class RebuiltStreamError : public Error {
 public:
  using Error::Error;
};

// Any thread may call any member. It outlives its stores.
class JournalFollower {
 public:
  JournalFollower(const ClusterShape& shape, const SecretKey& key) : shape_(shape), key_(key) {}

  // `replicas` are in the order of the groups. Call it before open_store, and whenever a replica has moved.
  void set_replicas(std::vector<Endpoint> replicas, const RebuildVersions& versions);
  // Each source waits for further records until the seal, whatever its ReadMode, or throws RebuiltStreamError.
  std::unique_ptr<JournalStore> open_store();
  // Call it once. Without finished_run, every read throws Error from now on.
  void leave_replicas(std::optional<RunArchive> finished_run);

  std::uint32_t get_rebuild_version(const std::string& stream) const;
  // Returns how many calls of set_replicas have raised a version.
  std::size_t get_rebuild_count() const;
  // Returns true once that exceeds known_count, or else false after leave_replicas.
  bool wait_for_rebuild(std::size_t known_count);

 private:
  class Store;
  class Source;

  // A rebuild and leave_replicas each stop the token, which ends the waits in the store.
  struct Connection {
    std::shared_ptr<JournalStore> store;
    std::stop_token stop_token;
    ReadMode mode = ReadMode::kFollowInBatches;

    bool is_current() const { return store && !stop_token.stop_requested(); }
  };

  Connection open_connection();

  const ClusterShape& shape_;
  const SecretKey key_;
  mutable std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable changed_;
  std::vector<Endpoint> replicas_;
  RebuildVersions versions_;
  std::size_t rebuild_count_ = 0;
  std::stop_source stop_source_;
  bool has_left_replicas_ = false;
  std::optional<RunArchive> finished_run_;  // Constant once has_left_replicas_ is true.
};

}  // namespace lomond
