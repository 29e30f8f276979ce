#include <gtest/gtest.h>

#include "base/log.h"
#include "tests/simulation/cluster/control_plane/simulated_deployment.h"
#include "tests/simulation/cluster/incidents.h"
#include "tests/support/seeds.h"

namespace lomond {
namespace {

using Outcome = SimulatedDeployment::Outcome;

// Hides the machines' logs, unless a test has a single seed.
class ControlPlaneTest : public testing::Test {
 protected:
  void SetUp() override {
    if (is_quiet_) testing::internal::CaptureStderr();
  }
  void TearDown() override {
    if (is_quiet_) testing::internal::GetCapturedStderr();
    unsetenv("LOMOND_PLANTED_BUG");
  }

 private:
  const bool is_quiet_ = get_test_seeds(2).size() != 1;
};

// From a tenth of `typical` to three times that.
Duration draw_duration(Random& random, Duration typical) {
  return typical / 10 + static_cast<Duration>(random.draw_below(3 * typical));
}

ControlSettings draw_control_settings(Random& random) {
  ControlSettings settings;
  for (Duration* duration :
       {&settings.min_slow_duration, &settings.shedding_interval, &settings.relay_batch_delay, &settings.relay_timeout,
        &settings.relay_return_interval, &settings.health_report_delay, &settings.dependency_check_interval,
        &settings.progress_interval_per_machine, &settings.launcher_poll_interval, &settings.cluster_file_poll_interval,
        &settings.cluster_file_settle_time})
    *duration = draw_duration(random, *duration);
  settings.min_status_interval = draw_duration(random, kSecond);
  settings.memory_reserve_share = 0.3 * random.draw_fraction();
  settings.machines_per_relay = 2 + random.draw_below(8);
  settings.max_hosts_per_split = 1 + random.draw_below(8);
  settings.max_immediate_exclusion_count = random.draw_below(4);
  settings.heartbeat_interval = static_cast<Duration>(200 + random.draw_below(450)) * kMillisecond;
  settings.tick_interval = static_cast<Duration>(25 + random.draw_below(175)) * kMillisecond;
  return settings;
}

class RandomDeployment {
 public:
  explicit RandomDeployment(std::uint64_t seed)
      : deployment_(seed, 6 + seed % 7, 1 + seed % 4, std::array{2, 3, 10}[seed % 3] * kSecond) {
    deployment_.settings = draw_control_settings(random_);
    deployment_.run.record_count = 40 + random_.draw_below(80);
    network_.max_latency = draw_duration(random_, 5 * kMillisecond);
    network_.loss_probability = random_.draw_boolean(0.3) ? 0.02 : 0;
    // Each run has only some kinds of faults, so that those meet each other often.
    const std::uint64_t enabled_kinds = random_.draw_bits() | random_.draw_bits();
    Duration time = 0;
    for (int count = 0; count < 12; ++count) {
      time += static_cast<Duration>(random_.draw_below(random_.draw_boolean(0.3) ? 50 * kMillisecond : 4 * kSecond));
      if (const std::size_t kind = random_.draw_below(kFaultKindCount); (enabled_kinds >> kind & 1) != 0)
        network_.schedule_action(time, [this, kind] { inject_fault(kind); });
    }
    // No deadline of a SIGTERM follows.
    repair_time_ = time + kMaxLeavingDuration + kSecond;
    network_.schedule_action(time + kSecond, [this] { repair_cluster(); });
    network_.schedule_action(repair_time_, [this] { repair_cluster(); });
  }

