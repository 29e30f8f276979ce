// Serves GLIMPSE snapshots over SoupBinTCP.
#pragma once

#include <list>

#include "feed/feed_config.h"
#include "io/login_throttle.h"

namespace lomond {

// A debug packet with this prefix and a decimal timestamp, sent before the login, selects the snapshot's time.
inline constexpr std::string_view kSnapshotTimePrefix = "time=";

struct GlimpseSnapshot {
  Bytes chunk;
  FeedSequence next_sequence = 0;  // The first MoldUDP64 message that the snapshot excludes.
};

using CredentialCheck = std::function<bool(const std::string& username, const std::string& password)>;

class GlimpseServer {
 public:
  // Without a time it uses the published position. Returns nullopt if the request must wait, and throws Error if it
  // cannot be served.
  using SnapshotProvider = std::function<std::optional<GlimpseSnapshot>(PartitionId, std::optional<Timestamp>)>;

  GlimpseServer(EventLoop& loop, FileDescriptor listening_socket, std::string run_tag, PartitionSet partitions,
                CredentialCheck check_credentials, SnapshotProvider take_snapshot);
  ~GlimpseServer();

  bool has_login_from(std::uint32_t address) const;

 private:
  class Session;

  EventLoop& loop_;
  std::string run_tag_;
  PartitionSet partitions_;
  CredentialCheck check_credentials_;
  SnapshotProvider take_snapshot_;
  LoginThrottle login_throttle_;
  std::list<std::unique_ptr<Session>> sessions_;
  Listener listener_;
};

}  // namespace lomond
