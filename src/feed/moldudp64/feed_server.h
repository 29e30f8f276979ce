// An engine's side of the live feed: MoldUDP64, re-requests, TCP replay and GLIMPSE.
#pragma once

#include "feed/glimpse/glimpse_server.h"
#include "feed/moldudp64/feed_messages.h"
#include "io/network/channel.h"

namespace lomond {

struct FeedServerSockets {
  FileDescriptor control;    // Listening TCP.
  FileDescriptor rerequest;  // UDP, with the same address and port number.
  FileDescriptor glimpse;    // Listening TCP.
};

struct FeedServerConfig {
  FeedNetwork network;
  std::uint32_t engine_index = 0;
  SecretKey key{};
  std::vector<std::string> usernames;  // Of the outside clients.
  CredentialCheck check_credentials;
  // Returns the snapshot chunk of `partition` after all messages with a timestamp <= `time`. `slice` is the slice to
  // which `time` belongs, and is published and not released. The partition has had a message by then.
  std::function<Bytes(PartitionId partition, SliceIndex slice, Timestamp time)> write_snapshot;
  // Otherwise a snapshot's reply waits until its time is published, which the slowest host can delay.
  bool refuses_future_snapshots = false;
  // Standard MoldUDP64 clients expect one session per port. Hosts read all of an engine's sessions from one.
  bool has_port_per_session = false;
  GlimpseServer::JournalOpener open_journal;  // Set only if the snapshots are for outside clients.
  // Calls send_reply later, on the loop's thread. That is safe after the server's destruction too.
  std::function<void(const FeedReloadRequest&, std::function<void(const FeedReloadReply&)> send_reply)> reload_chunk;
};

// Returns a session's multicast destination if FeedServerConfig::has_port_per_session is set.
inline Endpoint get_session_group(Endpoint engine_group, PartitionId partition) {
  return {engine_group.address, static_cast<std::uint16_t>(engine_group.port + partition)};
}

// Every member and callback runs on the loop's thread; other threads use EventLoop::post_callback.
class FeedServer {
 public:
  // `catalog` holds the slices that precede the first one to be published; see read_catalog.
  FeedServer(EventLoop& loop, FeedServerSockets sockets, FeedServerConfig config, const Catalog& catalog);
  ~FeedServer();

  // Requires consecutive slices. Ignores the partitions of other engines.
  void publish_slice(const SliceManifest& manifest, std::shared_ptr<const ChunkArray> chunks);
  // Forgets the slices below `index`, and refuses later requests for them.
  void release_slices(SliceIndex index);
  // Returns the first slice that is not completely sent, or else the newest one.
  SliceIndex find_sending_slice() const;
  // Whether the end-of-session packets have been sent.
  bool has_sent_end() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace lomond
