#include "journal/group_client.h"

#include "base/error.h"

namespace lomond::journal {

ClientSession::ClientSession(GroupClient& group) : group_(group), session_id_(group.next_session_id_++) {
  group_.sessions_[session_id_] = this;
}

ClientSession::~ClientSession() {
  group_.sessions_.erase(session_id_);
  for (int index = 0; index < kReplicaCount; ++index) {
    if (group_.is_available(index)) group_.environment.send_request(index, CloseRequest{session_id_});
  }
}

GroupClient::GroupClient(ClientEnvironment& environment, std::uint64_t seed)
    : environment(environment), random(seed), read_replica_index(static_cast<int>(random.draw_below(kReplicaCount))) {}

void GroupClient::handle_connect(int replica_index) { environment.send_request(replica_index, HelloRequest{}); }

void GroupClient::handle_disconnect(int replica_index) { change_view(replica_index, std::nullopt); }

void GroupClient::handle_reply(int replica_index, const Reply& reply) {
  if (const auto* view = std::get_if<ViewReply>(&reply)) {
    if (view->is_trailing) trailing_replica_index_ = read_replica_index = replica_index;
    return change_view(replica_index, view->incarnations);
  }
  if (std::holds_alternative<FlushReply>(reply)) flush_times_[replica_index] = environment.get_time();
  if (std::holds_alternative<RecordsReply>(reply)) {
    last_records_times_[replica_index] = environment.get_time();
    // A reader that has failed over returns when the late reply arrives.
    if (replica_index == trailing_replica_index_) read_replica_index = replica_index;
  }
  const auto get_session_id = [&](const auto& message) -> SessionId {
    if constexpr (requires { message.session_id; }) return message.session_id;
    throw Error("replica {} sent the unexpected reply type {}", replica_index, reply.index());
  };
  const auto position = sessions_.find(std::visit(get_session_id, reply));
  if (position == sessions_.end()) return;
  position->second->handle_reply(replica_index, reply);
  position->second->advance_state();
}

void GroupClient::change_view(int replica_index, std::optional<Incarnations> view) {
  const bool is_reset = is_available(replica_index) != view.has_value();
  views_[replica_index] = view;
  if (is_reset) {
    for (const auto& [id, session] : sessions_) session->reset_replica(replica_index);
  }
  handle_wakeup();
}

// If one of the other two stops flushing, commits wait for the trailing replica until that is two delays ahead of it.
Duration GroupClient::get_append_delay(int replica_index) const {
  if (replica_index != trailing_replica_index_) return 0;
  for (int index = 0; index < kReplicaCount; ++index) {
    if (!is_available(index) || flush_times_[index] + 2 * kTrailingDelay < flush_times_[replica_index]) return 0;
  }
  return kTrailingDelay;
}

void GroupClient::request_flush() {
  for (int index = 0; index < kReplicaCount; ++index) {
    if (is_available(index) && get_append_delay(index) == 0) environment.send_request(index, FlushRequest{});
  }
}

void GroupClient::handle_wakeup() {
  wakeup_time_ = kNever;
  for (const auto& [id, session] : sessions_) session->advance_state();
}

bool GroupClient::poll_deadline(Timestamp deadline) {
  if (deadline <= environment.get_time()) return true;
  request_wakeup(deadline);
  return false;
}

}  // namespace lomond::journal
