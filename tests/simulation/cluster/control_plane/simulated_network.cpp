#include "tests/simulation/cluster/control_plane/simulated_network.h"

#include "base/log.h"
#include "io/io_intervals.h"

namespace lomond {
namespace {
constexpr Duration kFirstRetransmissionTimeout = 200 * kMillisecond;
constexpr Duration kMaxRetransmissionTimeout = 120 * kSecond;
}  // namespace

struct SimulatedNetwork::Packet {
  enum class Kind : std::uint8_t { kOpen, kData, kClose };

  Kind kind = Kind::kData;
  std::vector<Bytes> frames;
  Timestamp arrival_time = 0;
};

// One direction of a connection.
struct SimulatedNetwork::Pipe {
  SimulatedHost& sender;
  SimulatedHost& receiver;
  Endpoint server;
  std::shared_ptr<Pipe> reverse;  // Until the server has accepted the connection.
  Socket* destination = nullptr;
  std::weak_ptr<Pipe> opposite;
  std::deque<Packet> packets;
  Duration retransmission_timeout = kFirstRetransmissionTimeout;
};

// One end of a connection. As in Connection, the frames of one pass of the loop share a packet.
class SimulatedNetwork::Socket {
 public:
  Socket(SimulatedNetwork& network, EventLoop& loop, std::shared_ptr<Pipe> output, std::shared_ptr<Pipe> input,
         std::function<void(const Packet&)> on_packet)
      : on_packet(std::move(on_packet)),
        network_(network),
        output_(std::move(output)),
        input_(std::move(input)),
        flush_timer_(loop, [this] { send_packet({.frames = std::exchange(frames_, {})}); }) {
    input_->destination = this;
    ++output_->sender.connection_count;
  }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() {
    input_->destination = nullptr;
    --output_->sender.connection_count;
    if (output_->sender.is_powered) {
      send_packet({Packet::Kind::kClose});
    } else {
      output_->packets.clear();
    }
  }

  void send_packet(Packet packet) { network_.send_packet(output_, std::move(packet)); }
  void send_frame(ByteSpan frame) {
    frames_.emplace_back(frame.begin(), frame.end());
    if (!flush_timer_.is_scheduled()) flush_timer_.schedule_once(0);
  }

  const std::function<void(const Packet&)> on_packet;

 private:
  SimulatedNetwork& network_;
  const std::shared_ptr<Pipe> output_;
  const std::shared_ptr<Pipe> input_;
  std::vector<Bytes> frames_;
  Timer flush_timer_;
};

class SimulatedNetwork::Client final : public AgentConnection {
 public:
  Client(SimulatedNetwork& network, EventLoop& loop, Endpoint endpoint, Handlers handlers)
      : network_(network),
        loop_(loop),
        host_(network.get_current_host()),
        endpoint_(endpoint),
        handlers_(std::move(handlers)),
        connect_timer_(loop, [this] { open_socket(); }),
        close_timer_(loop, [this] { handle_close(); }) {
    open_socket();
  }

  bool is_connected() const override { return is_connected_; }
  void send_frame(ByteSpan frame) override {
    if (is_connected_) socket_->send_frame(frame);
  }
  void reconnect() override {
    if (is_connected_) close_timer_.schedule_once(0);
  }

 private:
  void open_socket() {
    SimulatedHost& server = network_.get_host(endpoint_.address);
    const auto input = std::make_shared<Pipe>(Pipe{server, host_, endpoint_});
    const auto output = std::make_shared<Pipe>(Pipe{host_, server, endpoint_, input});
    input->opposite = output;
    output->opposite = input;
    socket_.emplace(network_, loop_, output, input, std::bind_front(&Client::handle_packet, this));
    socket_->send_packet({Packet::Kind::kOpen});
  }

  void handle_packet(const Packet& packet) {
    if (packet.kind == Packet::Kind::kClose) return close_timer_.schedule_once(0);
    for (const Bytes& frame : packet.frames) handlers_.on_frame(frame);
    if (packet.kind != Packet::Kind::kOpen) return;
    is_connected_ = true;
    backoff_ = 0;
    handlers_.on_connect();
  }

