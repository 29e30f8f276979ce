// A thread's connections to the journal groups.
#pragma once

#include "io/network/wait_monitor.h"
#include "journal/client/chain_writer.h"
#include "journal/journal_address.h"
#include "journal/protocol/message_codec.h"

namespace lomond::journal {

class GroupConnection final : public ClientEnvironment {
 public:
  // See ClientOptions for standby_index, and JournalAddress for the parameters after it.
  GroupConnection(EventLoop& loop, const ReplicaResolvers& replicas, const SecretKey& key, std::size_t group_index,
                  std::optional<int> standby_index = std::nullopt, std::function<bool(std::size_t)> is_local = {},
                  bool forwards_bulk_records = false, bool conserves_memory = false);

  void send_request(int replica_index, const Request& request) override {
    send_message(channels_[replica_index]->get_channel(), request);
  }
  void flush_output(int replica_index) override {
    if (Channel* channel = channels_[replica_index]->get_channel()) channel->flush_output();
  }
  bool is_congested(int replica_index) const override { return get_backlog_size(replica_index) > kMaxBacklogSize; }
  bool is_local(int replica_index) const override { return is_local_ && is_local_(first_replica_ + replica_index); }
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

  // Reports the replicas that prevent a quorum, for as long as the client is blocked without progress.
  void update_waits(bool is_blocked);

  GroupClient client;

 private:
  static constexpr std::size_t kMaxBacklogSize = 4 << 20;

  std::size_t get_backlog_size(int replica_index) const {
    const Channel* channel = channels_[replica_index]->get_channel();
    return channel == nullptr ? 0 : channel->get_backlog_size();
  }

  const std::size_t first_replica_;
  const std::function<bool(std::size_t)> is_local_;
  std::array<std::optional<ChannelClient>, kReplicaCount> channels_;
  std::array<std::optional<WaitMonitor>, kReplicaCount> wait_monitors_;
  std::uint64_t reported_progress_count_ = 0;
};

class JournalConnections final : public GroupRouter {
 public:
  explicit JournalConnections(JournalAddress address, std::optional<int> standby_index = std::nullopt)
      : address_(std::move(address)),
        standby_index_(standby_index),
        stream_groups_{address_.replicas.size(), address_.assignments, address_.home_group_count} {}

  EventLoop& get_loop() { return loop_; }
  // Starts connecting on first use.
  GroupConnection& get_group(std::size_t group_index);
  // Requires a client without writers.
  void close_unread_groups(std::size_t kept_group_index);
  bool conserves_memory() const { return address_.conserves_memory; }
  GroupClient& get_client(std::size_t group_index) override { return get_group(group_index).client; }
  std::size_t find_group(const std::string& extent) const override { return stream_groups_.find_group(extent); }
  std::span<const std::size_t> list_local_groups() override;
  // Handles replies and deadlines, and waits for them until `deadline` at most.
  void run_loop(Timestamp deadline);
  // Must follow the last run_loop before the thread does other work.
  void end_waits();
  // Sends queued requests without waiting.
  void send_output();

 private:
  EventLoop loop_;
  JournalAddress address_;
  std::optional<int> standby_index_;
  StreamGroups stream_groups_;
  std::map<std::size_t, GroupConnection> groups_;  // Those that have been used.
  std::vector<std::size_t> local_groups_;
  Timestamp local_groups_deadline_ = 0;
  Timestamp poll_time_ = 0;
  std::stop_callback<EventLoop::Callback> stop_callback_{address_.stop_token, [this] { loop_.post_callback([] {}); }};
};

}  // namespace lomond::journal