  // Repeats the command until it finishes. Returns the names of the rare situations that occurred.
  std::set<std::string> run_to_end() {
    std::set<std::string> situations;
    for (;;) {
      const bool is_repaired = deployment_.get_elapsed_time() > repair_time_;
      const Outcome outcome = deployment_.run_command();
      const ControlCounters& counters = deployment_.configuration.counters;
      for (const auto& [name, has_occurred] : std::initializer_list<std::pair<const char*, bool>>{
               {"attached", deployment_.attachment_count > 0},
               {"resumed", get_launch_number(deployment_.configuration.version) > 1},
               {"failed", outcome == Outcome::kFailed},
               {"handed_over", counters.sessions_handed_over > 0},
               {"forced_move", counters.sessions_moved > 0},
               {"new_controller", counters.controller_changes > 0},
               {"added_machine", !deployment_.configuration.added_machines.empty()},
               {"moved_replica", has_moved_replica(deployment_.configuration)},
               {"rebuilt_group", !deployment_.configuration.rebuilt_groups.empty()}}) {
        if (has_occurred) situations.insert(name);
      }
      if (outcome == Outcome::kFinished) break;
      // The operator does what the message says.
      if (is_repaired && destroyed_machine_ && deployment_.abandoned_disks.empty() &&
          deployment_.failure.find("--abandon-disk") != std::string::npos) {
        deployment_.abandoned_disks = {deployment_.agents[*destroyed_machine_].host.name};
        continue;
      }
      if (is_repaired) throw SimulationViolation("a command fails on a repaired cluster: {}", deployment_.failure);
      deployment_.run_for(static_cast<Duration>(random_.draw_below(5 * kSecond)));
    }
    deployment_.check_final_state();
    return situations;
  }

  std::uint64_t get_trace_hash() const { return deployment_.run.trace_hash; }

 private:
  static constexpr std::size_t kFaultKindCount = 18;

  void inject_fault(std::size_t kind) {
    const std::optional<std::size_t> controller = deployment_.find_controller();
    const std::size_t machine =
        controller && random_.draw_boolean(0.3) ? *controller : random_.draw_below(deployment_.agents.size());
    SimulatedHost& host = deployment_.agents[machine].host;
    log_info("fault {} at {} ms, on machine {}", kind, deployment_.get_elapsed_time() / kMillisecond, machine);
    switch (kind) {
      case 0:
        if (machine == destroyed_machine_) return;
        deployment_.kill_agent(machine);
        return deployment_.start_agent(machine);
      case 1:
        return deployment_.power_off(machine);
      case 2:
        return network_.pause_process(host, draw_duration(random_, 2 * kSecond));
      case 3:
        return network_.cut_link(host, draw_host());
      case 4:
        for (std::size_t count = 0; count < deployment_.agents.size() / 2; ++count) draw_host().side = 1;
        return;
      case 5:
        return repair_cluster();
      case 6:
        return deployment_.send_sigterm(machine);
      case 7:
        std::ignore = deployment_.add_machine();
        return;
      case 8:
        if (machine != 0 && !std::exchange(has_removed_machine_, true)) deployment_.remove_from_cluster_file(machine);
        return;
      case 9:
        deployment_.agents[machine].load.probe_time = 5;
        return;
      case 10:
        return deployment_.interrupt_launcher();
      case 11:
        return network_.pause_process(deployment_.launcher_host, draw_duration(random_, 2 * kSecond));
      case 12:
        if (machine == 0 || destroyed_machine_) return;
        destroyed_machine_ = machine;
        return deployment_.power_off(machine);
      case 13:
        deployment_.run.disks[host.address].is_full = true;
        return;
      case 15:
        deployment_.agents[machine].load.memory_size =
            SimulatedDeployment::kHostMemorySize * (1 + random_.draw_below(2));
        return;
      case 14:
        deployment_.launcher_host.side = 2;  // Its machine is lost, so nothing closes its connections.
        return deployment_.kill_launcher();
      default:
        return deployment_.kill_launcher();
    }
  }

  SimulatedHost& draw_host() {
    const std::size_t index = random_.draw_below(deployment_.agents.size() + 1);
    return index < deployment_.agents.size() ? deployment_.agents[index].host : deployment_.launcher_host;
  }

  void repair_cluster() {
    network_.repair_links();
    network_.loss_probability = 0;
    for (std::size_t machine = 0; machine < deployment_.agents.size(); ++machine) {
      deployment_.run.disks[deployment_.agents[machine].host.address].is_full = false;
      if (machine != destroyed_machine_) deployment_.start_agent(machine);
    }
  }

