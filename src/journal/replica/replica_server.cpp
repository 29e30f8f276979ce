#include "journal/replica/replica_server.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include "base/log.h"
#include "io/network/server_key.h"
#include "journal/journal_intervals.h"
#include "journal/protocol/message_codec.h"
#include "journal/replica/replica.h"
#include "journal/storage/file_disk.h"
#include "journal/storage/thread_task_runner.h"
#include "journal/writer_epoch.h"

#include "base/experiment.h"
namespace lomond {

using namespace journal;

class ReplicaServer::Implementation final : ReplicaNetwork {
 public:
  Implementation(EventLoop& loop, FileDescriptor listening_socket, ReplicaConfig config)
      : loop_(loop),
        listening_socket_(std::move(listening_socket)),
        config_(std::move(config)),
        disk_(config_.directory),
        batch_timer_(loop, [this] { run_step(&Replica::finish_batch); }),
        tick_timer_(loop, [this] { run_step(&Replica::handle_tick); }),
        tasks_(loop, [this] { schedule_batch(); }) {
    // Verifying a large disk takes seconds, during which the loop's other users must keep running.
    tasks_.start_task(kWriteQueue, [this] {
      disk_.evict_cached_logs();
      storage_.emplace(disk_, tasks_, StorageLimits(), [this] { prepare_repair(); });
      config_.has_damaged_log |= storage_->has_damaged_log();
      // After either loss, the peers' reports can refuse the recovery.
      if (!config_.has_lost_files && !config_.has_damaged_log) storage_->repair_files();
      return [this] { start_replica(); };
    });
  }

  bool is_serving() const { return replica_ && replica_->is_serving() && !is_shut_down_; }

  bool is_synchronized() const { return is_serving() && replica_->is_synchronized(); }

  void report_progress() {
    if (is_serving()) deliver_event(&Replica::report_progress);
  }

  Incarnations get_incarnations() const { return replica_.value().get_incarnations(); }

  void shut_down() {
    if (std::exchange(is_shut_down_, true)) return;
    x_reap(1);
    tasks_.finish_tasks();
    if (storage_.value().is_repaired()) storage_->shut_down();
  }

 private:
  static constexpr std::size_t kMaxStalledGossipSize = 32 << 20;

  // A peer that is further behind requests the records when it has room for them.
  static constexpr std::size_t kMaxForwardingBacklogSize = 16 << 20;

  struct GossipBacklog {
    std::size_t channel_size = 0;
    std::size_t stalled_size = 0;  // Queued since the channel's backlog last shrank.
  };

  SecretKey derive_replica_key(int replica_index) const {
    return derive_server_key(config_.key, ServerKind::kReplica, config_.group_index * kReplicaCount + replica_index);
  }

  void prepare_repair() {
    if (config_.on_damage && (config_.has_lost_files || storage_->get_damage()))
      config_.on_damage(storage_->has_damaged_log());
    disk_.open_for_writing(config_.drop_unflushed_writes);
  }

  void x_reap(int min) {
    io_event e; timespec t{min, 0};
    if (!x_submitted || syscall(SYS_io_getevents, x_context, min, 1, &e, &t) != 1) return;
    if (e.res != x_size) std::abort();
    trace(kXWritten, x_replica, x_size, 1); x_done(); replica_->x_reset(); schedule_batch();
  }

  void start_replica() {
    x_replica = config_.replica_index, is_relay_thread = true; pthread_setname_np(pthread_self(), x_replica == 2 ? "lomond-standby" : "lomond-replica");
    if (get_experiment("HASAIO", 0) > 0) {
      syscall(SYS_io_setup, 4, &x_context); x_eventfd = eventfd(0, EFD_NONBLOCK);
      loop_.watch_descriptor(x_eventfd, EPOLLIN | EPOLLET, [this](std::uint32_t) { x_reap(0); });
    }
    if (const auto& damage = storage_->get_damage()) log_error("{}; recovering from the peers", *damage);
    replica_.emplace(
        config_.replica_index, choose_epoch_number(), *storage_, static_cast<ReplicaNetwork&>(*this),
        FileLoss{config_.has_lost_files, config_.has_damaged_log, config_.has_run_records, config_.rebuild_number});
    server_.emplace(
        loop_, std::move(listening_socket_), derive_replica_key(config_.replica_index),
        [this](ConnectionId id, ByteSpan frame) { XBusy busy{2}; const auto request = decode_request(frame); if (auto* r = std::get_if<RoundRequest>(&request)) busy.kind = r->part == RoundPart::kDeferrable; deliver_event(&Replica::handle_request, id, request); },
        [this](ConnectionId id) {
          gossip_backlogs_.erase(id);
          deliver_event(&Replica::handle_disconnect, id);
        });
    server_->offer_local_socket();
    for (int index = 0; index < kReplicaCount; ++index) {
      if (index == config_.replica_index) continue;
      peers_[index].emplace(
          loop_, config_.replicas[index], derive_replica_key(index),
          [this, index] { deliver_event(&Replica::handle_peer_connect, index); },
          [this, index](ByteSpan frame) { XBusy busy{3}; deliver_event(&Replica::handle_peer_reply, index, decode_reply(frame)); },
          [this, index] { deliver_event(&Replica::handle_peer_disconnect, index); });
    }
  }

