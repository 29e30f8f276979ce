#include "journal/client/journal_connections.h"

#include "io/server_key.h"
#include "journal/journal_intervals.h"

namespace lomond::journal {
namespace {

bool is_on_one_machine(const ReplicaResolvers& replicas) {
  return replicas[0]().address == replicas[1]().address && replicas[0]().address == replicas[2]().address;
}

}  // namespace

GroupConnection::GroupConnection(EventLoop& loop, const ReplicaResolvers& replicas, const SecretKey& key,
                                 std::size_t group_index, std::optional<int> standby_index)
    : client(*this, hash_bytes(generate_key()), {standby_index, is_on_one_machine(replicas)}) {
  for (int index = 0; index < kReplicaCount; ++index) {
    wait_monitors_[index].emplace(replicas[index]);
    channels_[index].emplace(
        loop, replicas[index], derive_server_key(key, ServerKind::kReplica, group_index * kReplicaCount + index),
        [this, index] { client.handle_connect(index); },
        [this, index](ByteSpan frame) { client.handle_reply(index, decode_reply(frame)); },
        [this, index] { client.handle_disconnect(index); });
  }
}

void GroupConnection::update_waits(bool is_blocked) {
  const bool has_progress = std::exchange(reported_progress_count_, client.progress_count) != client.progress_count;
  const bool lacks_quorum = client.is_awaited(0) + client.is_awaited(1) + client.is_awaited(2) >= 2;
  for (int index = 0; index < kReplicaCount; ++index) {
    const bool is_waiting = is_blocked && client.is_awaited(index) && (lacks_quorum || client.is_required(index));
    if (has_progress || !is_waiting) wait_monitors_[index]->end_wait();
    if (is_waiting) wait_monitors_[index]->begin_wait();
  }
}

GroupConnection& JournalConnections::get_group(const std::string& stream) {
  validate_stream_name(stream);
  const std::size_t index = stream_groups_.find_group(stream);
  if (!groups_[index])
    groups_[index] =
        std::make_unique<GroupConnection>(loop_, address_.replicas[index], address_.key, index, standby_index_);
  return *groups_[index];
}

void JournalConnections::send_output() {
  loop_.run_due_timers();
  if (get_monotonic_time() - poll_time_ >= kConnectionPollPeriod) run_loop(0);
}

void JournalConnections::end_waits() {
  for (const auto& group : groups_) {
    if (group) group->update_waits(false);
  }
}

// Deadlines are checked after the sockets, because the replies may have arrived while the store was idle.
void JournalConnections::run_loop(Timestamp deadline) {
  const bool may_block = deadline > 0;
  for (const auto& group : groups_) {
    if (!group) continue;
    if (may_block) group->update_waits(true);
    deadline = std::min(deadline, group->client.get_wakeup_time());
  }
  loop_.run_once(deadline - get_monotonic_time());
  poll_time_ = get_monotonic_time();
  for (const auto& group : groups_) {
    if (!group || group->client.get_wakeup_time() > poll_time_) continue;
    group->client.handle_wakeup();
    loop_.run_due_timers();
  }
}

}  // namespace lomond::journal
