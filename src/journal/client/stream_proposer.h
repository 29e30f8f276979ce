// The state machine of a secondary instance in one extent. It proposes each record to one replica, which answers with
// the writer's record once that is saved. No other process waits for it, so it has no timeout.
#pragma once

#include <utility>

#include "journal/client/group_client.h"

namespace lomond::journal {

class StreamProposer final : public ClientSession {
 public:
  // Without the digest of the records before next_index, its first request proposes nothing.
  StreamProposer(GroupClient& group, std::string stream, int replica_index, std::uint64_t next_index,
                 std::optional<std::uint64_t> digest)
      : ClientSession(group),
        stream_(std::move(stream)),
        replica_index_(replica_index),
        next_index_(next_index),
        digest_(digest) {}

  // `record` is the candidate for the record after the batches so far. Requires that no request is pending.
  void propose_record(ByteSpan record);
  bool is_pending() const { return record_.has_value(); }
  // Returns the saved records that answered the last request. Only a sealed extent answers without any.
  std::optional<RecordBuffer> take_batch() { return std::exchange(batch_, std::nullopt); }
  // Set if the seal follows the batches so far.
  const std::optional<CommittedPrefix>& get_sealed_prefix() const { return sealed_prefix_; }

 private:
  void reset_replica(int replica_index) override { is_sent_ &= replica_index != replica_index_; }
  void handle_reply(int replica_index, const Reply& reply) override;
  void advance_state() override;

  const std::string stream_;
  const int replica_index_;
  std::uint64_t next_index_;
  std::optional<std::uint64_t> digest_;
  std::optional<Bytes> record_;
  bool is_sent_ = false;
  std::optional<RecordBuffer> batch_;
  std::optional<CommittedPrefix> sealed_prefix_;
};

}  // namespace lomond::journal
