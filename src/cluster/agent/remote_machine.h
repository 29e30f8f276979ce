// A command's connection to one `lomond node`.
#pragma once

#include <set>
#include <span>

#include "cluster/agent/agent.h"

namespace lomond {

class RemoteMachine;

// What a command's connections to many machines share. It must outlive them.
class RemoteCluster {
 public:
  // See RelayRouter::Options and RemoteMachine.
  RemoteCluster(EventLoop& loop, const SecretKey& secret, const ControlSettings& settings, Duration relay_timeout,
                Duration loss_timeout, std::vector<double> loads = {});

  void set_overload_factor(int factor) { router_.set_overload_factor(factor); }

 private:
  friend class RemoteMachine;

  const Duration loss_timeout_;
  RelayRouter router_;
  std::map<MachineIndex, RemoteMachine*> machines_;
  Timer heartbeat_timer_;  // The heartbeats of one callback share a packet to each relay.
};

class RemoteMachine final : public Machine {
 public:
  struct Handlers {
    EventLoop::Callback on_connect;
    EventHandler on_event;
    std::function<void(const std::string& reason)> on_refusal;
    EventLoop::Callback on_loss;  // It may destroy this object.
    std::function<void(const TaskResult&)> on_task_result;
    std::function<void(const AgentReply&)> on_reply;  // Optional. It receives every reply first.
  };

  // Sends `first_request` on every connection. The machine is lost after loss_timeout without a reply. Each loss closes
  // the connection, and further connection attempts follow.
  RemoteMachine(EventLoop& loop, const MachineSpec& spec, const SecretKey& secret, const AgentRequest& first_request,
                Duration loss_timeout, Handlers handlers);
  // The same for one of many machines. Its on_loss must not destroy it.
  RemoteMachine(RemoteCluster& cluster, MachineIndex machine, Endpoint endpoint, const AgentRequest& first_request,
                Handlers handlers);
  ~RemoteMachine() override;

  void handle_command(const MachineCommand& command) override { send_request(command); }
  void send_request(const AgentRequest& request);
  // Returns the time since the last frame, which is at most one heartbeat interval too high, or nullopt if the latest
  // connection has had none. A stall of this process does not count.
  std::optional<Duration> get_silence() const { return has_answered_ ? std::optional(silence_) : std::nullopt; }

 private:
  friend class RemoteCluster;

  AgentConnection::Handlers make_connection_handlers();
  void handle_frame(ByteSpan frame);
  void send_heartbeat();

  const AgentRequest& first_request_;
  Handlers handlers_;
  const Duration loss_timeout_;
  std::unique_ptr<AgentConnection> connection_;
  std::optional<Timer> heartbeat_timer_;  // Absent in a RemoteCluster.
  RemoteCluster* cluster_ = nullptr;
  MachineIndex machine_ = 0;
  Duration silence_ = 0;
  bool has_answered_ = false;
};

// Logs the error and returns nullopt if the machine's name does not resolve. The others can run without it.
std::optional<Endpoint> find_agent(const MachineSpec& machine);

// A machine that runs answers within this time.
inline constexpr Duration kQueryTimeout = 2 * kSecond;
// A run starts at once without one machine in this many.
inline constexpr std::size_t kMachinesPerAbsentMachine = 10;
// A new run waits only this long for a few machines, after the others have answered. They join it later, as spares.
inline constexpr Duration kLateMachineTimeout = 500 * kMillisecond;

// Whether late_machines are few, also among the machines with the same roles.
bool can_start_without(std::span<const MachineSpec> machines, const std::set<MachineIndex>& late_machines);

// Passes each machine's first reply to `request` to on_reply. Returns when all have answered or is_done returns true.
// A stall of this process does not count in `elapsed`.
void query_machines(const ClusterFile& cluster, const AgentRequest& request,
                    const std::function<void(MachineIndex, const AgentReply&)>& on_reply,
                    const std::function<bool(Duration elapsed)>& is_done);

// Asks each machine for its core_count. One that does not answer is absent, and gets the lowest count of the others.
// Machines may be starting, so this waits for the long timeout if more than a few are missing, or all that have a role.
void fetch_core_counts(ClusterFile& cluster, ControlTimeouts timeouts, bool has_journal);

}  // namespace lomond