  SimulatedDeployment deployment_;
  SimulatedNetwork& network_ = deployment_.network;
  Random& random_ = network_.random;
  Duration repair_time_ = 0;
  std::optional<std::size_t> destroyed_machine_;
  bool has_removed_machine_ = false;
};

TEST_F(ControlPlaneTest, RepeatedCommandFinishesUnderRandomFaults) {
  constexpr std::uint64_t kDefaultSeedCount = 100;
  const std::vector<std::uint64_t> seeds = get_test_seeds(kDefaultSeedCount);
  std::map<std::string, int> counts;
  for (const std::uint64_t seed : seeds) {
    try {
      for (const std::string& situation : RandomDeployment(seed).run_to_end()) ++counts[situation];
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what() << "; reproduce with LOMOND_SEED_COUNT=1 LOMOND_FIRST_SEED=" << seed;
    }
  }
  for (const auto& [situation, count] : counts) fmt::print("{}={}\n", situation, count);
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* situation :
       {"attached", "resumed", "handed_over", "forced_move", "new_controller", "added_machine", "moved_replica"})
    EXPECT_GT(counts[situation], std::ssize(seeds) / 20) << situation;
}

TEST_F(ControlPlaneTest, SeedDeterminesTheRun) {
  const auto compute_trace_hash = [](std::uint64_t seed) {
    RandomDeployment deployment(seed);
    deployment.run_to_end();
    return deployment.get_trace_hash();
  };
  for (const std::uint64_t seed : {1, 2, 3}) EXPECT_EQ(compute_trace_hash(seed), compute_trace_hash(seed)) << seed;
}

bool finds_simulation_violation() {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    try {
      RandomDeployment(seed).run_to_end();
    } catch (const SimulationViolation& violation) {
      fmt::print("seed {}: {}\n", seed, violation.what());
      return true;
    }
  }
  return false;
}

TEST_F(ControlPlaneTest, CatchesPlantedBugs) {
  for (const char* bug : {"reuse_assignment_after_restart", "repeat_annotations", "finish_before_last_seal"}) {
    setenv("LOMOND_PLANTED_BUG", bug, 1);
    EXPECT_TRUE(finds_simulation_violation()) << bug;
  }
}

// Returns the counters of a run in which each machine but the tape's gets SIGTERM, after a new one has joined.
ControlCounters replace_all_machines() {
  constexpr std::size_t kMachineCount = 9;
  SimulatedDeployment deployment(1, kMachineCount, 4);
  deployment.settings.machines_per_relay = 4;
  deployment.run.record_count = 250;
  for (std::size_t machine = 1; machine < kMachineCount; ++machine) {
    const Duration time = static_cast<Duration>(machine) * 5 * kSecond;
    deployment.network.schedule_action(time, [&] { deployment.add_machine(); });
    deployment.network.schedule_action(time + 2 * kSecond, [&, machine] { deployment.send_sigterm(machine); });
  }
  EXPECT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
  EXPECT_EQ(get_launch_number(deployment.configuration.version), 1);
  for (std::size_t machine = 1; machine < kMachineCount; ++machine)
    EXPECT_FALSE(deployment.agents[machine].server) << machine;
  EXPECT_FALSE(deployment.run.has_lost_commits);
  return deployment.configuration.counters;
}

TEST_F(ControlPlaneTest, EveryMachineIsReplacedWithoutAFailover) {
  const ControlCounters counters = replace_all_machines();
  EXPECT_EQ(counters.node_failovers, 0);
  EXPECT_GE(counters.sessions_handed_over, 8);
  setenv("LOMOND_PLANTED_BUG", "exit_before_handover", 1);
  EXPECT_GT(replace_all_machines().node_failovers, 0);
}

