#include "roles/host/machine_relays.h"

#include <sys/prctl.h>
#include <sys/stat.h>

#include "base/parallel.h"
#include "io/scheduler/bulk_pacer.h"
#include "journal/relay/commit_relay.h"
#include "journal/relay/round_policy.h"
#include "journal/stream_state.h"
#include "roles/host/host_intervals.h"

namespace lomond {
namespace {

// One thread would delay the records of more cores. In virtual time, a second relay also has a second round in flight.
constexpr std::size_t kCoresPerWallClockRelay = 16;
constexpr std::size_t kCoresPerRelay = 32;
// Of all `live` and `sim` streams of a host's strategies together.
constexpr std::size_t kTotalTailSize = 256 << 20;
constexpr std::size_t kMinTailSize = 128 << 10;
constexpr std::size_t kMaxTailSize = 16 << 20;

std::size_t get_relay_count(const NodeContext& context) {
  static const std::size_t core_count = get_core_count();
  const bool has_wall_clock = context.get_spec().clock == ClockMode::kWall;
  return std::max<std::size_t>(core_count / (has_wall_clock ? kCoresPerWallClockRelay : kCoresPerRelay), 1);
}

RelayConfig make_relay_config(const NodeContext& context) {
  const NodeSpec& node = context.get_node();
  const ClusterShape& shape = context.get_spec().cluster;
  const std::size_t strategy_count =
      std::max<std::size_t>(std::ranges::count(node.sessions, node.path, &SessionAssignment::path), 1);
  // The hosts of one group take turns in the replica that they spare.
  const std::uint32_t rank_in_group = node.role_index % shape.hosts / shape.journal_groups;
  return {.journal = context.get_directory().get_journal_address(),
          .standby_index = static_cast<int>(rank_in_group % journal::kReplicaCount),
          .tail_size = std::clamp(kTotalTailSize / (2 * strategy_count), kMinTailSize, kMaxTailSize),
          .host_id = context.get_launch().node_index,
          .read_ahead_progress = [&shape] {
            return journal::kProgressPerWindow * get_pacing_table().ahead_position / shape.window_slices;
          }};
}

}  // namespace

void start_machine_relays(NodeContext& context) {
  const Duration delay = context.get_node().path == SessionPath::kLive ? 0 : kRelayTakeoverDelay;
  for (std::uint32_t index = 0; index < get_relay_count(context); ++index) {
    start_thread([&context, delay, name = get_relay_name(context, index)] {
      pthread_setname_np(pthread_self(), "lomond-relay");
      FileDescriptor listener = acquire_relay_name(name, delay);
      context.mark_relay_owner();
      join_service_stage(Stage::kCommit);
      CommitRelay relay(std::move(listener), context.get_tasks(), make_relay_config(context));
      prctl(PR_SET_TIMERSLACK, kMicrosecond);  // The default would lengthen a round's hold by a quarter.
      for (;;) relay.run_once();
    });
  }
}

// The node table identifies the supervisor, also if several of them share a kernel.
std::string get_relay_name(const NodeContext& context, std::uint32_t strategy_index) {
  struct stat node_table{};
  check_system_call(fstat(kNodeTableDescriptor, &node_table), "fstat");
  return fmt::format("lomond-relay-{:x}-{}-{}", context.get_record().run_id, node_table.st_ino,
                     strategy_index % get_relay_count(context));
}

double read_session_position(const RingHeader& ring, const WorkerPage& page) {
  const SliceIndex index = page.low;
  auto slice_count = static_cast<double>(index);
  if (index > 0 && index < ring.catalog_size) {
    const Timestamp start_time = ring.end_times[index - 1];
    const Duration elapsed =
        std::clamp<Timestamp>(page.monitor.commit_time, start_time, ring.end_times[index]) - start_time;
    slice_count += static_cast<double>(elapsed) / static_cast<double>(ring.end_times[index] - start_time + 1);
  }
  return slice_count;
}

}  // namespace lomond
