#include "cluster/agent/peer_transport.h"

#include "base/log.h"

namespace lomond {
namespace {
constexpr std::size_t kMaxUnsentRequestCount = 4;
constexpr int kMaxForwarderCount = 2;
}  // namespace

void PeerTransport::send_message(MachineIndex receiver, const PeerMessage& message,
                                 std::span<const MachineIndex> voters) {
  Link& link = links_[receiver];
  const PeerRequest request{plan_.cluster.record.run_id, plan_.number, machine_, receiver, message};
  if (message.index() >= kPeerRequestTypeCount) {
    if (link.reply_forwarder) return queue_request(*link.reply_forwarder, request);
    if (Channel* channel = server_.find_channel(link.reply_channel_id)) send_agent_reply(*channel, message);
    return;
  }
  link.first_unanswered_time = std::min(link.first_unanswered_time, get_monotonic_time());
  queue_request(receiver, request);
  if (!is_overdue(receiver)) return;
  int forwarder_count = 0;
  for (const MachineIndex voter : voters) {
    if (voter != machine_ && !is_overdue(voter) && ++forwarder_count <= kMaxForwarderCount)
      queue_request(voter, request);
  }
}

void PeerTransport::handle_request(ChannelServer::ChannelId channel_id, const PeerRequest& request) {
  // Nothing else shows that the connection of a forwarded message works.
  if (request.forwarder || request.receiver != machine_)
    send_agent_reply(*server_.find_channel(channel_id), Heartbeat{});
  if (request.receiver != machine_) {
    PeerRequest forwarded = request;
    forwarded.forwarder = machine_;
    return queue_request(request.receiver, std::move(forwarded));
  }
  if (request.message.index() < kPeerRequestTypeCount) {
    links_[request.sender].reply_channel_id = channel_id;
    links_[request.sender].reply_forwarder = request.forwarder;
  }
  handlers_.on_message(request.sender, request.message);
}

// It is so by the time of the next heartbeat.
bool PeerTransport::is_overdue(MachineIndex machine) {
  return links_[machine].first_unanswered_time < get_monotonic_time() - kControlHeartbeatInterval / 2;
}

void PeerTransport::queue_request(MachineIndex machine, PeerRequest request) {
  if (machine >= plan_.agents.size()) return;  // This machine lacks the configuration that has added it.
  Link& link = links_[machine];
  link.unsent_requests.emplace_back(std::move(request));
  if (link.unsent_requests.size() > kMaxUnsentRequestCount) link.unsent_requests.pop_front();
  if (const Timestamp now = get_monotonic_time(); now >= link.reconnection_time) {
    link.reconnection_time = now + plan_.setup.timeouts.get_suspicion_timeout();
    link.client.emplace(
        loop_, [endpoint = plan_.agents.at(machine)] { return endpoint; }, secret_, [&link] { send_requests(link); },
        [this, machine](ByteSpan frame) { handle_reply(machine, decode_agent_reply(frame)); });
  }
  send_requests(link);
}

void PeerTransport::send_requests(Link& link) {
  Channel* channel = link.client->get_channel();
  for (; channel != nullptr && !link.unsent_requests.empty(); link.unsent_requests.pop_front())
    send_agent_request(*channel, link.unsent_requests.front());
}

void PeerTransport::handle_reply(MachineIndex machine, const AgentReply& reply) {
  const ControlTimeouts& timeouts = plan_.setup.timeouts;
  Link& link = links_[machine];
  link.first_unanswered_time = kNever;
  // The connection must outlive this handler, also if the process is paused in it.
  const Timestamp reconnection_time = std::exchange(link.reconnection_time, kNever);
  const auto* message = std::get_if<PeerMessage>(&reply);
  if (message != nullptr) handlers_.on_message(machine, *message);
  const Timestamp now = get_monotonic_time();
  link.reconnection_time = std::max(message != nullptr ? 0 : reconnection_time, now + timeouts.get_silence_timeout());

  if (const auto* refusal = std::get_if<std::string>(&reply))
    log_error("machine {} refused a request: {}", plan_.setup.machines.at(machine).name, *refusal);
  const auto* absence = std::get_if<LaunchAbsent>(&reply);
  if (absence == nullptr || now < link.next_join_time) return;
  link.next_join_time = now + timeouts.get_silence_timeout();
  if (std::optional<JoinLaunch> join_request = handlers_.on_absence(machine, *absence)) {
    link.reconnection_time = now + timeouts.get_long_timeout();  // Its files can be large.
    send_agent_request(*link.client->get_channel(), std::move(*join_request));
  }
}

}  // namespace lomond