// All voters are replaced by added machines, while the launcher is cut off from the machines of the start.
bool does_launcher_find_added_voters() {
  SimulatedDeployment deployment(1, 12, 1);
  deployment.run.record_count = 100;
  deployment.time_limit = 60 * kSecond;
  SimulatedNetwork& network = deployment.network;
  network.schedule_action(kSecond, [&] {
    for (int count = 0; count < 10; ++count) deployment.add_machine();
  });
  // The launcher sends the edit to the voters, and does not hear of the result.
  const std::function<void()> cut_when_added = [&] {
    if (deployment.find_peer(*deployment.find_controller())->get_configuration().added_machines.empty())
      return network.schedule_action(50 * kMicrosecond, cut_when_added);
    deployment.launcher_host.side = 1;
    deployment.agents[0].host.side = 2;  // It stays, but as no voter.
    for (std::size_t machine = 1; machine < 12; ++machine)
      network.schedule_action(static_cast<Duration>(machine) * kSecond,
                              [&, machine] { deployment.send_sigterm(machine); });
    network.schedule_action(20 * kSecond, [&] {
      for (std::size_t machine = 1; machine < 12; ++machine) deployment.power_off(machine);
      network.repair_links();
    });
  };
  network.schedule_action(2 * kSecond, cut_when_added);
  return deployment.run_command() == Outcome::kFinished && get_launch_number(deployment.configuration.version) == 1;
}

TEST_F(ControlPlaneTest, LauncherFindsVotersThatWereAddedWhileItWasCutOff) {
  EXPECT_TRUE(does_launcher_find_added_voters());
  setenv("LOMOND_PLANTED_BUG", "ignore_unknown_controller", 1);
  EXPECT_THROW(does_launcher_find_added_voters(), SimulationViolation);
}

TEST_F(ControlPlaneTest, MachineWithLowMemoryShedsHostsUntilItHasEnough) {
  constexpr std::uint64_t kHostSize = SimulatedDeployment::kHostMemorySize;
  for (const std::uint64_t other_size : {16 * kHostSize, 3 * kHostSize + kHostSize / 2}) {
    SimulatedDeployment deployment(1, 4, 6);
    deployment.run.record_count = 150;
    for (SimulatedDeployment::Agent& agent : deployment.agents) agent.load.memory_size = other_size;
    SimulatedDeployment::Agent& small = deployment.agents[1];
    small.load.memory_size = 3 * kHostSize / 2;
    const bool has_target = other_size > 4 * kHostSize;
    deployment.network.schedule_action(25 * kSecond, [&] {
      EXPECT_EQ(deployment.run.count_hosts(small.host.address), has_target ? 1 : 3);
      EXPECT_EQ(small.server->get_launches().begin()->second.get_member().get_memory_share(), has_target ? 1 : 0.5);
    });
    ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
    EXPECT_GT(deployment.get_elapsed_time(), 25 * kSecond);
    EXPECT_EQ(deployment.configuration.counters.sessions_handed_over > 0, has_target);
    EXPECT_EQ(deployment.configuration.counters.node_failovers, 0);
  }
}

TEST_F(ControlPlaneTest, CommandWithoutTheOutputDirectoryAttachesAndRestartsNoNode) {
  SimulatedDeployment deployment(1, 8, 2);
  deployment.network.schedule_action(kSecond, [&] { deployment.kill_launcher(); });
  ASSERT_EQ(deployment.run_command(), Outcome::kKilled);
  deployment.delete_output_directory();
  deployment.run_for(60 * kSecond);
  const std::size_t assignment_count = deployment.run.bound_nodes.size();
  EXPECT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
  EXPECT_EQ(deployment.attachment_count, 1);
  EXPECT_EQ(deployment.run.bound_nodes.size(), assignment_count);
}

