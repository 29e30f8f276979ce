// A command's connection to one `lomond node`.
#pragma once

#include "cluster/agent/agent.h"

namespace lomond {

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
  // The same for one of many machines.
  RemoteMachine(EventLoop& loop, RelayRouter& router, MachineIndex machine, Endpoint endpoint,
                const AgentRequest& first_request, Duration loss_timeout, Handlers handlers);

  void handle_command(const MachineCommand& command) override { send_request(command); }
  void send_request(const AgentRequest& request);
  // Returns the time since the last frame, which is at most one heartbeat interval too high, or nullopt if the latest
  // connection has had none. A stall of this process does not count.
  std::optional<Duration> get_silence() const { return has_answered_ ? std::optional(silence_) : std::nullopt; }

 private:
  RemoteMachine(EventLoop& loop, const AgentRequest& first_request, Duration loss_timeout, Handlers handlers);

  AgentConnection::Handlers make_connection_handlers();
  void schedule_heartbeat();
  void handle_frame(ByteSpan frame);
  void send_heartbeat();

  const AgentRequest& first_request_;
  Handlers handlers_;
  const Duration loss_timeout_;
  const Duration heartbeat_interval_;
  std::unique_ptr<AgentConnection> connection_;
  Timer heartbeat_timer_;
  Duration silence_ = 0;
  bool has_answered_ = false;
};

// Logs the error and returns nullopt if the machine's name does not resolve. The others can run without it.
std::optional<Endpoint> find_agent(const MachineSpec& machine);

// A machine that runs answers within this time.
inline constexpr Duration kQueryTimeout = 2 * kSecond;

// Passes each machine's first reply to `request` to on_reply. Returns when all have answered or is_done returns true.
// A stall of this process does not count in `elapsed`.
void query_machines(const ClusterFile& cluster, const AgentRequest& request,
                    const std::function<void(MachineIndex, const AgentReply&)>& on_reply,
                    const std::function<bool(Duration elapsed)>& is_done);

// Asks each machine for its core_count. One that does not answer is absent, and gets the lowest count of the others.
// Machines may be starting, so this waits for the long timeout if more than a few are missing, or all that have a role.
void fetch_core_counts(ClusterFile& cluster, ControlTimeouts timeouts, bool has_journal);

}  // namespace lomond
