#include "tests/simulation/journal/simulated_cluster.h"

#include "journal/journal_intervals.h"
#include "journal/protocol/message_codec.h"

namespace lomond::journal {
namespace {
constexpr Duration kRetryDelay = 10 * kMillisecond;
}  // namespace

bool Simulator::run_until(const std::function<bool()>& is_done, Duration timeout) {
  auto& [time, events] = *clock_;
  const Timestamp deadline = time + timeout;
  while (!is_done()) {
    if (events.empty() || events.begin()->first > deadline) {
      time = deadline;
      return false;
    }
    const auto event = events.extract(events.begin());
    time = event.key();
    event.mapped()();
  }
  return true;
}

void Node::schedule_event(Duration delay, std::function<void()> event) {
  simulator_.schedule_event(delay, [this, crash_count = crash_count_, event = std::move(event)] {
    if (crash_count != crash_count_) return;
    if (paused_until > simulator_.get_time()) return schedule_event(paused_until - simulator_.get_time(), event);
    event();
  });
}

void Node::start_connections() {
  is_running_ = true;
  for (int index = 0; index < kReplicaCount; ++index) {
    if (index != index_) schedule_event(simulator_.draw_delay(kRetryDelay), [this, index] { connect(index); });
  }
}

void Node::connect(int replica_index) {
  const auto reconnect = [this, replica_index] { schedule_event(kRetryDelay, [=, this] { connect(replica_index); }); };
  Node* server = simulator_.nodes[replica_index];
  if (!server->is_running_ || simulator_.is_blocked[index_][replica_index]) return reconnect();
  const ConnectionId id = server->next_connection_id_++;
  const auto deliver_request = [server, id, crash_count = server->crash_count_](ByteSpan message) {
    if (crash_count != server->crash_count_) return;
    if (!message.empty()) return server->handle_request(id, decode_request(message));
    server->close_pipe(server->reply_pipes_.extract(id).mapped());
    server->handle_client_disconnect(id);
  };
  const auto deliver_reply = [=, this, crash_count = crash_count_](ByteSpan message) {
    if (crash_count != crash_count_) return;
    if (!message.empty()) return handle_reply(replica_index, decode_reply(message));
    close_pipe(std::exchange(request_pipes_[replica_index], {}));
    reconnect();
    handle_disconnect(replica_index);
  };
  request_pipes_[replica_index] = std::make_shared<Pipe>(Pipe{index_, server, deliver_request});
  server->reply_pipes_[id] = std::make_shared<Pipe>(Pipe{replica_index, this, deliver_reply});
  handle_connect(replica_index);
}

void Node::send_to_replica(int replica_index, const Request& request) {
  send_message(request_pipes_[replica_index], encode_value(request));
}

void Node::send_to_client(ConnectionId connection_id, const Reply& reply) {
  if (reply_pipes_.contains(connection_id)) send_message(reply_pipes_[connection_id], encode_value(reply));
}

std::size_t Node::get_queued_request_count(int replica_index) const {
  return request_pipes_[replica_index] ? request_pipes_[replica_index]->messages.size() : 0;
}

void Node::send_message(const std::shared_ptr<Pipe>& pipe, Bytes message) {
  if (!pipe || pipe->is_closed) return;
  pipe->is_closed = message.empty();
  pipe->messages.push_back(std::move(message));
  if (std::exchange(pipe->is_delivery_scheduled, true)) return;
  simulator_.schedule_event(simulator_.draw_delay(simulator_.max_network_delay), [=, this] { deliver_messages(pipe); });
}

void Node::deliver_messages(const std::shared_ptr<Pipe>& pipe) {
  const bool is_held = simulator_.is_blocked[pipe->sender_index][pipe->receiver->index_] ||
                       pipe->receiver->paused_until > simulator_.get_time();
  for (bool is_next_due = !is_held; is_next_due && !pipe->messages.empty();) {
    const Bytes message = std::move(pipe->messages.front());
    pipe->messages.pop_front();
    pipe->deliver(message);
    is_next_due = simulator_.random.draw_boolean(0.8);
  }
  pipe->is_delivery_scheduled = !pipe->messages.empty();
  if (!pipe->is_delivery_scheduled) return;
  const Duration delay = simulator_.draw_delay(simulator_.max_network_delay) + (is_held ? kRetryDelay : 0);
  simulator_.schedule_event(delay, [=, this] { deliver_messages(pipe); });
}

void Node::close_pipe(const std::shared_ptr<Pipe>& pipe) {
  if (!pipe || pipe->is_closed) return;
  pipe->messages.resize(simulator_.random.draw_below(pipe->messages.size() + 1));
  send_message(pipe, {});
}

void Node::reset_connection() {
  const std::size_t index = simulator_.random.draw_below(kReplicaCount + reply_pipes_.size());
  close_pipe(index < kReplicaCount ? request_pipes_[index]
                                   : std::next(reply_pipes_.begin(), static_cast<int>(index) - kReplicaCount)->second);
}

std::function<void()> Node::replace_connection(int replica_index) {
  const std::shared_ptr<Pipe> pipe = std::exchange(request_pipes_[replica_index], {});
  for (const auto& [id, reply_pipe] : pipe->receiver->reply_pipes_) {
    if (reply_pipe->receiver == this) reply_pipe->deliver = [](ByteSpan) {};
  }
  handle_disconnect(replica_index);
  connect(replica_index);
  return [pipe, messages = std::exchange(pipe->messages, {})] {
    for (const Bytes& message : messages) pipe->deliver(message);
  };
}

void Node::crash() {
  is_running_ = false;
  ++crash_count_;
  for (auto& pipe : request_pipes_) close_pipe(std::exchange(pipe, {}));
  for (const auto& [id, pipe] : std::exchange(reply_pipes_, {})) close_pipe(pipe);
  discard_memory();
}

void ReplicaNode::start() {
  start_connections();
  run_guarded([this] {
    storage_.emplace(*disk, static_cast<TaskRunner&>(*this), limits);
    // A wall clock that is often far behind.
    const std::uint64_t incarnation =
        (simulator_.get_time() << 16 >> (simulator_.random.draw_boolean(0.3) ? 8 : 0)) + index_;
    replica_.emplace(index_, incarnation, *storage_, static_cast<ReplicaNetwork&>(*this), file_loss);
  });
}

void ReplicaNode::shut_down() {
  if (is_running()) run_guarded([this] { storage_->shut_down(); });
  crash();
}

void ReplicaNode::discard_memory() {
  task_steps_ = {};
  replica_.reset();
  storage_.reset();
  is_batch_scheduled_ = is_tick_scheduled_ = false;
}

void ReplicaNode::run_guarded(const std::function<void()>& step) {
  try {
    step();
  } catch (const PowerLoss&) {
    ++get_counter("simulated_interrupted_changes");
    return crash();
  } catch (const SupersededError&) {
    return crash();
  }
  if (!replica_->is_tick_needed() || std::exchange(is_tick_scheduled_, true)) return;
  schedule_event(kReplicaTickPeriod, [this] {
    is_tick_scheduled_ = false;
    run_guarded([this] { replica_->handle_tick(); });
  });
}

void ReplicaNode::deliver_event(const std::function<void()>& step) {
  if (!std::exchange(is_batch_scheduled_, true)) {
    schedule_event(simulator_.draw_delay(max_disk_delay), [this] {
      is_batch_scheduled_ = false;
      run_guarded([this] { replica_->finish_batch(); });
    });
  }
  run_guarded(step);
}

void ReplicaNode::handle_connect(int replica_index) {
  deliver_event([&] { replica_->handle_peer_connect(replica_index); });
}

void ReplicaNode::handle_reply(int replica_index, const Reply& reply) {
  deliver_event([&] { replica_->handle_peer_reply(replica_index, reply); });
}

void ReplicaNode::handle_disconnect(int replica_index) {
  deliver_event([&] { replica_->handle_peer_disconnect(replica_index); });
}

void ReplicaNode::handle_request(ConnectionId connection_id, const Request& request) {
  deliver_event([&] { replica_->handle_request(connection_id, request); });
}

void ReplicaNode::handle_client_disconnect(ConnectionId connection_id) {
  deliver_event([&] { replica_->handle_disconnect(connection_id); });
}

void ReplicaNode::start_task(TaskQueue queue, Task task) {
  const auto completion = std::make_shared<Completion>();
  task_steps_[queue].emplace_back([completion, task = std::move(task)] { *completion = task(); });
  task_steps_[queue].emplace_back([completion] { (*completion)(); });
  for (int count = 0; count < 2; ++count) {
    schedule_task_step(queue, simulator_.draw_delay(8 * max_disk_delay));
  }
}

void ReplicaNode::schedule_task_step(TaskQueue queue, Duration delay) {
  schedule_event(delay, [=, this] {
    const Duration stall = disk_stalled_until - simulator_.get_time();
    if (stall > 0) return schedule_task_step(queue, stall);
    deliver_event([&] { run_task_step(queue); });
  });
}

void ReplicaNode::run_task_step(TaskQueue queue) {
  const std::function<void()> step = std::move(task_steps_[queue].front());
  task_steps_[queue].pop_front();
  step();
}

void ReplicaNode::finish_tasks() {
  for (const TaskQueue queue : kTaskQueues) {
    while (!task_steps_[queue].empty()) run_task_step(queue);
  }
}

ClientNode::ClientNode(Simulator& simulator, int index, ClientOptions options)
    : Node(simulator, index), group(*this, simulator.random.draw_bits(), options) {
  start_connections();
  poll_wakeup_time();
}

void ClientNode::poll_wakeup_time() {
  if (group.get_wakeup_time() <= get_time()) {
    group.handle_wakeup();
    on_event();
  }
  schedule_event(5 * kMillisecond, [this] { poll_wakeup_time(); });
}

SimulatedCluster::SimulatedCluster(std::uint64_t seed, bool has_standbys, const Simulator* other)
    : simulator(seed, other) {
  for (int index = 0; index < kReplicaCount; ++index) replicas.emplace_back(simulator, index).start();
  for (int index = kReplicaCount; index < kNodeCount; ++index) {
    const ClientOptions options{index % kReplicaCount, index == kNodeCount - 1, index != kNodeCount - 1};
    clients.emplace_back(simulator, index, has_standbys ? options : ClientOptions());
  }
}

}  // namespace lomond::journal
