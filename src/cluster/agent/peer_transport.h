// Carries a launch's PeerMessages between agents. While a peer does not answer, they also travel through other voters,
// so that one broken link hides no machine from the controller.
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

  PeerTransport(EventLoop& loop, const SecretKey& secret, const ChannelServer& server, const LaunchPlan& plan,
                MachineIndex machine, Handlers handlers)
      : loop_(loop), secret_(secret), server_(server), plan_(plan), machine_(machine), handlers_(std::move(handlers)) {}

  void send_message(MachineIndex receiver, const PeerMessage& message, std::span<const MachineIndex> voters);
  void handle_request(ChannelServer::ChannelId channel_id, const PeerRequest& request);

 private:
  struct Link {
    std::optional<ChannelClient> client;
    std::deque<AgentRequest> unsent_requests;
    Timestamp reconnection_time = 0;  // A new connection is faster than the retransmissions after an outage.
    Timestamp first_unanswered_time = kNever;
    Timestamp next_join_time = 0;
    // A reply takes the way of the peer's last request.
    ChannelServer::ChannelId reply_channel_id = 0;
    std::optional<MachineIndex> reply_forwarder;
  };

  bool is_overdue(MachineIndex machine);
  void queue_request(MachineIndex machine, PeerRequest request);
  static void send_requests(Link& link);
  void handle_reply(MachineIndex machine, const AgentReply& reply);

  EventLoop& loop_;
  const SecretKey& secret_;
  const ChannelServer& server_;
  const LaunchPlan& plan_;
  const MachineIndex machine_;
  const Handlers handlers_;
  std::map<MachineIndex, Link> links_;
};

}  // namespace lomond
