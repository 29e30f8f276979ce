// Carries a launch's PeerMessages between agents. While a peer does not answer, they also travel through other voters,
// so that one broken link hides no machine from the controller. The controller reaches the voters directly, and the
// other machines through a RelayRouter.
#pragma once

#include <deque>

#include "cluster/agent/agent.h"

namespace lomond {

class PeerTransport {
 public:
  struct Handlers {
    std::function<void(MachineIndex sender, const PeerMessage&)> on_message;
    // Returns the request with which the machine can join the launch, if it should.
    std::function<std::optional<JoinLaunch>(MachineIndex, const LaunchAbsent&)> on_absence;
  };

  PeerTransport(EventLoop& loop, const SecretKey& secret, AgentListener& listener, const LaunchPlan& plan,
                MachineIndex machine, Handlers handlers);

  void send_message(MachineIndex receiver, const PeerMessage& message, std::span<const MachineIndex> voters);
  void handle_request(ChannelId channel_id, const PeerRequest& request);

 private:
  struct Link {
    std::unique_ptr<AgentConnection> connection;
    std::deque<Bytes> unsent_requests;
    Bytes unanswered_heartbeat;       // A new connection repeats it.
    bool is_used = false;             // Since the last check for idle connections.
    Timestamp reconnection_time = 0;  // A new connection is faster than the retransmissions after an outage.
    Timestamp first_unanswered_time = kNever;
    Timestamp next_join_time = 0;
    // A reply takes the way of the peer's last request.
    ChannelId reply_channel_id = 0;
    std::optional<MachineIndex> reply_forwarder;
  };

  bool is_overdue(MachineIndex machine);
  bool reserve_forwarding();
  void queue_request(MachineIndex machine, const PeerRequest& request, bool may_use_relay = false);
  void close_idle_connections();
  static void send_requests(Link& link);
  void handle_reply(MachineIndex machine, AgentReply reply);

  EventLoop& loop_;
  const SecretKey& secret_;
  AgentListener& listener_;
  const LaunchPlan& plan_;
  const MachineIndex machine_;
  const Handlers handlers_;
  RelayRouter router_;
  std::map<MachineIndex, Link> links_;
  Timestamp forwarding_reset_time_ = 0;
  int forwarded_count_ = 0;
  Timer idle_timer_;
};

}  // namespace lomond
