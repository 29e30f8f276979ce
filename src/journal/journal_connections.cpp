#include "journal/journal_connections.h"

namespace lomond::journal {
namespace {
// A caller that never has to wait still handles replies and reconnects this often.
constexpr Duration kPollPeriod = kMillisecond;
}  // namespace

GroupConnection& JournalConnections::get_group(const std::string& stream) {
  validate_stream_name(stream);
  return get_group(find_group_index(stream));
}

GroupConnection& JournalConnections::get_group(std::size_t index) {
  if (!groups_[index])
    groups_[index] = std::make_unique<GroupConnection>(loop_, address_.replicas[index], address_.key);
  return *groups_[index];
}

void JournalConnections::send_output() {
  loop_.run_due_timers();
  if (get_monotonic_time() - poll_time_ >= kPollPeriod) run_loop(0);
}

// Deadlines are checked after the sockets, because the replies may have arrived while the store was idle.
void JournalConnections::run_loop(Timestamp deadline) {
  for (const auto& group : groups_) {
    if (group) deadline = std::min(deadline, group->client.get_wakeup_time());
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
