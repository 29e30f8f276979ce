// The live feed's settings for one node, and its view of the wall clock.
#pragma once

#include "feed/feed_config.h"
#include "feed/tape_clock.h"
#include "roles/node/node_context.h"

namespace lomond {

// The latest clock from the coordinator, for any thread.
class SharedClock {
 public:
  void set_clock(const TapeClock& clock) {
    const std::scoped_lock lock(mutex_);
    clock_ = clock;
  }
  TapeClock get_clock() const {
    const std::scoped_lock lock(mutex_);
    return clock_;
  }

 private:
  mutable std::mutex mutex_;
  TapeClock clock_;
};

// Returns whether publishers send each live host its slices on request. No host then waits for the coordinator's
// window, which only tells the engines what to keep. See journal/decisions/independent-hosts.md.
inline bool are_hosts_independent(const NodeContext& context) {
  return context.get_spec().cluster.is_unicast && context.get_directory().get_publisher_count() > 0;
}

// The prefix of the run's session names.
inline std::string get_run_tag(std::uint64_t run_id) { return fmt::format("{:07X}", run_id >> 36); }

inline FeedNetwork make_feed_network(const NodeContext& context, const SharedClock& clock) {
  const ClusterPlan& plan = context.get_launch().plan;
  const RunSpec& spec = context.get_spec();
  const Endpoint own_endpoint =
      context.get_directory().get_resolver(context.get_node().role, context.get_node().role_index)();
  FeedNetwork network{get_run_tag(plan.record.run_id), spec.cluster.engines, own_endpoint.address};
  if (!spec.cluster.is_unicast) network.multicast = {plan.multicast_group, plan.multicast_ttl};
  network.pacing = context.get_clock_policy().make_pacing_clock([&clock] { return clock.get_clock().get_time(); });
  return network;
}

}  // namespace lomond
