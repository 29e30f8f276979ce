// An agent's service to a launcher or controller of a large cluster: it carries that client's connections to a block of
// machines, the *circuits*, over one connection, and merges their replies. It never interprets a frame.
#pragma once

#include "cluster/agent/transport/agent_transport.h"

namespace lomond {

using CircuitId = std::uint64_t;

struct CircuitFrame {
  std::size_t prefix_size = 0;  // The frame starts with that many bytes of the previous one, of whichever circuit.
  ByteSpan suffix;
};

struct CloseCircuit {};

struct CircuitCommand {
  CircuitId circuit = 0;
  Timestamp send_time = 0;
  std::variant<Endpoint, CircuitFrame, CloseCircuit> action;  // An endpoint opens the circuit.
};

struct CircuitEvent {
  enum class Kind : std::uint8_t { kConnected, kFrame, kDisconnected };

  CircuitId circuit = 0;
  Kind kind = Kind::kFrame;
  Duration hold_time = 0;  // In the relay.
  Bytes frame;
};

struct CircuitEventBatch {
  Timestamp echo_time = 0;  // The last command's send_time, plus the time since the relay has received it.
  std::vector<CircuitEvent> events;
};

// A string is an agent's refusal to be a relay.
using ControlRelayReply = std::variant<std::string, CircuitEventBatch>;

class ControlRelay {
 public:
  // An event waits up to batch_delay for others. send_reply receives encodings of ControlRelayReply.
  ControlRelay(EventLoop& loop, AgentTransport& transport, const SecretKey& secret, Duration batch_delay,
               std::function<void(ByteSpan)> send_reply);

  // `encoding` is that of a CircuitCommand.
  void handle_command(ByteSpan encoding);

 private:
  void add_event(CircuitId circuit, CircuitEvent::Kind kind, ByteSpan frame = {});
  void send_batch();

  EventLoop& loop_;
  AgentTransport& transport_;
  const SecretKey& secret_;
  const Duration batch_delay_;
  const std::function<void(ByteSpan)> send_reply_;
  std::map<CircuitId, std::unique_ptr<AgentConnection>> circuits_;
  Bytes last_frame_;
  Duration clock_offset_ = 0;         // Of the client's clock against this one, less the last command's latency.
  std::vector<CircuitEvent> events_;  // Until they are sent, hold_time is the time of arrival.
  Timer batch_timer_;
};

}  // namespace lomond
