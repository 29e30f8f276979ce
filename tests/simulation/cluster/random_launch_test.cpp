#include <gtest/gtest.h>

#include "tests/simulation/cluster/incidents.h"
#include "tests/simulation/cluster/simulated_launch.h"
#include "tests/support/seeds.h"

namespace lomond {
namespace {

// Half of the faults hit a controller.
MachineIndex draw_victim(SimulatedLaunch& launch) {
  for (MachineIndex index = 0; index < launch.machines.size(); ++index) {
    const std::optional<ControlPeer>& peer = launch.machines[index].peer;
    if (peer && peer->is_controller() && launch.random.draw_boolean(0.5)) return index;
  }
  return launch.random.draw_below(launch.machines.size());
}

// Bit i of `sides` is the side of machine i.
void split_network(SimulatedLaunch& launch, std::uint64_t sides) {
  launch.cut_links.clear();
  for (MachineIndex first = 0; first < launch.machines.size(); ++first) {
    for (MachineIndex second = 0; second < first; ++second) {
      if (((sides >> first ^ sides >> second) & 1) != 0) launch.cut_link(first, second);
    }
  }
}

void inject_random_fault(SimulatedLaunch& launch) {
  Random& random = launch.random;
  const MachineIndex index = draw_victim(launch);
  SimulatedMachine& machine = launch.machines[index];
  switch (random.draw_below(11)) {
    case 0:
      return machine.start_agent();
    case 1:
      for (SimulatedMachine& other : launch.machines) {
        if (!other.peer) other.start_agent();
      }
      return machine.power_off();
    case 2:
      machine.paused_until = launch.now + static_cast<Duration>(random.draw_below(8 * kSecond));
      return;
    case 3:
      machine.clock_rate = std::array{0.0, 0.5, 1.0, 1.0, 2.0}[random.draw_below(5)];
      return;
    case 4:
      return launch.cut_link(index,
                             (index + 1 + random.draw_below(launch.machines.size() - 1)) % launch.machines.size());
    case 5:
      return split_network(launch, random.draw_bits());
    case 6:
      machine.is_leaving = true;
      return;
    case 7:
      if (launch.machines.size() < 12) launch.add_machine();
      return;
    case 8:
      machine.load.probe_time = 1 + static_cast<Duration>(random.draw_below(5));
      machine.step_latency = 1e-3 * static_cast<double>(machine.load.probe_time);
      machine.background_time = random.draw_fraction();
      return;
    default:
      return launch.cut_links.clear();
  }
}

// A restarted voter needs a majority of the others. Without one, only a new launch helps, and the launcher starts
// one once there is no controller.
bool has_lost_voters(const SimulatedLaunch& launch) {
  const auto can_vote = [&](MachineIndex voter) {
    const Configuration& known = launch.machines[voter].peer->get_configuration();
    return known.version != 0 && known.machines[voter].incarnation == launch.machines[voter].incarnation;
  };
  // A voter may have accepted a change of the voters that nobody has committed.
  return launch.count_controllers() == 0 &&
         (!launch.get_latest().is_quorum(can_vote) || launch.has_proposal_without_quorum(can_vote));
}

void draw_settings(SimulatedLaunch& launch) {
  Random& random = launch.random;
  launch.setup.timeouts.failure = std::array{1, 3, 3, 5}[random.draw_below(4)] * kSecond;
  launch.setup.settings = {.heartbeat_interval = static_cast<Duration>(200 + random.draw_below(450)) * kMillisecond,
                           .tick_interval = static_cast<Duration>(25 + random.draw_below(175)) * kMillisecond,
                           .min_slow_duration = static_cast<Duration>(random.draw_below(10 * kSecond)),
                           .min_slowdown = 1 + 4 * random.draw_fraction(),
                           .machines_per_slow_machine = 1 + random.draw_below(16),
                           .min_critical_share = random.draw_fraction(),
                           .min_busy_share = random.draw_fraction(),
                           .min_gain = 0.2 * random.draw_fraction() - 0.05,
                           .min_eviction_gain = 0.02 * random.draw_fraction(),
                           .eviction_margin = 0.2 * random.draw_fraction(),
                           .machines_per_move = 1 + random.draw_below(8),
                           .move_interval = static_cast<Duration>(random.draw_below(10 * kSecond)),
                           .max_immediate_exclusion_count = random.draw_below(4),
                           .max_hosts_per_split = 1 + random.draw_below(8)};
}

// Returns the names of the rare situations that occurred.
std::vector<std::string> simulate_random_launch(std::uint64_t seed) {
  SimulatedLaunch launch(seed, 2 + seed % 2, 1 + seed / 2 % 2);
  draw_settings(launch);
  const std::vector<MachineIndex> first_voters = launch.get_latest().voters;
  for (auto& [session, stream] : launch.streams) {
    stream.step_count = static_cast<double>(launch.random.draw_below(300));
    if (launch.random.draw_boolean(0.2)) stream.reproducible_count = launch.random.draw_below(2000);
  }
  launch.loss_probability = 0.1 * launch.random.draw_fraction();
  launch.max_delay = static_cast<Duration>(launch.random.draw_below(kSecond));
  for (int count = 0; count < 25 && launch.get_latest().phase == RunPhase::kRunning; ++count) {
    launch.run_for(static_cast<Duration>(launch.random.draw_below(4 * kSecond)));
    inject_random_fault(launch);
  }

  launch.cut_links.clear();
  launch.loss_probability = 0;
  launch.max_delay = 0;
  for (SimulatedMachine& machine : launch.machines) {
    machine.clock_rate = 1;
    machine.paused_until = 0;
    machine.is_leaving = false;
    if (!machine.peer) machine.start_agent();
  }
  const auto has_converged = [&] { return launch.count_controllers() == 1 && launch.are_all_nodes_ready(); };
  const auto has_failed = [&] { return launch.get_latest().phase != RunPhase::kRunning; };
  if (!launch.run_until([&] { return has_converged() || has_failed(); }, 20 * kSecond) && !has_lost_voters(launch))
    throw Error("the launch neither converged nor ended");

  const Configuration& latest = launch.get_latest();
  std::vector<std::string> situations{has_failed() ? "failed" : has_converged() ? "converged" : "lost_voters"};
  if (launch.has_had_two_controllers) situations.emplace_back("two_controllers");
  if (!latest.added_nodes.empty()) situations.emplace_back("split_host");
  if (latest.counters.sessions_handed_over > 0) situations.emplace_back("handed_over");
  if (!latest.added_machines.empty()) situations.emplace_back("added_machine");
  if (latest.voters != first_voters) situations.emplace_back("replaced_voter");
  if (has_moved_replica(latest)) situations.emplace_back("moved_replica");
  return situations;
}

TEST(RandomLaunchTest, CommitsOneSequenceOfConfigurationsAndConverges) {
  constexpr std::uint64_t kDefaultSeedCount = 300;
  const std::vector<std::uint64_t> seeds = get_test_seeds(kDefaultSeedCount);
  std::map<std::string, int> counts;
  for (const std::uint64_t seed : seeds) {
    try {
      for (const std::string& situation : simulate_random_launch(seed)) ++counts[situation];
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what() << "; reproduce with LOMOND_SEED_COUNT=1 LOMOND_FIRST_SEED=" << seed;
    }
  }
  for (const auto& [situation, count] : counts) fmt::print("{}={}\n", situation, count);
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* situation : {"converged", "two_controllers", "split_host", "moved_replica", "handed_over",
                                "added_machine", "replaced_voter"})
    EXPECT_GT(counts[situation], std::ssize(seeds) / 4) << situation;
}

bool finds_control_violation() {
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    try {
      simulate_random_launch(seed);
    } catch (const ControlViolation& violation) {
      fmt::print("seed {}: {}\n", seed, violation.what());
      return true;
    } catch (const std::exception&) {
      continue;
    }
  }
  return false;
}

