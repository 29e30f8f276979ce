// Reads a journal through the DirectoryServers of its replicas. Like open_journal_directory, it yields only provably
// committed records, whether the cluster has finished, was killed or is running.
#pragma once

#include <set>

#include "io/channel.h"
#include "journal/directory_protocol.h"
#include "journal/store.h"

namespace lomond {

// Neither member is set while the server starts.
struct DirectoryServerStatus {
  std::optional<Endpoint> endpoint;
  std::string failure;  // Why readers must not wait for the server.

  bool operator==(const DirectoryServerStatus&) const = default;
};

class RemoteDirectoryStore final : public JournalStore {
 public:
  // Replica n % 3 of group n / 3 has the number n.
  using StatusGetter = std::function<DirectoryServerStatus(std::size_t replica_number)>;

  RemoteDirectoryStore(std::size_t group_count, const SecretKey& key, StatusGetter get_status);

  // Supports ReadMode::kCommitted only. A sealed stream needs one replica, and waits for no other.
  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;
  std::set<std::string> list_streams(const std::string& excluded_prefix);
  StreamClass get_stream_class(const std::string& stream);

 private:
  class Source;

  // Returns true if no further reply is needed. `reply` is not a FailureReply. Throwing Error rejects it.
  using ReplyHandler = std::function<bool(int replica_index, const journal::DirectoryReply& reply)>;

  struct ServerLink {
    std::optional<ChannelClient> channel;
    std::uint64_t sent_request_id = 0;  // 0 after a reconnection.
    std::optional<Bytes> reply;
  };

  struct RequestSchedule {
    int first_replica_index = 0;
    Duration interval = 0;  // Each further replica is asked this much later, or once the earlier ones have answered.
  };

  // Returns nullopt once handle_reply returns true. Otherwise returns the replicas' failures, each after "; ", when
  // every replica has answered or failed.
  std::optional<std::string> query_group(std::size_t group_index, const journal::DirectoryRequest& request,
                                         RequestSchedule schedule, const ReplyHandler& handle_reply);
  // Sends the current request if that is due. The result is valid until the next request.
  std::optional<journal::DirectoryReply> poll_server(std::size_t replica_number,
                                                     const journal::DirectoryRequest& request);

  std::size_t group_count_;
  SecretKey key_;
  StatusGetter get_status_;
  EventLoop loop_;
  std::vector<ServerLink> links_;
  std::uint64_t request_id_ = 0;
  std::size_t source_count_ = 0;
};

}  // namespace lomond
