#include "cluster/remote_machine.h"

namespace lomond {
namespace {
constexpr int kHeartbeatsPerTimeout = 16;
}

RemoteMachine::RemoteMachine(EventLoop& loop, const MachineSpec& spec, const SecretKey& secret,
                             const AgentRequest& greeting, Duration loss_timeout, Handlers handlers)
    : handlers_(std::move(handlers)),
      channel_(
          loop, [endpoint = resolve_machine(spec)] { return endpoint; }, secret,
          [this, &greeting] {
            send_request(greeting);
            handlers_.on_connect();
          },
          [this](ByteSpan frame) {
            missed_heartbeat_count_ = 0;
            std::visit(
                Overloaded{[&](const std::string& reason) { handlers_.on_refusal(reason); },
                           [&](const MachineEvent& event) { handlers_.on_event(event); }, [](const Heartbeat&) {}},
                decode_value<AgentReply>(frame));
          }),
      heartbeat_timer_(loop, [this] {
        send_request(Heartbeat{});
        if (++missed_heartbeat_count_ % kHeartbeatsPerTimeout != 0) return;
        if (Channel* channel = channel_.get_channel()) channel->close("the machine does not answer");
        EventLoop::Callback(handlers_.on_loss)();
      }) {
  heartbeat_timer_.schedule_periodic(loss_timeout / kHeartbeatsPerTimeout);
}

bool RemoteMachine::is_responsive() const { return missed_heartbeat_count_ < kHeartbeatsPerTimeout / 2; }

void RemoteMachine::send_request(const AgentRequest& request) { channel_.send_message(get_program_hash(), request); }

}  // namespace lomond
