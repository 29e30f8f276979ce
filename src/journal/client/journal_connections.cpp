#include "journal/client/journal_connections.h"

#include "io/network/server_key.h"
#include "journal/journal_intervals.h"

namespace lomond::journal {
namespace {

constexpr std::size_t kSmallPrefetchSize = 32 << 10;

bool is_on_one_machine(const ReplicaResolvers& replicas) {
  return replicas[0]().address == replicas[1]().address && replicas[0]().address == replicas[2]().address;
}

}  // namespace

GroupConnection::GroupConnection(EventLoop& loop, const ReplicaResolvers& replicas, const SecretKey& key,
                                 std::size_t group_index, std::optional<int> standby_index,
                                 std::function<bool(std::size_t)> is_local, bool forwards_bulk_records,
                                 bool conserves_memory)
    : client(*this, hash_bytes(generate_key()),
             {standby_index, is_on_one_machine(replicas), forwards_bulk_records && !is_on_one_machine(replicas),
              conserves_memory ? kSmallPrefetchSize : ClientOptions().max_prefetch_size}),
      first_replica_(group_index * kReplicaCount),
      is_local_(std::move(is_local)) {
  for (int index = 0; index < kReplicaCount; ++index) {
    wait_monitors_[index].emplace(replicas[index]);
    channels_[index].emplace(
        loop, replicas[index], derive_server_key(key, ServerKind::kReplica, first_replica_ + index),
        [this, index] { client.handle_connect(index); },
        [this, index](ByteSpan frame) { client.handle_reply(index, decode_reply(frame)); },
        [this, index] { client.handle_disconnect(index); });
    if (standby_index) channels_[index]->prefer_local_socket();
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

GroupConnection& JournalConnections::get_group(std::size_t group_index) {
  return groups_
      .try_emplace(group_index, loop_, address_.replicas.at(group_index), address_.key, group_index, standby_index_,
                   address_.is_local, address_.forwards_bulk_records, address_.conserves_memory)
      .first->second;
}

void JournalConnections::close_unread_groups(std::size_t kept_group_index) {
  std::erase_if(groups_, [&](const auto& entry) {
    return entry.first != kept_group_index && entry.second.client.reader_count == 0;
  });
}

std::span<const std::size_t> JournalConnections::list_local_groups() {
  if (!address_.is_local || poll_time_ < local_groups_deadline_) return local_groups_;
  local_groups_deadline_ = poll_time_ + kRelocationCheckInterval;
  local_groups_.clear();
  for (std::size_t number = 0; number < address_.replicas.size() * kReplicaCount; ++number) {
    if (address_.is_local(number)) local_groups_.push_back(number / kReplicaCount);
  }
  return local_groups_;
}

void JournalConnections::send_output() {
  loop_.run_due_timers();
  if (get_monotonic_time() - poll_time_ >= kConnectionPollPeriod) run_loop(0);
}

void JournalConnections::end_waits() {
  for (auto& [index, group] : groups_) group.update_waits(false);
}

// Deadlines are checked after the sockets, because the replies may have arrived while the store was idle.
void JournalConnections::run_loop(Timestamp deadline) {
  const bool may_block = deadline > 0;
  if (may_block && address_.stop_token.stop_requested()) throw Error("the wait for the journal was canceled");
  for (auto& [index, group] : groups_) {
    if (may_block) group.update_waits(true);
    deadline = std::min(deadline, group.client.get_wakeup_time());
  }
  loop_.run_once(deadline - get_monotonic_time());
  poll_time_ = get_monotonic_time();
  for (auto& [index, group] : groups_) {
    if (group.client.get_wakeup_time() > poll_time_) continue;
    group.client.handle_wakeup();
    loop_.run_due_timers();
  }
}

}  // namespace lomond::journal
