// One journal replica, on real sockets and a real disk.
#pragma once

#include "io/network/channel.h"

namespace lomond {

struct ReplicaConfig {
  Path directory;         // Created if it does not exist.
  int replica_index = 0;  // 0, 1 or 2.
  std::size_t group_index = 0;
  std::array<EndpointResolver, 3> replicas;  // The whole group, by replica index.
  SecretKey key{};
  // Changes stay in process memory until they are sent to the device, so SIGKILL resembles a power loss.
  // This switch keeps them there during an injected flush delay too; otherwise that delay follows the write. It
  // matters only to fault tests (journal/decisions/journal-storage.md).
  bool drop_unflushed_writes = false;
  // Optional. Called on any thread, before damaged files are repaired or lost ones are created.
  std::function<void(bool is_in_log)> on_damage;
  // Optional. Whether the peer is on this replica's machine, so that the two are no quorum.
  std::function<bool(int peer_index)> is_colocated;
  // See journal::FileLoss.
  bool has_lost_files = false;
  bool has_damaged_log = false;
  bool has_run_records = false;
  std::uint64_t rebuild_number = 0;
};

// A full disk or a failed flush is never acknowledged. EventLoop::run_once then throws an exception that names the
// file, after which the server can only be destroyed. The same happens when it reads a damaged segment, which a restart
// repairs, when another process has replaced this replica, and when a peer has lost files too.
class ReplicaServer {
 public:
  ReplicaServer(EventLoop& loop, FileDescriptor listening_socket, ReplicaConfig config);
  ~ReplicaServer();

  // False until the replica has recovered records and epochs from its peers.
  bool is_serving() const;
  // False while this replica or a connected peer lacks records that the other has. Waiting for it before shut_down
  // leaves three complete copies.
  bool is_synchronized() const;
  // Lets the peers compare their logs with this one's at once, instead of after the period of its reports.
  void report_progress();
  // The latest of each replica that this one knows. Requires is_serving.
  std::array<std::uint64_t, 3> get_incarnations() const;
  // Moves every record to the segments and deletes the write-ahead log. Later requests are ignored.
  void shut_down();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace lomond
