// Virtual time, processes with event loops, and TCP connections between machines that can be cut off or powered off.
#pragma once

#include <deque>
#include <set>

#include "base/hash.h"
#include "cluster/agent/transport/agent_transport.h"

namespace lomond {

class SimulationViolation : public std::logic_error {
 public:
  template <typename... Types>
  explicit SimulationViolation(fmt::format_string<Types...> format, Types&&... values)
      : std::logic_error(fmt::format(format, std::forward<Types>(values)...)) {}
};

// A machine's kernel and its one process, which is an agent or the launcher.
struct SimulatedHost {
  std::string name;
  std::uint32_t address = 0;
  bool is_powered = true;
  int side = 0;  // Of a partition.
  Duration link_delay = 0;

  EventLoop* loop = nullptr;  // Of an agent.
  EventLoop::Callback after_pass = [] {};
  Timestamp wakeup_time = kNever;
  Timestamp pause_end_time = 0;
  std::deque<EventLoop::Callback> pending_events;  // During a pause.

  std::size_t connection_count = 0;
  std::uint64_t packet_count = 0;  // Sent and received, as are the bytes.
  std::uint64_t byte_count = 0;
};

// It replaces this thread's clock while it exists.
class SimulatedNetwork final : public AgentTransport {
 public:
  explicit SimulatedNetwork(std::uint64_t seed);
  ~SimulatedNetwork() override;

  SimulatedHost& add_host(std::string name, std::uint32_t address);
  SimulatedHost& get_host(std::uint32_t address) { return hosts_.at(address); }
  // The host whose process is running.
  SimulatedHost& get_current_host() const { return *current_host_; }
  bool can_reach(const SimulatedHost& first, const SimulatedHost& second) const;
  void cut_link(const SimulatedHost& first, const SimulatedHost& second);
  void repair_links();

  Timestamp get_time() const { return now_; }
  void schedule_action(Duration delay, EventLoop::Callback action);
  // Runs `event` in the host's process, and then the due timers. A pause defers it.
  void run_in_process(SimulatedHost& host, const EventLoop::Callback& event);
  void pause_process(SimulatedHost& host, Duration duration);
  // Call it before destroying the process's objects.
  static void end_process(SimulatedHost& host);
  void set_current_host(SimulatedHost& host);
  // Runs the next action and returns true, or advances the time to `deadline` if none precedes that.
  bool run_next_action(Timestamp deadline);

  std::unique_ptr<AgentConnection> connect_to_agent(EventLoop& loop, Endpoint endpoint, const SecretKey& secret,
                                                    AgentConnection::Handlers handlers) override;
  std::unique_ptr<AgentListener> accept_connections(EventLoop& loop, Endpoint endpoint, const SecretKey& secret,
                                                    AgentListener::Handlers handlers) override;

  Random random;
  Duration max_latency = kMillisecond;
  double loss_probability = 0;  // A lost packet is retransmitted.

 private:
  struct Packet;
  struct Pipe;
  class Socket;
  class Client;
  class Server;

  void send_packet(const std::shared_ptr<Pipe>& pipe, Packet packet);
  void schedule_delivery(const std::shared_ptr<Pipe>& pipe, Duration delay);
  void deliver_packets(const std::shared_ptr<Pipe>& pipe);

  Timestamp now_ = 1'000'000 * kSecond;
  std::multimap<Timestamp, EventLoop::Callback> actions_;
  std::map<std::uint32_t, SimulatedHost> hosts_;
  std::set<std::pair<std::uint32_t, std::uint32_t>> cut_links_;
  std::map<Endpoint, Server*> servers_;
  SimulatedHost* current_host_ = nullptr;
};

}  // namespace lomond
