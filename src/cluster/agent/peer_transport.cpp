#include "cluster/agent/peer_transport.h"

#include "base/log.h"
#include "cluster/agent/platform.h"

namespace lomond {
namespace {
constexpr std::size_t kMaxUnsentRequestCount = 4;
constexpr int kMaxForwarderCount = 2;
constexpr int kMaxForwardedCount = 32;  // Per heartbeat interval.
}  // namespace

PeerTransport::PeerTransport(EventLoop& loop, const SecretKey& secret, AgentListener& listener, const LaunchPlan& plan,
                             MachineIndex machine, Handlers handlers)
    : loop_(loop),
      secret_(secret),
      listener_(listener),
      plan_(plan),
      machine_(machine),
      handlers_(std::move(handlers)),
      router_(make_relay_router(loop, secret, plan.setup.settings, plan.setup.settings.relay_timeout,
                                plan.sum_planned_loads())),
      idle_timer_(loop, [this] { close_idle_connections(); }) {
  idle_timer_.schedule_periodic(plan.setup.timeouts.get_silence_timeout());
}

void PeerTransport::send_message(MachineIndex receiver, const PeerMessage& message,
                                 std::span<const MachineIndex> voters) {
  router_.set_overload_factor(plan_.setup.timeouts.overload_factor);
  Link& link = links_[receiver];
  const PeerRequest request{plan_.cluster.record.run_id, plan_.number, machine_, message, receiver};
  if (message.index() >= kPeerRequestTypeCount) {
    if (link.reply_forwarder) return queue_request(*link.reply_forwarder, request);
    return listener_.send_frame(link.reply_channel_id, encode_agent_reply(message));
  }
  link.first_unanswered_time = std::min(link.first_unanswered_time, get_monotonic_time());
  queue_request(receiver, request,
                std::holds_alternative<ControlHeartbeat>(message) && std::ranges::count(voters, receiver) == 0);
  if (!is_overdue(receiver) || (std::ranges::count(voters, receiver) == 0 && !reserve_forwarding())) return;
  int forwarder_count = 0;
  for (const MachineIndex voter : voters) {
    if (voter != machine_ && !is_overdue(voter) && ++forwarder_count <= kMaxForwarderCount)
      queue_request(voter, request);
  }
}

void PeerTransport::handle_request(ChannelId channel_id, const PeerRequest& request) {
  // Nothing else shows that the connection of a forwarded message works.
  if (request.forwarder || request.receiver != machine_)
    listener_.send_frame(channel_id, encode_agent_reply(Heartbeat{}));
  if (request.receiver != machine_) {
    PeerRequest forwarded = request;
    forwarded.forwarder = machine_;
    return queue_request(request.receiver, forwarded);
  }
  if (request.message.index() < kPeerRequestTypeCount) {
    links_[request.sender].reply_channel_id = channel_id;
    links_[request.sender].reply_forwarder = request.forwarder;
  }
  handlers_.on_message(request.sender, request.message);
}

// Without an overload, it is so by the time of the next heartbeat.
bool PeerTransport::is_overdue(MachineIndex machine) {
  const Duration timeout = plan_.setup.timeouts.overload_factor * plan_.setup.settings.heartbeat_interval / 2;
  return links_[machine].first_unanswered_time < get_monotonic_time() - timeout;
}

// More late machines are no broken links but an overload or an outage, which forwarding would spread to the voters.
bool PeerTransport::reserve_forwarding() {
  if (const Timestamp now = get_monotonic_time(); now >= forwarding_reset_time_) {
    forwarding_reset_time_ = now + plan_.setup.settings.heartbeat_interval;
    forwarded_count_ = 0;
  }
  return ++forwarded_count_ <= kMaxForwardedCount;
}

void PeerTransport::queue_request(MachineIndex machine, const PeerRequest& request, bool may_use_relay) {
  if (machine >= plan_.agents.size()) return;  // This machine lacks the configuration that has added it.
  Link& link = links_[machine];
  link.is_used = true;
  link.unsent_requests.push_back(encode_agent_request(request));
  if (may_use_relay) link.unanswered_heartbeat = link.unsent_requests.back();
  if (link.unsent_requests.size() > kMaxUnsentRequestCount) link.unsent_requests.pop_front();
  if (const Timestamp now = get_monotonic_time(); now >= link.reconnection_time) {
    link.reconnection_time = now + plan_.setup.timeouts.get_suspicion_timeout();
    const auto handle_connection = [&link] {
      if (link.unsent_requests.empty() && !link.unanswered_heartbeat.empty())
        link.connection->send_frame(link.unanswered_heartbeat);
      send_requests(link);
    };
    AgentConnection::Handlers handlers{
        handle_connection, [this, machine](ByteSpan frame) { handle_reply(machine, decode_agent_reply(frame)); }};
    link.connection = may_use_relay ? router_.connect_to_machine(machine, plan_.agents[machine], std::move(handlers))
                                    : get_platform().get_transport().connect_to_agent(loop_, plan_.agents[machine],
                                                                                      secret_, std::move(handlers));
  }
  send_requests(link);
}

void PeerTransport::send_requests(Link& link) {
  for (; link.connection->is_connected() && !link.unsent_requests.empty(); link.unsent_requests.pop_front())
    link.connection->send_frame(link.unsent_requests.front());
}

// A former controller would keep one to each machine.
void PeerTransport::close_idle_connections() {
  for (auto& [machine, link] : links_) {
    if (!std::exchange(link.is_used, false))
      link = {.reply_channel_id = link.reply_channel_id, .reply_forwarder = link.reply_forwarder};
  }
}

void PeerTransport::handle_reply(MachineIndex machine, AgentReply reply) {
  const ControlTimeouts& timeouts = plan_.setup.timeouts;
  Link& link = links_[machine];
  link.first_unanswered_time = kNever;
  link.unanswered_heartbeat.clear();
  // The connection must outlive this handler, also if the process is paused in it.
  const Timestamp reconnection_time = std::exchange(link.reconnection_time, kNever);
  auto* message = std::get_if<PeerMessage>(&reply);
  if (auto* report = std::get_if<MachineReport>(message)) report->relay_delay = link.connection->get_relay_delay();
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
    link.connection->send_frame(encode_agent_request(std::move(*join_request)));
  }
}

}  // namespace lomond