TEST(RandomLaunchTest, CatchesPlantedBugs) {
  for (const char* bug : {"accept_old_controller", "move_two_replicas", "ignore_former_voters"}) {
    setenv("LOMOND_PLANTED_BUG", bug, 1);
    EXPECT_TRUE(finds_control_violation()) << bug;
  }
  unsetenv("LOMOND_PLANTED_BUG");
}

// The voter that decided an election restarts, and then reaches only the previous controller and its last follower.
void simulate_restart_between_controllers() {
  SimulatedLaunch launch(1, 2);
  launch.run_for(3 * kSecond);
  const std::vector<MachineIndex> voters = launch.get_latest().voters;
  const std::uint64_t minority = 1 << voters[0] | 1 << voters[1];
  launch.machines[voters[0]].paused_until = launch.now + 5 * kSecond;
  split_network(launch, minority);
  launch.run_for(5 * kSecond);
  ASSERT_EQ(launch.count_controllers(), 2);
  launch.machines[voters[4]].start_agent();
  split_network(launch, minority | 1 << voters[4]);
  launch.run_for(5 * kSecond);
}

TEST(RandomLaunchTest, RestartedVoterAbstains) {
  EXPECT_NO_THROW(simulate_restart_between_controllers());
  setenv("LOMOND_PLANTED_BUG", "vote_after_restart", 1);
  EXPECT_THROW(simulate_restart_between_controllers(), ControlViolation);
  unsetenv("LOMOND_PLANTED_BUG");
}

}  // namespace
}  // namespace lomond