TEST_F(ControlPlaneTest, LostRelayHidesNoMachineAndIsReplaced) {
  SimulatedDeployment deployment(1, 64, 2);
  deployment.run.record_count = 100;
  std::size_t lost_count = 0;
  const auto power_off_relays = [&] {
    std::size_t count = 0;
    for (std::size_t machine = 32; machine < 64; ++machine) {
      if (deployment.agents[machine].host.connection_count < 25) continue;
      deployment.power_off(machine);
      ++count;
    }
    EXPECT_TRUE(count == 1 || count == 2) << count;  // The launcher and the controller may have the same one.
    lost_count += count;
  };
  for (const Duration time : {3 * kSecond, 15 * kSecond}) deployment.network.schedule_action(time, power_off_relays);
  ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
  EXPECT_GE(lost_count, 2);
  EXPECT_EQ(deployment.configuration.counters.machines_excluded, lost_count);
}

TEST_F(ControlPlaneTest, VotersDoNotForwardHeartbeatsToAllLateMachines) {
  SimulatedDeployment deployment(1, 300, 2);
  deployment.run.record_count = 30;
  deployment.network.schedule_action(kSecond, [&] {
    for (std::size_t machine = 1; machine < 300; ++machine) {
      if (std::ranges::count(deployment.configuration.voters, machine) == 0)
        deployment.network.pause_process(deployment.agents[machine].host, 1400 * kMillisecond);
    }
  });
  deployment.network.schedule_action(2300 * kMillisecond, [&] {
    for (const MachineIndex voter : std::span(deployment.configuration.voters).subspan(1))
      EXPECT_LT(deployment.agents[voter].host.connection_count, 100) << voter;
  });
  EXPECT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
}

// A busy relay is late in sending its block's heartbeats and in reading the replies.
TEST_F(ControlPlaneTest, DelayOfARelaysWholeBlockExcludesNoMachine) {
  SimulatedDeployment deployment(1, 128, 2);
  for (std::size_t machine = 96; machine < 127; ++machine)
    deployment.agents[machine].host.link_delay = 6 * kMillisecond;
  ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
  EXPECT_EQ(deployment.configuration.counters.machines_excluded, 0);
}

TEST_F(ControlPlaneTest, SlowLinkOfARelayOrBehindOneExcludesOnlyThatMachine) {
  for (const std::size_t slow_machine : {127, 120}) {
    SimulatedDeployment deployment(1, 128, 2);
    deployment.agents[slow_machine].host.link_delay = 20 * kMillisecond;
    ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
    EXPECT_EQ(deployment.configuration.counters.machines_excluded, 1);
    EXPECT_EQ(deployment.configuration.machines[slow_machine].exclusion, Exclusion::kSlow);
  }
}

// The pauses begin before each step of the start. Machine 63 is a relay.
TEST_F(ControlPlaneTest, LateMachineDelaysTheStartOnlyBriefly) {
  int unjoined_count = 0;
  for (const std::size_t late_machine : {7, 63}) {
    for (Duration pause_time = 0; pause_time < 120 * kMillisecond; pause_time += 20 * kMillisecond) {
      SimulatedDeployment deployment(1, 100, 20);
      deployment.run.record_count = 20;
      deployment.network.schedule_action(
          pause_time, [&] { deployment.network.pause_process(deployment.agents[late_machine].host, 30 * kSecond); });
      ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
      // A machine that falls silent after it has joined delays only its own nodes, until the controller moves them.
      const bool has_joined = std::ranges::none_of(deployment.configuration.incidents, [](const Annotation& incident) {
        return incident.text.ends_with("it has not joined the run");
      });
      unjoined_count += has_joined ? 0 : 1;
      EXPECT_LT(deployment.startup_time, (has_joined ? 4 : 2) * kSecond)
          << "machine=" << late_machine << " pause_time=" << pause_time;
    }
  }
  EXPECT_GE(unjoined_count, 8);
}

TEST_F(ControlPlaneTest, RunsOnPartsOfAClusterChooseOtherControllers) {
  std::set<MachineIndex> controllers;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SimulatedDeployment deployment(seed, 100, 4);
    deployment.run.record_count = 20;
    for (std::size_t machine = 1; machine <= 4; ++machine)
      deployment.choice.start_names.push_back(deployment.agents[machine].host.name);
    ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
    for (const NodeAssignment& node : deployment.configuration.nodes)
      EXPECT_TRUE(node.machine <= 4 || node.machine == kNoMachine);
    controllers.insert(deployment.configuration.voters.front());
  }
  EXPECT_GE(controllers.size(), 4);
}

