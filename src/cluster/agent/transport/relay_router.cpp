#include "cluster/agent/transport/relay_router.h"

#include <set>

namespace lomond {
namespace {

constexpr int kChecksPerTimeout = 4;
// A relay buffers a copy of a frame for each machine of its block.
constexpr std::size_t kMaxRelayedFrameSize = 16 << 20;
// For a block's copies of a frame at 10 MB/s.
constexpr Duration kTransferTimePerByte = 100;

}  // namespace

// The connection to one relay. It is not used again once it has failed.
class RelayRouter::RelayClient {
 public:
  RelayClient(RelayRouter& router, Endpoint endpoint)
      : router_(router),
        endpoint_(endpoint),
        connection_(router.transport_.connect_to_agent(
            router.loop_, endpoint, router.secret_,
            {[this] { handle_connection(); }, [this](ByteSpan frame) { handle_reply(frame); },
             [this] { has_failed_ = true; }})) {}

  CircuitId open_circuit(Circuit& circuit);
  void close_circuit(CircuitId id) {
    circuits_.erase(id);
    send_command({.circuit = id, .action = CloseCircuit{}});
  }

  // The frames of a broadcast differ only at their ends.
  void send_frame(CircuitId id, ByteSpan frame) {
    const std::size_t prefix_size = std::ranges::mismatch(frame, last_frame_).in1 - frame.begin();
    last_frame_.resize(prefix_size);
    append_bytes(last_frame_, frame.subspan(prefix_size));
    send_command({.circuit = id, .action = CircuitFrame{prefix_size, frame.subspan(prefix_size)}});
  }

  bool has_failed() const { return has_failed_; }
  // The least of the last two periods.
  Duration get_round_trip() const { return std::min(round_trip_, previous_round_trip_); }
  void begin_period() { previous_round_trip_ = std::exchange(round_trip_, kNever); }

 private:
  void send_command(CircuitCommand command) {
    command.send_time = get_monotonic_time();
    if (!has_failed_) connection_->send_frame(encode_value(command));
  }

  void handle_connection();
  void handle_reply(ByteSpan frame);

  RelayRouter& router_;
  const Endpoint endpoint_;
  std::map<CircuitId, Circuit*> circuits_;
  CircuitId last_id_ = 0;
  Bytes last_frame_;
  Duration round_trip_ = kNever;
  Duration previous_round_trip_ = kNever;
  bool has_failed_ = false;
  const std::unique_ptr<AgentConnection> connection_;
};

class RelayRouter::Circuit {
 public:
  Circuit(std::shared_ptr<RelayClient> relay, Endpoint endpoint, AgentConnection::Handlers handlers)
      : relay_(std::move(relay)),
        endpoint_(endpoint),
        handlers_(std::move(handlers)),
        id_(relay_->open_circuit(*this)) {}
  Circuit(const Circuit&) = delete;
  Circuit& operator=(const Circuit&) = delete;
  ~Circuit() { relay_->close_circuit(id_); }

  void send_frame(ByteSpan frame) { relay_->send_frame(id_, frame); }

  void handle_event(const CircuitEvent& event, Duration delay) {
    delay_ = delay;
    is_connected_ = event.kind != CircuitEvent::Kind::kDisconnected;
    if (event.kind == CircuitEvent::Kind::kConnected) handlers_.on_connect();
    if (event.kind == CircuitEvent::Kind::kFrame) handlers_.on_frame(event.frame);
    if (!is_connected_) handlers_.on_disconnect();
  }

  Endpoint get_endpoint() const { return endpoint_; }
  Duration get_delay() const { return delay_; }
  bool is_connected() const { return is_connected_; }
  bool has_failed() const { return relay_->has_failed(); }

