// The part of `lomond node` that launchers and controllers talk to. It reaches its machine only through the Platform.
#pragma once

#include "cluster/agent/joined_launch.h"

namespace lomond {

class LaunchServer {
 public:
  // The services that are no part of a launch: readers, tasks, output files and deletions.
  struct Extension {
    // Receives every request first, and returns whether it has handled it. An exception refuses the request.
    std::function<bool(ChannelId, const AgentRequest&)> on_request = [](ChannelId, const AgentRequest&) {
      return false;
    };
    std::function<void(ChannelId)> on_close = [](ChannelId) {};
    std::function<bool()> has_tasks = [] { return false; };
  };

  // Nodes listen on the ports from endpoint.port + 2 on.
  LaunchServer(EventLoop& loop, const SecretKey& secret, std::string name, Endpoint endpoint, Path data_directory,
               Extension extension);

  // Asks the controllers to move this machine's work.
  void begin_leaving();
  bool has_left() const;

  void send_reply(ChannelId id, const AgentReply& reply) { listener_->send_frame(id, encode_agent_reply(reply)); }
  void close_channel(ChannelId id) { listener_->close_channel(id); }
  // Throws Error if the run is still running.
  void forget_run(std::uint64_t run_id);

  Path get_run_directory(std::uint64_t run_id) const { return data_directory_ / fmt::format("run-{:016x}", run_id); }
  Endpoint get_first_node_endpoint() const { return first_node_endpoint_; }
  // By run.
  const std::map<std::uint64_t, JoinedLaunch>& get_launches() const { return launches_; }

 private:
  void handle_frame(ChannelId id, ByteSpan frame);
  void handle_request(ChannelId id, const AgentRequest& request);
  void handle_heartbeat(ChannelId id);
  void handle_peer_request(ChannelId id, const PeerRequest& request);
  void join_launch(const JoinLaunch& request);
  void send_placement(ChannelId id, const FetchPlacement& request);
  void watch_run(ChannelId id, const WatchRun& watch);
  void close_launch(std::uint64_t run_id, LaunchNumber max_number);
  void check_launches();

  PlacedWork sum_placed_work(std::optional<std::uint64_t> omitted_run_id) const;
  std::vector<LaunchSummary> list_launches() const;
  JoinedLaunch* find_launch(std::uint64_t run_id) {
    return launches_.contains(run_id) ? &launches_.at(run_id) : nullptr;
  }
  JoinedLaunch& get_watched_launch(ChannelId id) { return launches_.at(watchers_.at(id).run_id); }
  LaunchNumber get_last_closed_launch(std::uint64_t run_id) const {
    return closed_launches_.contains(run_id) ? closed_launches_.at(run_id) : 0;
  }
  std::unique_ptr<RunStorage> open_storage(std::uint64_t run_id) const {
    return get_platform().open_storage(get_run_directory(run_id));
  }

  EventLoop& loop_;
  const SecretKey secret_;
  const std::string name_;
  const Endpoint first_node_endpoint_;
  const Path data_directory_;
  const Extension extension_;
  const std::uint32_t core_count_ = get_platform().count_cores();
  bool is_leaving_ = false;
  const std::unique_ptr<AgentListener> listener_;
  std::map<ChannelId, LaunchWatcher> watchers_;
  std::map<ChannelId, ControlRelay> relays_;
  std::map<std::uint64_t, JoinedLaunch> launches_;
  // By run. This keeps a controller that was cut off from reviving a launch.
  std::map<std::uint64_t, LaunchNumber> closed_launches_;
  Timer expiry_timer_;
};

}  // namespace lomond
