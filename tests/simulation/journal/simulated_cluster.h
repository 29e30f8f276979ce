// One group of production replicas and its clients, on a simulated clock, network and disks.
#pragma once

#include "journal/client/chain_writer.h"
#include "journal/replica/replica.h"
#include "tests/support/simulated_disk.h"

namespace lomond::journal {

// Nodes 0 to 2 are the replicas, and the rest are clients.
inline constexpr int kNodeCount = 7;

class Node;

// The network of one group.
class Simulator {
 public:
  // With `other`, it shares that simulator's clock and events.
  explicit Simulator(std::uint64_t seed, const Simulator* other = nullptr)
      : random(seed), clock_(other != nullptr ? other->clock_ : std::make_shared<Clock>()) {}

  Timestamp get_time() const { return clock_->time; }
  // Most results are far below `limit`.
  Duration draw_delay(Duration limit) {
    return 1 + static_cast<Duration>(random.draw_below(limit >> random.draw_below(8)));
  }
  void schedule_event(Duration delay, std::function<void()> event) {
    clock_->events.emplace(clock_->time + delay, std::move(event));
  }
  // Returns false if is_done is still false after `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  Random random;
  Duration max_network_delay = kMillisecond;
  std::array<Node*, kNodeCount> nodes{};
  // Messages from the first index to the second wait while it is set.
  std::array<std::array<bool, kNodeCount>, kNodeCount> is_blocked{};

 private:
  struct Clock {
    Timestamp time = kSecond;
    std::multimap<Timestamp, std::function<void()>> events;
  };

  std::shared_ptr<Clock> clock_;
};

// A process, which keeps a connection to each other replica while it runs.
class Node {
 public:
  Node(Simulator& simulator, int index) : simulator_(simulator), index_(index) { simulator.nodes[index] = this; }
  virtual ~Node() = default;

  bool is_running() const { return is_running_; }
  // `event` waits while the node is paused, and is dropped if the node crashes first.
  void schedule_event(Duration delay, std::function<void()> event);
  // Closes a random connection.
  void reset_connection();
  // Connects again, unnoticed by the replica. The result delivers the requests that were in flight.
  std::function<void()> replace_connection(int replica_index);
  // Messages in flight may still arrive.
  void crash();

  Timestamp paused_until = 0;

 protected:
  void start_connections();
  void send_to_replica(int replica_index, const Request& request);
  void send_to_client(ConnectionId connection_id, const Reply& reply);
  std::size_t get_queued_request_count(int replica_index) const;

  virtual void handle_connect(int replica_index) = 0;
  virtual void handle_reply(int replica_index, const Reply& reply) = 0;
  virtual void handle_disconnect(int replica_index) = 0;
  virtual void handle_request(ConnectionId, const Request&) {}
  virtual void handle_client_disconnect(ConnectionId) {}
  virtual void discard_memory() {}

  Simulator& simulator_;
  const int index_;

 private:
  // One direction of a connection. An empty message closes it.
  struct Pipe {
    int sender_index;
    Node* receiver;
    std::function<void(ByteSpan)> deliver;
    std::deque<Bytes> messages;
    bool is_closed = false;
    bool is_delivery_scheduled = false;
  };

  void connect(int replica_index);
  void send_message(const std::shared_ptr<Pipe>& pipe, Bytes message);
  void close_pipe(const std::shared_ptr<Pipe>& pipe);
  void deliver_messages(const std::shared_ptr<Pipe>& pipe);

  bool is_running_ = false;
  std::uint64_t crash_count_ = 0;
  std::array<std::shared_ptr<Pipe>, kReplicaCount> request_pipes_;
  std::map<ConnectionId, std::shared_ptr<Pipe>> reply_pipes_;
  ConnectionId next_connection_id_ = 0;
};

class ReplicaNode final : public Node, ReplicaNetwork, TaskRunner {
 public:
  ReplicaNode(Simulator& simulator, int index)
      : Node(simulator, index), disk(std::make_shared<SimulatedDisk>(simulator.random.draw_bits())) {}

  void start();
  void shut_down();
  bool is_serving() const { return replica_ && replica_->is_serving(); }
  bool is_synchronized() const { return is_serving() && replica_->is_synchronized(); }
  void report_progress() {
    deliver_event([this] { replica_->report_progress(); });
  }

