// An agent's membership in one launch, with its connections to the other machines and to launchers.
#pragma once

#include "cluster/control/agent.h"
#include "cluster/control/launch_member.h"

namespace lomond {

// A launcher's connection to an agent.
struct LaunchWatcher {
  std::uint64_t run_id = 0;
  Timestamp heartbeat_time = 0;
  Timestamp send_time = 0;
  bool has_final_progress = false;
  LaunchMember::Cursor cursor;

  bool is_present() const { return get_monotonic_time() - heartbeat_time < ControlTimeouts().get_suspicion_timeout(); }
};

// What the launches of one agent share.
struct AgentContext {
  EventLoop& loop;
  const SecretKey& secret;
  ChannelServer& server;
  std::map<ChannelServer::ChannelId, LaunchWatcher>& watchers;
  Endpoint first_node_endpoint;
};

class JoinedLaunch {
 public:
  JoinedLaunch(const AgentContext& agent, LaunchPlan plan, MachineIndex machine, Path directory);

  void handle_peer_request(ChannelServer::ChannelId channel_id, const PeerRequest& request);
  // Sends each watcher what is new, now and then periodically.
  void send_progress();
  // Stops the nodes. The launch expires when they have ended.
  void close_launch();
  // Whether it has not ended, and has a controller.
  bool is_running() const;
  // Whether nobody can have a use for it any more.
  bool has_expired() const;

  LaunchPlan& get_plan() { return plan_; }
  LaunchMember& get_member() { return member_; }
  const LaunchMember& get_member() const { return member_; }
  LaunchSummary get_summary() const;

 private:
  // Requests go out on this machine's own connection, and replies on the one that the peer used last.
  struct PeerLink {
    std::optional<ChannelClient> client;
    std::array<std::optional<PeerMessage>, kPeerRequestTypeCount> unsent_requests;  // The latest of each type.
    Timestamp reply_deadline = 0;  // A new connection is faster than the retransmissions after an outage.
    Timestamp next_invitation_time = 0;
    ChannelServer::ChannelId reply_channel_id = 0;
  };

  void send_to_peer(MachineIndex machine, const PeerMessage& message);
  void send_requests(MachineIndex machine);
  void handle_reply(MachineIndex machine, const AgentReply& reply);
  void invite_machine(MachineIndex machine);

  const AgentContext agent_;
  LaunchPlan plan_;
  const MachineIndex machine_;
  const Path directory_;
  std::map<MachineIndex, PeerLink> links_;
  Timer progress_timer_;
  LaunchMember member_;
  Timestamp running_time_ = get_monotonic_time();  // When the launch last was running.
  bool is_closed_ = false;
};

}  // namespace lomond
