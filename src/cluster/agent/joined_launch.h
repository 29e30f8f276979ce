// An agent's membership in one launch, with its connections to the other machines and to launchers.
#pragma once

#include "cluster/agent/launch_member.h"
#include "cluster/agent/peer_transport.h"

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
  AgentListener& listener;
  std::map<ChannelId, LaunchWatcher>& watchers;
  Endpoint first_node_endpoint;
  std::function<PlacedWork()> sum_other_work;
};

class JoinedLaunch {
 public:
  JoinedLaunch(const AgentContext& agent, LaunchPlan plan, MachineIndex machine, const Path& directory);

  // Sends each watcher what is new, now and then periodically.
  void send_progress();
  // For a launcher's heartbeat. In a large cluster, the progress then shares a relay's packet with the replies.
  void send_progress_if_nearly_due();
  // Stops the nodes. The launch expires when they have ended.
  void close_launch();
  // Whether it has not ended, and has a controller.
  bool is_running() const;
  // Whether nobody can have a use for it any more.
  bool has_expired() const;

  LaunchPlan& get_plan() { return plan_; }
  PeerTransport& get_transport() { return transport_; }
  LaunchMember& get_member() { return member_; }
  const LaunchMember& get_member() const { return member_; }
  LaunchSummary get_summary() const;

 private:
  void send_to_peer(MachineIndex machine, const PeerMessage& message);
  std::optional<JoinLaunch> handle_absence(MachineIndex machine, const LaunchAbsent& absence);

  const AgentContext agent_;
  LaunchPlan plan_;
  PeerTransport transport_;
  Timer progress_timer_;
  LaunchMember member_;
  Timestamp running_time_ = get_monotonic_time();  // When the launch last was running.
  Timestamp progress_time_ = 0;
  bool is_closed_ = false;
};

}  // namespace lomond