  void handle_close() {
    socket_.reset();
    backoff_ = std::min(2 * backoff_ + 5 * kMillisecond, kMaxReconnectBackoff);
    connect_timer_.schedule_once(backoff_);
    if (std::exchange(is_connected_, false)) handlers_.on_disconnect();
  }

  SimulatedNetwork& network_;
  EventLoop& loop_;
  SimulatedHost& host_;
  const Endpoint endpoint_;
  const Handlers handlers_;
  std::optional<Socket> socket_;
  bool is_connected_ = false;
  Duration backoff_ = 0;
  Timer connect_timer_;
  Timer close_timer_;
};

class SimulatedNetwork::Server final : public AgentListener {
 public:
  Server(SimulatedNetwork& network, EventLoop& loop, Endpoint endpoint, Handlers handlers)
      : network_(network), loop_(loop), endpoint_(endpoint), handlers_(std::move(handlers)) {
    network.servers_[endpoint] = this;
  }
  ~Server() override { network_.servers_.erase(endpoint_); }

  // The kernel does this, also while the process is paused.
  void accept_connection(const std::shared_ptr<Pipe>& input) {
    const ChannelId id = ++last_id_;
    sockets_.try_emplace(id, network_, loop_, std::exchange(input->reverse, nullptr), input,
                         std::bind_front(&Server::handle_packet, this, id));
  }

  void send_frame(ChannelId id, ByteSpan frame) override {
    if (sockets_.contains(id)) sockets_.at(id).send_frame(frame);
  }
  void close_channel(ChannelId id) override {
    if (sockets_.erase(id) > 0) handlers_.on_close(id);
  }

 private:
  void handle_packet(ChannelId id, const Packet& packet) {
    if (packet.kind == Packet::Kind::kOpen) sockets_.at(id).send_packet({Packet::Kind::kOpen});
    for (const Bytes& frame : packet.frames) handlers_.on_frame(id, frame);
    if (packet.kind == Packet::Kind::kClose) close_channel(id);
  }