  template <typename Handler, typename... Arguments>
  void deliver_event(Handler handler, const Arguments&... arguments) {
    if (is_shut_down_) return;
    schedule_batch();
    (*replica_.*handler)(arguments...);
  }

  void schedule_batch() {
    if (!batch_timer_.is_scheduled()) batch_timer_.schedule_once(0);
  }

  // Only timers call this, so no channel can swallow the Error of a failed write.
  void run_step(void (Replica::*step)()) {
    if (is_shut_down_) return;
    XBusy busy{step == &Replica::handle_tick ? 4 : 5};
    (*replica_.*step)();
    if (replica_->is_tick_needed() && !tick_timer_.is_scheduled()) tick_timer_.schedule_once(kReplicaTickPeriod);
  }

  void send_reply(ConnectionId connection_id, const Reply& reply) override {
    Channel* channel = server_->find_channel(connection_id);
    if (channel == nullptr) return;
    if (std::holds_alternative<GossipReply>(reply)) return send_gossip(connection_id, *channel, reply);
    const auto* transfer = std::get_if<TransferReply>(&reply);
    if (transfer != nullptr && transfer->is_forwarded && channel->get_backlog_size() > kMaxForwardingBacklogSize)
      return;
    if (std::holds_alternative<FlushReply>(reply)) trace(kXAck, x_replica);
    send_message(channel, reply);
    // Acknowledgements go first. Each reply to a reader may be large, and wakes a process.
    if (std::holds_alternative<FlushReply>(reply)) channel->flush_output();
  }

  // Gossip is the only output that no request bounds. A peer that reconnects gets a complete report instead.
  void send_gossip(ConnectionId connection_id, Channel& channel, const Reply& gossip) {
    GossipBacklog& backlog = gossip_backlogs_[connection_id];
    const std::size_t previous_size = channel.get_backlog_size();
    if (previous_size < backlog.channel_size) backlog.stalled_size = 0;
    send_message(&channel, gossip);
    backlog.channel_size = channel.get_backlog_size();
    backlog.stalled_size += backlog.channel_size - previous_size;
    if (backlog.stalled_size > kMaxStalledGossipSize) channel.close("the peer does not read");
  }

  void send_to_peer(int peer_index, const Request& request) override {
    send_message(peers_[peer_index]->get_channel(), request);
  }

  bool is_colocated(int peer_index) const override { return config_.is_colocated && config_.is_colocated(peer_index); }

  EventLoop& loop_;
  FileDescriptor listening_socket_;
  ReplicaConfig config_;
  FileDisk disk_;
  std::optional<Storage> storage_;
  std::optional<Replica> replica_;
  std::optional<ChannelServer> server_;
  std::array<std::optional<ChannelClient>, kReplicaCount> peers_;
  std::map<ConnectionId, GossipBacklog> gossip_backlogs_;
  Timer batch_timer_;
  Timer tick_timer_;
  bool is_shut_down_ = false;
  ThreadTaskRunner tasks_;  // Last, because its threads use the other members.
};

ReplicaServer::ReplicaServer(EventLoop& loop, FileDescriptor listening_socket, ReplicaConfig config)
    : implementation_(std::make_unique<Implementation>(loop, std::move(listening_socket), std::move(config))) {}

ReplicaServer::~ReplicaServer() = default;

bool ReplicaServer::is_serving() const { return implementation_->is_serving(); }

bool ReplicaServer::is_synchronized() const { return implementation_->is_synchronized(); }

void ReplicaServer::report_progress() { implementation_->report_progress(); }

Incarnations ReplicaServer::get_incarnations() const { return implementation_->get_incarnations(); }

void ReplicaServer::shut_down() { implementation_->shut_down(); }

}  // namespace lomond