 private:
  const std::shared_ptr<RelayClient> relay_;
  const Endpoint endpoint_;
  const AgentConnection::Handlers handlers_;
  const CircuitId id_;
  Duration delay_ = 0;
  bool is_connected_ = false;
};

CircuitId RelayRouter::RelayClient::open_circuit(Circuit& circuit) {
  circuits_[++last_id_] = &circuit;
  send_command({.circuit = last_id_, .action = circuit.get_endpoint()});
  return last_id_;
}

void RelayRouter::RelayClient::handle_connection() {
  if (has_failed_) return;
  connection_->send_frame(router_.options_.opening_frame);
  for (const auto& [id, circuit] : circuits_) send_command({.circuit = id, .action = circuit->get_endpoint()});
}

void RelayRouter::RelayClient::handle_reply(ByteSpan frame) {
  const auto reply = decode_value<ControlRelayReply>(frame);
  const auto* batch = std::get_if<CircuitEventBatch>(&reply);
  has_failed_ |= batch == nullptr;
  if (has_failed_) return;
  round_trip_ = std::min(round_trip_, get_monotonic_time() - batch->echo_time);
  // A slow link of the relay delays both legs, and must not make its whole block look slow.
  const Duration extra_delay = 2 * get_round_trip() - router_.compute_median_round_trip();
  for (const CircuitEvent& event : batch->events) {
    if (!circuits_.contains(event.circuit)) continue;
    Circuit& circuit = *circuits_.at(event.circuit);
    circuit.handle_event(event, event.hold_time + (circuit.get_endpoint() == endpoint_ ? 0 : extra_delay));
  }
}

// Has a circuit, a direct connection, or both until one replaces the other.
class RelayRouter::Route final : public AgentConnection {
 public:
  Route(RelayRouter& router, MachineIndex machine, Endpoint endpoint, Handlers handlers)
      : router_(router),
        position_(router.routes_.emplace(machine, this)),
        endpoint_(endpoint),
        handlers_(std::move(handlers)) {}
  ~Route() override { router_.routes_.erase(position_); }

  bool is_connected() const override {
    return is_relayed_ ? circuit_->is_connected() : direct_ && direct_->is_connected();
  }
  Duration get_relay_delay() const override { return is_relayed_ ? circuit_->get_delay() : 0; }

  void send_frame(ByteSpan frame) override {
    if (!is_connected()) return;
    is_awaiting_ = true;
    has_large_frames_ |= frame.size() > kMaxRelayedFrameSize;
    if (!is_relayed_) return direct_->send_frame(frame);
    if (has_large_frames_) return reconnect();
    wait_time_ -=
        static_cast<Duration>(frame.size() * router_.options_.settings.machines_per_relay) * kTransferTimePerByte;
    circuit_->send_frame(frame);
  }

  void reconnect() override {
    if (direct_ && !is_relayed_) return direct_->reconnect();
    is_relayed_ = false;
    connect_directly();
  }

  void connect_directly() {
    if (direct_) return;
    const auto handle_connection = [this] {
      is_relayed_ = false;
      circuit_.reset();
      handlers_.on_connect();
    };
    direct_ = router_.transport_.connect_to_agent(
        router_.loop_, endpoint_, router_.secret_,
        {handle_connection, [this](ByteSpan frame) { handle_frame(frame); }, handlers_.on_disconnect});
  }

  void connect_through(std::shared_ptr<RelayClient> relay) {
    const auto handle_connection = [this] {
      if (!direct_ || !direct_->is_connected()) switch_to_circuit();
    };
    const auto handle_relayed_frame = [this](ByteSpan frame) {
      if (!is_relayed_) return;
      direct_.reset();
      handle_frame(frame);
    };
    const auto handle_disconnection = [this] {
      if (is_relayed_) handlers_.on_disconnect();
    };
    circuit_ = std::make_unique<Circuit>(std::move(relay), endpoint_,
                                         Handlers{handle_connection, handle_relayed_frame, handle_disconnection});
  }

  // Counting calls instead of reading a clock keeps a stall of this process from looking like one of all relays.
  void check_progress(Duration interval) {
    if (!circuit_) return;
    if (direct_ && direct_->is_connected()) {
      // A frame in flight would be lost.
      if (circuit_->is_connected() && !circuit_->has_failed() && !is_awaiting_) switch_to_circuit();
      return;
    }
    if (is_awaiting_ || !is_connected()) wait_time_ += interval;
    if (circuit_->has_failed() || wait_time_ > router_.overload_factor_ * router_.options_.timeout) connect_directly();
  }

  bool is_new() const { return !direct_ && !circuit_; }
  bool is_relayed() const { return is_relayed_ && !direct_; }
  // Whether its machine has answered directly since the last call.
  bool take_direct_answer() { return std::exchange(has_answered_, false) && !is_relayed_ && !has_large_frames_; }
  void drop_unused_circuit() {
    if (direct_ && !is_relayed_) circuit_.reset();
  }
  MachineIndex get_machine() const { return position_->first; }
  Endpoint get_endpoint() const { return endpoint_; }