  std::shared_ptr<SimulatedDisk> disk;
  StorageLimits limits{.block_size = 200,
                       .log_file_size = 8 * kLogAlignment,
                       .segment_write_size = 600,
                       .max_backlog_size = 2000,
                       .writeback_size = 250};
  Duration max_disk_delay = kMillisecond;
  Timestamp disk_stalled_until = 0;  // No task runs until then.
  std::optional<int> colocated_peer_index;
  FileLoss file_loss;
  std::size_t gossip_count = 0;
  std::uint64_t transferred_record_count = 0;  // Sent to its peers.

 private:
  void handle_connect(int replica_index) override;
  void handle_reply(int replica_index, const Reply& reply) override;
  void handle_disconnect(int replica_index) override;
  void handle_request(ConnectionId connection_id, const Request& request) override;
  void handle_client_disconnect(ConnectionId connection_id) override;
  void discard_memory() override;
  void send_reply(ConnectionId connection_id, const Reply& reply) override {
    gossip_count += std::holds_alternative<GossipReply>(reply) ? 1 : 0;
    if (const auto* transfer = std::get_if<TransferReply>(&reply))
      transferred_record_count += transfer->batch.end_index - transfer->batch.first_index;
    send_to_client(connection_id, reply);
  }
  void send_to_peer(int peer_index, const Request& request) override { send_to_replica(peer_index, request); }
  bool is_colocated(int peer_index) const override { return peer_index == colocated_peer_index; }
  void start_task(TaskQueue queue, Task task) override;
  void finish_tasks() override;

  void run_guarded(const std::function<void()>& step);
  void deliver_event(const std::function<void()>& step);
  void schedule_task_step(TaskQueue queue, Duration delay);
  void run_task_step(TaskQueue queue);

  std::optional<Storage> storage_;
  std::optional<Replica> replica_;
  std::array<std::deque<std::function<void()>>, kTaskQueues.size()> task_steps_;
  bool is_batch_scheduled_ = false;
  bool is_tick_scheduled_ = false;
};

class ClientNode final : public Node, ClientEnvironment {
 public:
  ClientNode(Simulator& simulator, int index, ClientOptions options);

  GroupClient group;
  std::function<void()> on_event = [] {};  // Follows each event of `group`.
  std::array<std::size_t, kReplicaCount> round_counts{};
  std::size_t partial_round_count = 0;
  std::size_t sent_seal_count = 0;
  std::optional<int> local_replica_index;

 private:
  void handle_connect(int replica_index) override { group.handle_connect(replica_index); }
  void handle_reply(int replica_index, const Reply& reply) override {
    group.handle_reply(replica_index, reply);
    on_event();
  }
  void handle_disconnect(int replica_index) override {
    group.handle_disconnect(replica_index);
    on_event();
  }
  void send_request(int replica_index, const Request& request) override {
    if (const auto* round = std::get_if<RoundRequest>(&request)) {
      ++round_counts[replica_index];
      partial_round_count += round->part == RoundPart::kPartial ? 1 : 0;
      sent_seal_count += round->appends.size() - std::ranges::count(round->appends, kNoSeal, &Append::seal);
    }
    send_to_replica(replica_index, request);
  }
  bool is_congested(int replica_index) const override { return get_queued_request_count(replica_index) > 12; }
  bool is_local(int replica_index) const override { return replica_index == local_replica_index; }
  Timestamp get_time() const override { return simulator_.get_time(); }
  void poll_wakeup_time();
};

// A process with a client of each group. Every stream starts in group 0.
class SimulatedRouter final : public GroupRouter {
 public:
  explicit SimulatedRouter(std::vector<ClientNode*> clients) : clients(std::move(clients)) {}

  std::size_t find_group(const std::string& extent) const override { return find_linked_group(extent).value_or(0); }
  GroupClient& get_client(std::size_t group_index) override { return clients.at(group_index)->group; }
  std::span<const std::size_t> list_local_groups() override { return local_groups; }

  const std::vector<ClientNode*> clients;
  std::vector<std::size_t> local_groups;
};

struct SimulatedCluster {
  // With has_standbys, each client sends its rounds to two replicas, and most have their bulk records forwarded. See
  // Simulator for `other`.
  explicit SimulatedCluster(std::uint64_t seed, bool has_standbys = false, const Simulator* other = nullptr);

  Simulator simulator;
  std::deque<ReplicaNode> replicas;
  std::deque<ClientNode> clients;
};

}  // namespace lomond::journal
