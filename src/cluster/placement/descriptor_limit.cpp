#include "cluster/placement/descriptor_limit.h"

#include "base/error.h"

namespace lomond {
namespace {

// A page, a wake-up, both ends of the log's pipe, the process, and until it starts, the socket of an idle child.
constexpr std::size_t kDescriptorsPerHostedSession = 6;
constexpr std::size_t kFixedDescriptorCount = 128;
// Each further host builds books of its own.
constexpr std::uint32_t kMaxAddedHostCount = 16;

}  // namespace

void fit_hosts_to_descriptor_limit(RunSpec& spec, bool can_add_hosts, std::size_t max_descriptor_count) {
  const std::size_t strategy_count = spec.strategies.size();
  const std::size_t replay_count =
      strategy_count + 3 * std::ranges::count_if(spec.strategies, [](const StrategySpec& strategy) {
                         return strategy.sim != strategy.live;
                       });
  // The relays have a connection to each session, and a file for those that commit.
  const std::size_t relay_count = 4 * strategy_count + replay_count;
  std::uint32_t& host_count = spec.cluster.hosts;
  const auto count_descriptors = [&](std::size_t path_session_count) {
    return kFixedDescriptorCount + kDescriptorsPerHostedSession * ((path_session_count + host_count - 1) / host_count);
  };
  // A `replay` host takes over the relays while the `live` host restarts.
  while (can_add_hosts && host_count < kMaxAddedHostCount &&
         count_descriptors(replay_count) + relay_count > max_descriptor_count) {
    ++host_count;
  }
  const std::size_t needed_count =
      std::max(count_descriptors(replay_count), count_descriptors(strategy_count) + relay_count);
  if (needed_count > max_descriptor_count) {
    throw InputError(
        "{} strategies on {} hosts per path need {} open files in a process, and the hard limit is {}; raise `ulimit "
        "-Hn`",
        strategy_count, host_count, needed_count, max_descriptor_count);
  }
}

}  // namespace lomond