 private:
  void switch_to_circuit() {
    if (has_large_frames_) return;
    is_relayed_ = true;
    direct_.reset();
    wait_time_ = 0;
    handlers_.on_connect();
  }

  void handle_frame(ByteSpan frame) {
    is_awaiting_ = false;
    has_answered_ = true;
    wait_time_ = 0;
    handlers_.on_frame(frame);
  }

  RelayRouter& router_;
  const decltype(routes_)::iterator position_;
  const Endpoint endpoint_;
  const Handlers handlers_;
  std::unique_ptr<Circuit> circuit_;
  std::unique_ptr<AgentConnection> direct_;
  bool is_relayed_ = false;   // Frames use circuit_.
  bool is_awaiting_ = false;  // It has sent a frame since it has received one.
  bool has_answered_ = false;
  bool has_large_frames_ = false;
  Duration wait_time_ = 0;
};

RelayRouter::RelayRouter(EventLoop& loop, AgentTransport& transport, const SecretKey& secret, Options options)
    : loop_(loop),
      transport_(transport),
      secret_(secret),
      options_(std::move(options)),
      new_route_timer_(loop, [this] { choose_routes(false); }),
      return_timer_(loop, [this] { choose_routes(true); }),
      check_timer_(loop, [this] { check_routes(); }) {}

RelayRouter::~RelayRouter() { LOMOND_CHECK(routes_.empty(), "{} connections outlive their router", routes_.size()); }

std::unique_ptr<AgentConnection> RelayRouter::connect_to_machine(MachineIndex machine, Endpoint endpoint,
                                                                 AgentConnection::Handlers handlers) {
  new_route_timer_.schedule_once(0);
  return std::make_unique<Route>(*this, machine, endpoint, std::move(handlers));
}

// A new route takes a relay at once. A direct one returns to a relay only periodically, and if its machine answers.
void RelayRouter::choose_routes(bool is_periodic) {
  if (routes_.empty()) return;
  const std::size_t block_size = options_.settings.machines_per_relay;
  if (routes_.rbegin()->first < block_size) {
    for (const auto& [machine, route] : routes_) {
      if (route->is_new()) route->connect_directly();
    }
    return;
  }
  std::map<std::size_t, std::vector<Route*>> candidates;
  std::set<std::size_t> served_blocks;
  for (const auto& [machine, route] : routes_) {
    if (is_periodic) route->drop_unused_circuit();
    if (route->is_relayed()) served_blocks.insert(machine / block_size);
    if (route->is_new() || (is_periodic && route->take_direct_answer()))
      candidates[machine / block_size].push_back(route);
  }
  const auto get_rank = [this](const Route* route) {
    const MachineIndex machine = route->get_machine();
    return std::pair(machine < options_.loads.size() ? options_.loads[machine] : 0, kNoMachine - machine);
  };
  for (const auto& [block, routes] : candidates) {
    std::shared_ptr<RelayClient> relay = relays_[block].lock();
    if (!relay || relay->has_failed() || (is_periodic && !served_blocks.contains(block)))
      relays_[block] = relay =
          std::make_shared<RelayClient>(*this, std::ranges::min(routes, {}, get_rank)->get_endpoint());
    for (Route* route : routes) route->connect_through(relay);
  }
  for (const auto& [block, weak_relay] : relays_) {
    if (const auto relay = weak_relay.lock(); relay && is_periodic) relay->begin_period();
  }
  if (!check_timer_.is_scheduled()) check_timer_.schedule_periodic(options_.timeout / kChecksPerTimeout);
  if (!return_timer_.is_scheduled()) return_timer_.schedule_once(options_.settings.relay_return_interval);
}

void RelayRouter::check_routes() {
  if (routes_.empty()) check_timer_.cancel();
  for (const auto& [machine, route] : routes_) route->check_progress(options_.timeout / kChecksPerTimeout);
}

Duration RelayRouter::compute_median_round_trip() const {
  std::vector<Duration> round_trips;
  for (const auto& [block, weak_relay] : relays_) {
    if (const auto relay = weak_relay.lock(); relay && relay->get_round_trip() != kNever)
      round_trips.push_back(relay->get_round_trip());
  }
  std::ranges::sort(round_trips);
  return round_trips.empty() ? 0 : round_trips[(round_trips.size() - 1) / 2];
}

}  // namespace lomond
