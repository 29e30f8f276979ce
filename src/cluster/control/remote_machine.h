// The launcher's connection to one `lomond node`.
#pragma once

#include "cluster/control/agent.h"

namespace lomond {

class RemoteMachine final : public Machine {
 public:
  struct Handlers {
    EventLoop::Callback on_connect;  // The machine runs no nodes at this point.
    EventHandler on_event;
    std::function<void(const std::string& reason)> on_refusal;
    EventLoop::Callback on_loss;  // It may destroy this object.
    std::function<void(const TaskResult&)> on_task_result;
  };

  // Sends `first_request` on every connection. The machine is lost after loss_timeout without a reply. Each loss closes
  // the connection, and further connection attempts follow.
  RemoteMachine(EventLoop& loop, const MachineSpec& spec, const SecretKey& secret, const AgentRequest& first_request,
                Duration loss_timeout, Handlers handlers);

  void handle_command(const MachineCommand& command) override { send_request(command); }
  // Whether it has answered within half of the loss timeout.
  bool is_responsive() const { return silence_ < loss_timeout_ / 2; }
  // Returns the time since the last frame, which is at most one heartbeat interval too high, or nullopt if the latest
  // connection has had none. A stall of this process does not count.
  std::optional<Duration> get_silence() const { return has_answered_ ? std::optional(silence_) : std::nullopt; }
  // Returns 0 until the machine has answered a heartbeat.
  std::uint32_t get_core_count() const { return last_heartbeat_.core_count; }

 private:
  void send_request(const AgentRequest& request);
  void handle_frame(ByteSpan frame);
  void send_heartbeat();

  Handlers handlers_;
  const Duration loss_timeout_;
  const Duration heartbeat_interval_;
  ChannelClient channel_;
  Timer heartbeat_timer_;
  Heartbeat last_heartbeat_;
  Duration silence_ = 0;
  bool has_answered_ = false;
};

// Asks each machine for its core_count. One that does not answer within 2 s gets the lowest count of the others.
void fetch_core_counts(ClusterFile& cluster);

}  // namespace lomond
