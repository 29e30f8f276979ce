#include "telemetry/profile_analysis.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

SessionRecord make_session(std::string strategy, SessionPath path, CounterTotals seconds) {
  for (auto& [name, value] : seconds) value *= name.starts_with("cpu_ms") ? 1000 : kSecond;
  return {.strategy = std::move(strategy), .path = path, .machine = "first", .counters = std::move(seconds)};
}

TEST(ProfileAnalysisTest, RanksSessionsWithoutTheirWaitsForTheFeed) {
  RunMeasurements run;
  run.sessions = {make_session("idle", SessionPath::kLive, {{"compute_ns", 1}, {"feed_wait_ns", 99}}),
                  make_session("follower", SessionPath::kReplay, {{"compute_ns", 100}, {"cpu_ms.replay_worker", 2}}),
                  make_session("moved", SessionPath::kSim, {{"compute_ns", 30}, {"recovery_ns", 20}}),
                  make_session("remote", SessionPath::kLive, {{"exchange_wait_ns", 50}, {"commit_blocked_ns", 30}}),
                  make_session("quoter", SessionPath::kLive, {{"compute_ns", 10}, {"commit_blocked_ns", 80}})};
  run.sessions[2].unmeasured_time = 15 * kSecond;
  const RunProfile profile = analyze_run(run);
  std::vector<std::string> rows;
  for (const ProfileSession& session : profile.slowest_sessions)
    rows.push_back(session.strategy + " " + session.reason);
  EXPECT_EQ(rows,
            (std::vector<std::string>{"quoter commit", "remote gateway", "moved fault", "follower feed", "idle feed"}));
  EXPECT_EQ(profile.session_seconds.at("live").commit, 110);
}

TEST(ProfileAnalysisTest, PhaseOnSeveralMachinesCountsEachAtItsLastCompletion) {
  std::vector<Completion> completions;
  for (Duration index = 1; index <= 10; ++index) {
    for (const Duration time : {index * kSecond, kMillisecond})
      completions.push_back({"", std::to_string(index), time});
  }
  const auto summarize = [&] {
    const ProfilePhase phase = summarize_phase("live", "sessions", completions);
    return std::tuple(phase.unit, phase.finished_count, phase.p50_seconds, phase.p90_seconds, phase.last_seconds,
                      phase.last_name);
  };
  EXPECT_EQ(summarize(), std::tuple("machines", 10U, 5., 9., 10., "10"));
  completions[1].time = kNever;
  EXPECT_EQ(summarize(), std::tuple("machines", 9U, 6., 10., -1., "1"));
}

TEST(ProfileAnalysisTest, LimitIsTheGreatestBound) {
  HopHistograms histograms{};
  histograms.add_sample(CommitHop::kQuorum, 1 << 20);
  RunMeasurements run{.sessions = {{.strategy = "quoter", .counters = {{"dependent_commits", 10'000}}}},
                      .samples = {{.time = 100 * kSecond, .total = {.usage = {.idle = 400 * kSecond}}}},
                      .counters = {{"cpu_ms.engine", 20'000}},
                      .hop_latencies = histograms.take_latencies()};
  EXPECT_EQ(analyze_run(run).limit.resource, "commit");
  EXPECT_NEAR(analyze_run(run).limit.seconds, 10.5, 0.1);
  run.counters["cpu_ms.gateway"] = 40'000;
  EXPECT_EQ(analyze_run(run).limit.seconds, 15);
  run.sessions[0].counters["cpu_ms.sim_worker"] = 16'000;
  EXPECT_EQ(analyze_run(run).limit.resource, "session");
}

TEST(ProfileAnalysisTest, ComparesTheSlowestSessionsMachineWithTheOthers) {
  const auto make_latencies = [](Duration latency) {
    HopHistograms histograms{};
    for (const int factor : {1, 1, 1, 9}) histograms.add_sample(CommitHop::kQuorum, factor * latency);
    return histograms.take_latencies();
  };
  RunMeasurements run{.sessions = {make_session("follower", SessionPath::kReplay, {{"recovery_ns", 99}}),
                                   make_session("quoter", SessionPath::kLive, {{"commit_blocked_ns", 80}})},
                      .machines = {{"idle"}}};
  for (Duration index = 1; index <= 10; ++index)
    run.machines.push_back({.name = std::to_string(index), .hop_latencies = make_latencies(index * kMillisecond)});
  run.sessions[1].machine = "9";
  run.sessions[1].peer_machines = {"idle", "2"};
  run.sessions[1].hop_latencies = make_latencies(9 * kMillisecond);
  const RunProfile profile = analyze_run(run);
  std::vector<std::pair<std::string, std::uint64_t>> rows;
  for (const ProfileMachine& machine : profile.critical_machines) rows.emplace_back(machine.name, machine.commit_count);
  EXPECT_EQ(rows, (decltype(rows){{"9", 4}, {"idle", 0}, {"2", 4}}));
  EXPECT_NEAR(profile.slowest_sessions[1].commit_hops[0].mean_us, 27'000, 2'700);
  const std::array expected_quorums{6'000., 18'000., 30'000.};
  for (std::size_t index = 0; index < expected_quorums.size(); ++index)
    EXPECT_NEAR(profile.machine_quorums_us.at(index), expected_quorums[index], expected_quorums[index] / 10);
}

TEST(ProfileAnalysisTest, AdvisesPredictorsIfCommitsSetThePaceAndCoresAreIdle) {
  const auto get_advice = [](std::uint64_t commit_seconds, std::uint64_t commit_count, CounterTotals counters) {
    RunMeasurements run{
        .sessions = {make_session("quoter", SessionPath::kLive, {{"commit_blocked_ns", commit_seconds}})},
        .samples = {{.time = 100 * kSecond, .total = {.usage = {.idle = 400 * kSecond}}}},
        .counters = std::move(counters)};
    run.sessions[0].counters["dependent_commits"] = commit_count;
    return analyze_run(run).advice;
  };
  EXPECT_EQ(get_advice(80, 5000, {{"cpu_ms.sim_worker", 40'000}}),
            "Predictors would pay (cluster.predictor = true): live/quoter waited 80.0 s for commits, and the cores "
            "would need 30.0 s for the work with predictors.");
  EXPECT_EQ(get_advice(80, 5000, {{"cpu_ms.sim_worker", 70'000}}), "");
  EXPECT_EQ(get_advice(40, 5000, {}), "");
  EXPECT_EQ(get_advice(80, 50, {}), "");
  EXPECT_EQ(get_advice(80, 5000, {{"predicted_steps", 1}}), "");
}

TEST(ProfileAnalysisTest, UsageEndsWhenNineTenthsHaveFinished) {
  RunMeasurements run;
  for (int index = 0; index < 10; ++index) run.sessions.push_back({.seal_time = (index == 0 ? 40 : 10) * kSecond});
  run.samples = {{.time = 10 * kSecond, .total = {"", {.busy = 8 * kSecond, .idle = 2 * kSecond}, 3 * kSecond}},
                 {.time = 40 * kSecond, .total = {"", {.busy = 8 * kSecond, .idle = 32 * kSecond}, 3 * kSecond}}};
  run.counters["cpu_ms.engine"] = 6'000;
  const RunProfile profile = analyze_run(run);
  EXPECT_EQ(profile.other_cpu_seconds, 2);
  EXPECT_EQ(
      std::tuple(profile.usage_end_seconds, profile.usage.computing, profile.usage.sending, profile.usage.waiting),
      std::tuple(10., 0.5, 0.3, 0.2));
  EXPECT_EQ(profile.timeline.back().usage.waiting, 1);
}

}  // namespace
}  // namespace lomond