// The highest values of any machine or the launcher.
struct PeakTraffic {
  std::size_t connection_count = 0;
  std::uint64_t packets_per_second = 0;
  std::uint64_t bytes_per_second = 0;
};

// Measures the two seconds from start_time on.
void record_peak_traffic(SimulatedDeployment& deployment, Duration start_time, PeakTraffic& peak) {
  const auto visit_hosts = [&deployment](const std::function<void(SimulatedHost&)>& visit) {
    visit(deployment.launcher_host);
    for (SimulatedDeployment::Agent& agent : deployment.agents) visit(agent.host);
  };
  deployment.network.schedule_action(
      start_time, [=] { visit_hosts([](SimulatedHost& host) { host.packet_count = host.byte_count = 0; }); });
  deployment.network.schedule_action(start_time + 2 * kSecond, [=, &deployment, &peak] {
    visit_hosts([&](const SimulatedHost& host) {
      peak = {std::max(peak.connection_count, host.connection_count),
              std::max(peak.packets_per_second, host.packet_count / 2),
              std::max(peak.bytes_per_second, host.byte_count / 2)};
    });
    fmt::print("{} machines: at most {} connections, {} packets/s and {} kB/s\n", deployment.agents.size(),
               peak.connection_count, peak.packets_per_second, peak.bytes_per_second / 1000);
  });
}

TEST_F(ControlPlaneTest, ThousandMachinesHaveTheTrafficOfAHundred) {
  std::map<std::size_t, PeakTraffic> peaks;
  for (const std::size_t machine_count : {100, 300, 1000}) {
    SimulatedDeployment deployment(1, machine_count, 10);
    deployment.run.record_count = 20;
    record_peak_traffic(deployment, 2 * kSecond, peaks[machine_count]);
    ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
    EXPECT_LT(deployment.startup_time, kSecond);
  }
  EXPECT_LE(peaks[1000].connection_count, peaks[100].connection_count + 2);
  EXPECT_LE(peaks[1000].packets_per_second, peaks[100].packets_per_second * 5 / 4);
}

TEST_F(ControlPlaneTest, ThousandMachinesSurviveLossesDeparturesAndADeadLauncher) {
  SimulatedDeployment deployment(1, 1000, 10);
  SimulatedNetwork& network = deployment.network;
  deployment.run.record_count = 60;
  std::set<std::size_t> lost_machines;
  network.schedule_action(kSecond, [&] { deployment.kill_launcher(); });
  network.schedule_action(2 * kSecond, [&] {
    lost_machines = {*deployment.find_controller()};
    while (lost_machines.size() < 100) lost_machines.insert(1 + network.random.draw_below(999));
    for (const std::size_t machine : lost_machines) deployment.power_off(machine);
  });
  network.schedule_action(8 * kSecond, [&] {
    deployment.add_machine();
    deployment.send_sigterm(deployment.run.find_session_host({SessionPath::kLive, 0})->address % 65'536);
  });
  ASSERT_EQ(deployment.run_command(), Outcome::kKilled);
  deployment.run_for(2 * kSecond);
  ASSERT_EQ(deployment.run_command(), Outcome::kFinished) << deployment.failure;
  deployment.check_final_state();
  const Configuration& last = deployment.configuration;
  EXPECT_EQ(get_launch_number(last.version), 1);
  EXPECT_EQ(last.counters.controller_changes, 1);
  EXPECT_EQ(last.counters.machines_excluded, lost_machines.size());
  EXPECT_GT(last.counters.sessions_moved, 0);
  EXPECT_GT(last.counters.sessions_handed_over, 0);
  EXPECT_TRUE(has_moved_replica(last));
  EXPECT_EQ(last.added_machines.size(), 1);
}

}  // namespace
}  // namespace lomond