  SimulatedNetwork& network_;
  EventLoop& loop_;
  const Endpoint endpoint_;
  const Handlers handlers_;
  std::map<ChannelId, Socket> sockets_;
  ChannelId last_id_ = 0;
};

SimulatedNetwork::SimulatedNetwork(std::uint64_t seed) : random(seed) { replace_monotonic_clock(&now_); }
SimulatedNetwork::~SimulatedNetwork() { replace_monotonic_clock(nullptr); }

SimulatedHost& SimulatedNetwork::add_host(std::string name, std::uint32_t address) {
  return hosts_[address] = {std::move(name), address};
}

bool SimulatedNetwork::can_reach(const SimulatedHost& first, const SimulatedHost& second) const {
  return first.is_powered && second.is_powered && first.side == second.side &&
         !cut_links_.contains(std::minmax(first.address, second.address));
}

void SimulatedNetwork::cut_link(const SimulatedHost& first, const SimulatedHost& second) {
  if (&first != &second) cut_links_.insert(std::minmax(first.address, second.address));
}

void SimulatedNetwork::repair_links() {
  cut_links_.clear();
  for (auto& [address, host] : hosts_) host.side = 0;
}

void SimulatedNetwork::schedule_action(Duration delay, EventLoop::Callback action) {
  actions_.emplace(now_ + delay, std::move(action));
}

void SimulatedNetwork::set_current_host(SimulatedHost& host) {
  current_host_ = &host;
  set_log_name(fmt::format("{}@{}ms", host.name, now_ % (100'000 * kSecond) / kMillisecond));
}

void SimulatedNetwork::run_in_process(SimulatedHost& host, const EventLoop::Callback& event) {
  if (host.pause_end_time != 0) return host.pending_events.push_back(event);
  set_current_host(host);
  event();
  if (host.loop != nullptr) host.loop->run_due_timers();
  host.after_pass();
  if (host.loop == nullptr || host.loop->get_next_timer_time() >= host.wakeup_time) return;
  host.wakeup_time = host.loop->get_next_timer_time();
  schedule_action(host.wakeup_time - now_, [this, &host] {
    if (host.wakeup_time > now_) return;
    host.wakeup_time = kNever;
    run_in_process(host, [] {});
  });
}

void SimulatedNetwork::pause_process(SimulatedHost& host, Duration duration) {
  host.pause_end_time = now_ + duration;
  schedule_action(duration, [this, &host] {
    if (host.pause_end_time != now_) return;
    host.pause_end_time = 0;
    run_in_process(host, [] {});
    while (!host.pending_events.empty()) {
      const EventLoop::Callback event = std::move(host.pending_events.front());
      host.pending_events.pop_front();
      run_in_process(host, event);
    }
  });
}

void SimulatedNetwork::end_process(SimulatedHost& host) {
  host.loop = nullptr;
  host.wakeup_time = kNever;
  host.pause_end_time = 0;
  host.pending_events.clear();
}

bool SimulatedNetwork::run_next_action(Timestamp deadline) {
  if (actions_.empty() || actions_.begin()->first > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  const auto action = actions_.extract(actions_.begin());
  now_ = action.key();
  action.mapped()();
  return true;
}

std::unique_ptr<AgentConnection> SimulatedNetwork::connect_to_agent(EventLoop& loop, Endpoint endpoint,
                                                                    const SecretKey&,
                                                                    AgentConnection::Handlers handlers) {
  return std::make_unique<Client>(*this, loop, endpoint, std::move(handlers));
}

std::unique_ptr<AgentListener> SimulatedNetwork::accept_connections(EventLoop& loop, Endpoint endpoint,
                                                                    const SecretKey&,
                                                                    AgentListener::Handlers handlers) {
  return std::make_unique<Server>(*this, loop, endpoint, std::move(handlers));
}

void SimulatedNetwork::send_packet(const std::shared_ptr<Pipe>& pipe, Packet packet) {
  for (SimulatedHost* host : {&pipe->sender, &pipe->receiver}) {
    ++host->packet_count;
    for (const Bytes& frame : packet.frames) host->byte_count += frame.size();
  }
  packet.arrival_time = now_ + max_latency / 2 + static_cast<Duration>(random.draw_below(max_latency / 2)) +
                        (&pipe->sender == &pipe->receiver ? 0 : pipe->sender.link_delay);
  pipe->packets.push_back(std::move(packet));
  if (pipe->packets.size() == 1) schedule_delivery(pipe, pipe->packets.front().arrival_time - now_);
}

void SimulatedNetwork::schedule_delivery(const std::shared_ptr<Pipe>& pipe, Duration delay) {
  schedule_action(delay, [this, pipe] { deliver_packets(pipe); });
}

void SimulatedNetwork::deliver_packets(const std::shared_ptr<Pipe>& pipe) {
  if (pipe->packets.empty()) return;
  // Closing a socket that has not connected sends nothing more.
  if (pipe->reverse && pipe->packets.back().kind == Packet::Kind::kClose) return pipe->packets.clear();
  if (!can_reach(pipe->sender, pipe->receiver) || random.draw_boolean(loss_probability)) {
    const Duration timeout = pipe->retransmission_timeout;
    pipe->retransmission_timeout = std::min(2 * timeout, kMaxRetransmissionTimeout);
    return schedule_delivery(pipe, timeout);
  }
  pipe->retransmission_timeout = kFirstRetransmissionTimeout;
  if (pipe->reverse && servers_.contains(pipe->server)) servers_.at(pipe->server)->accept_connection(pipe);
  std::vector<Packet> packets;
  for (; !pipe->packets.empty() && pipe->packets.front().arrival_time <= now_; pipe->packets.pop_front())
    packets.push_back(std::move(pipe->packets.front()));
  if (!pipe->packets.empty()) schedule_delivery(pipe, pipe->packets.front().arrival_time - now_);
  for (Packet& packet : packets) {
    if (pipe->destination == nullptr) {
      const std::shared_ptr<Pipe> opposite = pipe->opposite.lock();
      if (opposite && opposite->destination != nullptr) send_packet(opposite, {Packet::Kind::kClose});
      return;
    }
    run_in_process(pipe->receiver, [pipe, packet = std::move(packet)] {
      // The handler may destroy the socket.
      if (pipe->destination != nullptr) std::function(pipe->destination->on_packet)(packet);
    });
  }
}

}  // namespace lomond
