// Reads a journal through the DirectoryServers of its replicas. Like open_journal_directory, it yields only provably
// committed records, whether the cluster has finished, was killed or is running.
#pragma once

#include <map>
#include <set>

#include "io/network/channel.h"
#include "journal/chain_source.h"
#include "journal/directory/directory_protocol.h"
#include "journal/directory/directory_store.h"

namespace lomond {

// Neither member is set while the server starts.
struct DirectoryServerStatus {
  std::optional<Endpoint> endpoint;
  std::string failure;  // Why readers must not wait for the server.
  // False if the server may have an abandoned disk. Its records are valid, but do not show where a stream ends.
  bool is_current = true;

  bool operator==(const DirectoryServerStatus&) const = default;
};

struct DirectoryTimeouts {
  // A server that accepts no connection for this long has failed, until it answers again. So has one whose announced
  // reply does not arrive.
  Duration connection = 10 * kSecond;
  // The limit on any silence of a server, if the other two have answered.
  Duration last_reply = connection;
};

class RemoteDirectoryStore final : public JournalStore {
 public:
  // Replica n % 3 of group n / 3 has the number n.
  using StatusGetter = std::function<DirectoryServerStatus(std::size_t replica_number)>;

  RemoteDirectoryStore(StreamGroups groups, const SecretKey& key, StatusGetter get_status,
                       DirectoryTimeouts timeouts = {});

  // Supports ReadMode::kCommitted only. A sealed stream needs one replica, and waits for no other.
  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;
  std::unique_ptr<journal::ExtentSource> open_extent(const std::string& extent, std::uint64_t first_index);
  std::set<std::string> list_streams(const std::string& excluded_prefix);
  StreamClass get_stream_class(const std::string& stream);
  std::size_t get_group_count() const { return groups_.group_count; }
  // Returns one replica's reply, which is valid until the next request. Throws Error instead of a FailureReply.
  journal::DirectoryReply query_replica(std::size_t replica_number, const journal::DirectoryRequest& request);

 private:
  class Source;

  // Returns true if no further reply is needed. `reply` is not a FailureReply. Throwing Error rejects it.
  using ReplyHandler = std::function<bool(int replica_index, const journal::DirectoryReply& reply)>;

  struct ServerLink {
    std::optional<ChannelClient> channel;
    std::uint64_t sent_request_id = 0;  // 0 after a reconnection.
    std::optional<Bytes> reply;
    Duration silence = 0;  // The time spent waiting for the server since its last reply.
    Timestamp poll_time = 0;
    Timestamp reply_time = 0;
    bool is_reply_announced = false;  // The server has sent a reply that has not arrived.
  };

  struct RequestSchedule {
    int first_replica_index = 0;
    Duration interval = 0;  // Each further replica is asked this much later, or once the earlier ones have answered.
    Duration max_last_reply_timeout = kNever;  // The reply handler may lower it.
  };

  // Returns nullopt once handle_reply returns true. Otherwise returns the replicas' failures, each after "; ", when
  // every replica has answered or failed.
  std::optional<std::string> query_group(std::size_t group_index, const journal::DirectoryRequest& request,
                                         const RequestSchedule& schedule, const ReplyHandler& handle_reply);
  void start_request();
  // Sends the current request if that is due. The result is valid until the next request. Throws Error if the server
  // or the request has failed. last_reply_timeout is set once the other two replicas have answered.
  std::optional<journal::DirectoryReply> poll_server(std::size_t replica_number,
                                                     const journal::DirectoryRequest& request,
                                                     std::optional<Duration> last_reply_timeout = std::nullopt);
  // Sends a request that outlasts the current one. Returns its ID, which stays in prefetched_replies_ until it is
  // erased.
  std::uint64_t start_prefetch(std::size_t replica_number, const journal::DirectoryRequest& request);
  // Returns nullopt if the server falls silent before it replies.
  std::optional<Bytes> finish_prefetch(std::size_t replica_number, std::uint64_t prefetch_id);
  void connect_server(std::size_t replica_number, Endpoint first_endpoint);

  StreamGroups groups_;
  SecretKey key_;
  StatusGetter get_status_;
  DirectoryTimeouts timeouts_;
  EventLoop loop_;
  std::vector<ServerLink> links_;
  std::vector<int> preferred_replica_indices_;  // By group: the replica that last showed a seal.
  std::uint64_t request_id_ = 0;
  std::map<std::uint64_t, std::optional<Bytes>> prefetched_replies_;  // By ID.
  std::uint64_t prefetch_id_ = std::uint64_t{1} << 62;                // Above those of other requests.
  std::size_t source_count_ = 0;
};

using RemoteStoreOpener = std::function<std::unique_ptr<RemoteDirectoryStore>()>;

// As verify_journal, but each replica is read on its own machine, and record_bytes is 0. Any thread calls open_store.
JournalVerification verify_remote_journal(const RemoteStoreOpener& open_store);

}  // namespace lomond
