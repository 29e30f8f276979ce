#include "cluster/agent/transport/control_relay.h"

namespace lomond {

ControlRelay::ControlRelay(EventLoop& loop, AgentTransport& transport, const SecretKey& secret, Duration batch_delay,
                           std::function<void(ByteSpan)> send_reply)
    : loop_(loop),
      transport_(transport),
      secret_(secret),
      batch_delay_(batch_delay),
      send_reply_(std::move(send_reply)),
      batch_timer_(loop, [this] { send_batch(); }) {}

void ControlRelay::handle_command(ByteSpan encoding) {
  const auto command = decode_value<CircuitCommand>(encoding);
  const CircuitId circuit = command.circuit;
  clock_offset_ = command.send_time - get_monotonic_time();
  if (const auto* endpoint = std::get_if<Endpoint>(&command.action)) {
    circuits_[circuit] = transport_.connect_to_agent(
        loop_, *endpoint, secret_,
        {[this, circuit] { add_event(circuit, CircuitEvent::Kind::kConnected); },
         [this, circuit](ByteSpan frame) { add_event(circuit, CircuitEvent::Kind::kFrame, frame); },
         [this, circuit] { add_event(circuit, CircuitEvent::Kind::kDisconnected); }});
  } else if (const auto* frame = std::get_if<CircuitFrame>(&command.action)) {
    if (frame->prefix_size > last_frame_.size())
      throw Error("prefix_size={} exceeds the previous frame's {} bytes", frame->prefix_size, last_frame_.size());
    last_frame_.resize(frame->prefix_size);
    append_bytes(last_frame_, frame->suffix);
    if (circuits_.contains(circuit)) circuits_.at(circuit)->send_frame(last_frame_);
  } else {
    circuits_.erase(circuit);
  }
}

void ControlRelay::add_event(CircuitId circuit, CircuitEvent::Kind kind, ByteSpan frame) {
  events_.push_back({circuit, kind, get_monotonic_time(), {frame.begin(), frame.end()}});
  if (!batch_timer_.is_scheduled()) batch_timer_.schedule_once(batch_delay_);
}

void ControlRelay::send_batch() {
  const Timestamp now = get_monotonic_time();
  for (CircuitEvent& event : events_) event.hold_time = now - event.hold_time;
  send_reply_(encode_value(ControlRelayReply(CircuitEventBatch{now + clock_offset_, std::exchange(events_, {})})));
}

}  // namespace lomond
