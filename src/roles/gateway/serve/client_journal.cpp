#include "roles/gateway/serve/client_journal.h"

#include "roles/node/node_context.h"

namespace lomond {

ClientJournal::ClientJournal(EventLoop& loop) : loop_(loop) {
  start_thread([this] {
    for (;;) commit_group(wait_for_commits());
  });
}

void ClientJournal::submit_commit(Commit commit) {
  std::unique_lock lock(mutex_);
  queue_.push_back(std::move(commit));
  lock.unlock();
  submitted_.notify_one();
}

std::vector<ClientJournal::Commit> ClientJournal::wait_for_commits() {
  std::unique_lock lock(mutex_);
  submitted_.wait(lock, [this] { return !queue_.empty(); });
  return std::exchange(queue_, {});
}

void ClientJournal::commit_group(std::vector<Commit> group) {
  for (Commit& commit : group) commit.sink->append_record(std::exchange(commit.record, {}));
  for (const Commit& commit : group) commit.is_last ? commit.sink->seal_stream() : commit.sink->wait_for_commit();
  loop_.post_callback([group = std::move(group)] {
    for (const Commit& commit : group) commit.on_commit();
  });
}

}  // namespace lomond
