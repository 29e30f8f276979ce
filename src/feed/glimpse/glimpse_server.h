// Serves GLIMPSE snapshots over SoupBinTCP.
#pragma once

#include <future>
#include <list>

#include "feed/feed_config.h"
#include "feed/glimpse/snapshot_details.h"
#include "io/network/login_throttle.h"

namespace lomond {

// A debug packet with this prefix and a decimal timestamp, sent before the login, selects the snapshot's time.
inline constexpr std::string_view kSnapshotTimePrefix = "time=";

struct GlimpseSnapshot {
  Bytes chunk;
  FeedSequence next_sequence = 0;  // The first MoldUDP64 message that the snapshot excludes.
  Timestamp time = 0;              // Not sent to the client.
};

using CredentialCheck = std::function<bool(const std::string& username, const std::string& password)>;

class GlimpseServer {
 public:
  // Without a time it uses the published position. Returns nullopt if the request must wait, and throws Error if it
  // cannot be served.
  using SnapshotProvider = std::function<std::optional<GlimpseSnapshot>(PartitionId, std::optional<Timestamp>)>;

  using JournalOpener = std::function<std::unique_ptr<JournalStore>()>;

  // With open_journal, which another thread calls, snapshots include SnapshotDetails.
  GlimpseServer(EventLoop& loop, FileDescriptor listening_socket, std::string run_tag, PartitionSet partitions,
                const std::vector<std::string>& usernames, CredentialCheck check_credentials,
                SnapshotProvider take_snapshot, JournalOpener open_journal);
  ~GlimpseServer();

  bool has_login_from(std::uint32_t address) const;

 private:
  class Session;

  // Returns an invalid future if the request must wait. The future throws Error if the journal cannot be read.
  std::shared_future<GlimpseSnapshot> start_snapshot(PartitionId partition, std::optional<Timestamp> time);

  EventLoop& loop_;
  std::string run_tag_;
  PartitionSet partitions_;
  CredentialCheck check_credentials_;
  SnapshotProvider take_snapshot_;
  JournalOpener open_journal_;
  std::map<PartitionId, SnapshotDetails> details_;
  std::shared_future<GlimpseSnapshot> details_task_;  // The only user of details_.
  LoginThrottle login_throttle_;
  std::list<std::unique_ptr<Session>> sessions_;
  Listener listener_;
};

}  // namespace lomond
