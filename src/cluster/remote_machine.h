// The launcher's connection to one `lomond node`.
#pragma once

#include "cluster/agent.h"

namespace lomond {

class RemoteMachine final : public Machine {
 public:
  struct Handlers {
    EventLoop::Callback on_connect;  // The machine runs no nodes at this point.
    EventHandler on_event;
    std::function<void(const std::string& reason)> on_refusal;
    EventLoop::Callback on_loss;  // It may destroy this object.
  };

  // Sends `greeting` on every connection. The machine is lost after loss_timeout without a reply. Each loss closes the
  // connection, and further connection attempts follow.
  RemoteMachine(EventLoop& loop, const MachineSpec& spec, const SecretKey& secret, const AgentRequest& greeting,
                Duration loss_timeout, Handlers handlers);

  void handle_command(const MachineCommand& command) override { send_request(command); }
  // Whether it has answered within half of the loss timeout.
  bool is_responsive() const;

 private:
  void send_request(const AgentRequest& request);

  Handlers handlers_;
  ChannelClient channel_;
  Timer heartbeat_timer_;
  int missed_heartbeat_count_ = 0;
};

}  // namespace lomond
