// A thread's connections to the journal groups.
#pragma once

#include "journal/group_client.h"
#include "journal/journal_address.h"
#include "journal/message_codec.h"

namespace lomond::journal {

class GroupConnection final : public ClientEnvironment {
 public:
  GroupConnection(EventLoop& loop, const std::array<EndpointResolver, 3>& replicas, const SecretKey& key)
      : client(*this, hash_bytes(generate_key())) {
    for (int index = 0; index < kReplicaCount; ++index) {
      channels_[index].emplace(
          loop, replicas[index], key, [this, index] { client.handle_connect(index); },
          [this, index](ByteSpan frame) { client.handle_reply(index, decode_reply(frame)); },
          [this, index] { client.handle_disconnect(index); });
    }
  }

  void send_request(int replica_index, const Request& request) override {
    Channel* channel = channels_[replica_index]->get_channel();
    if (may_delay_requests && channel != nullptr) channel->set_send_delay(client.get_append_delay(replica_index));
    send_message(channel, request);
  }
  bool is_congested(int replica_index) const override { return get_backlog_size(replica_index) > kMaxBacklogSize; }
  Timestamp get_time() const override { return get_monotonic_time(); }

  bool has_quorum() const { return client.is_available(0) + client.is_available(1) + client.is_available(2) >= 2; }

  // Whether the sockets of a quorum have accepted all output but max_backlog_size bytes.
  bool is_output_sent(std::size_t max_backlog_size = 0) const {
    int sent_count = 0;
    for (int index = 0; index < kReplicaCount; ++index) {
      sent_count += client.is_available(index) && get_backlog_size(index) <= max_backlog_size;
    }
    return sent_count >= 2;
  }

  GroupClient client;
  bool may_delay_requests = false;  // Requires that the loop keeps running.

 private:
  static constexpr std::size_t kMaxBacklogSize = 4 << 20;

  std::size_t get_backlog_size(int replica_index) const {
    const Channel* channel = channels_[replica_index]->get_channel();
    return channel == nullptr ? 0 : channel->get_backlog_size();
  }

  std::array<std::optional<ChannelClient>, kReplicaCount> channels_;
};

class JournalConnections {
 public:
  explicit JournalConnections(JournalAddress address)
      : address_(std::move(address)),
        stream_groups_{address_.replicas.size(), address_.assignments},
        groups_(address_.replicas.size()) {}

  EventLoop& get_loop() { return loop_; }
  std::size_t find_group_index(const std::string& stream) const { return stream_groups_.find_group(stream); }
  // Starts connecting on first use.
  GroupConnection& get_group(const std::string& stream);
  GroupConnection& get_group(std::size_t index);
  // Handles replies and deadlines, and waits for them until `deadline` at most.
  void run_loop(Timestamp deadline);
  // Sends queued requests without waiting.
  void send_output();

 private:
  EventLoop loop_;
  JournalAddress address_;
  StreamGroups stream_groups_;
  std::vector<std::unique_ptr<GroupConnection>> groups_;
  Timestamp poll_time_ = 0;
};

}  // namespace lomond::journal
