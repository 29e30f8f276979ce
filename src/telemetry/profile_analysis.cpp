#include "telemetry/profile_analysis.h"

#include <cmath>

#include "base/profiling/activity_timer.h"

namespace lomond {
namespace {

constexpr std::size_t kListedSessionCount = 10;
constexpr std::size_t kListedMachineCount = 5;
// The share of commits that count as unhindered.
constexpr double kIdleCommitShare = 0.01;
constexpr std::uint64_t kMinAdvisedCommitCount = 1000;

double round_share(double share) { return std::round(share * 1e4) / 1e4; }

double to_microseconds(Duration duration) { return std::round(static_cast<double>(duration) / 100) / 10; }

std::uint64_t get_count(const CounterTotals& counters, std::string_view name) {
  const auto entry = counters.find(std::string(name));
  return entry == counters.end() ? 0 : entry->second;
}

bool is_trading_path(SessionPath path) { return path == SessionPath::kLive || path == SessionPath::kSim; }

SessionSeconds divide_session_time(const SessionRecord& session) {
  const auto get_time = [&](Activity activity) {
    return static_cast<Duration>(get_count(session.counters, kActivityCounters[static_cast<std::size_t>(activity)]));
  };
  const Duration unblocked_time = get_time(Activity::kCompute);
  // A replay or check also waits for the stream that it follows, which counts as its feed.
  const Duration compute_time =
      is_trading_path(session.path) ? unblocked_time : std::min(unblocked_time, sum_cpu_time(session.counters));
  return {to_seconds(compute_time), to_seconds(get_time(Activity::kCommit)), to_seconds(get_time(Activity::kGateway)),
          to_seconds(get_time(Activity::kFeed) + unblocked_time - compute_time),
          to_seconds(get_time(Activity::kRecovery) + session.unmeasured_time)};
}

// Flow control makes every session last about as long as the slowest, so waits for the feed say nothing of its pace.
double get_own_seconds(const SessionSeconds& seconds) {
  return seconds.compute + seconds.commit + seconds.gateway + seconds.fault;
}

std::string find_reason(const SessionSeconds& seconds) {
  const std::array<std::pair<double, const char*>, 5> parts{{{seconds.compute, "compute"},
                                                             {seconds.commit, "commit"},
                                                             {seconds.gateway, "gateway"},
                                                             {seconds.feed, "feed"},
                                                             {seconds.fault, "fault"}}};
  return std::ranges::max(parts, {}, [](const auto& part) { return part.first; }).second;
}

std::vector<ProfileHop> summarize_hops(const HopLatencies& latencies) {
  std::vector<ProfileHop> hops;
  for (std::size_t index = 0; index < kCommitHopNames.size(); ++index) {
    const auto hop = static_cast<CommitHop>(index);
    if (const std::uint64_t count = latencies.count_samples(hop); count > 0) {
      hops.push_back({std::string(kCommitHopNames[index]), count, to_microseconds(latencies.get_percentile(hop, 0.5)),
                      to_microseconds(latencies.get_percentile(hop, 0.99)), to_microseconds(latencies.get_mean(hop))});
    }
  }
  return hops;
}

// Follows add_machines.
void add_sessions(const RunMeasurements& run, RunProfile& profile) {
  std::vector<std::pair<SessionSeconds, const SessionRecord*>> sessions;
  for (const SessionRecord& session : run.sessions) {
    const SessionSeconds seconds = sessions.emplace_back(divide_session_time(session), &session).first;
    if (!is_trading_path(session.path)) continue;
    SessionSeconds& sum = profile.session_seconds[std::string(get_name(session.path))];
    for (const auto member : {&SessionSeconds::compute, &SessionSeconds::commit, &SessionSeconds::gateway,
                              &SessionSeconds::feed, &SessionSeconds::fault})
      sum.*member = std::round((sum.*member + seconds.*member) * 1e3) / 1e3;
  }
  std::ranges::stable_sort(sessions, std::greater(), [](const auto& entry) { return get_own_seconds(entry.first); });
  sessions.resize(std::min(sessions.size(), kListedSessionCount));
  for (const auto& [seconds, session] : sessions) {
    profile.slowest_sessions.push_back(
        {session->strategy, std::string(get_name(session->path)), session->machine, find_reason(seconds), seconds,
         get_count(session->counters, "dependent_commits"), summarize_hops(session->hop_latencies),
         to_seconds(sum_cpu_time(session->counters)), session->machine_count});
    if (!profile.critical_machines.empty() || profile.slowest_sessions.back().commit_hops.empty()) continue;
    const auto add_machine = [&](const std::string& name) {
      const auto machine = std::ranges::find(profile.machines, name, &ProfileMachine::name);
      if (machine != profile.machines.end()) profile.critical_machines.push_back(*machine);
    };
    add_machine(session->machine);
    std::ranges::for_each(session->peer_machines, add_machine);
  }
}

UsageShares compute_shares(const MachineRecord& end, const MachineRecord& start = {}) {
  MachineUsage usage = end.usage;
  usage.add_usage(start.usage, -1);
  const auto get_share = [&](Duration time) {
    return round_share(static_cast<double>(time) / static_cast<double>(std::max<Duration>(usage.get_total(), 1)));
  };
  const Duration send_time = std::max<Duration>(std::min(end.send_time - start.send_time, usage.busy), 0);
  return {get_share(usage.busy - send_time), get_share(send_time), get_share(usage.disk_wait), get_share(usage.idle),
          get_share(usage.stolen)};
}

void add_usage(const RunMeasurements& run, double tail_seconds, RunProfile& profile) {
  const ProgressSample* end = nullptr;
  MachineRecord previous;
  for (const ProgressSample& sample : run.samples) {
    if (end == nullptr || tail_seconds < 0 || to_seconds(end->time) < tail_seconds) end = &sample;
    if (sample.total.usage.get_total() == previous.usage.get_total()) continue;
    profile.timeline.push_back({to_seconds(sample.time), round_share(sample.slowest_progress),
                                round_share(sample.median_progress), compute_shares(sample.total, previous)});
    previous = sample.total;
  }
  if (end != nullptr) {
    profile.usage_end_seconds = to_seconds(end->time);
    profile.usage = compute_shares(end->total);
  }
}

void add_machines(const RunMeasurements& run, RunProfile& profile) {
  std::vector<double> quorums;
  for (const MachineRecord& machine : run.machines) {
    const HopLatencies& hops = machine.hop_latencies;
    const ProfileMachine& added = profile.machines.emplace_back(
        machine.name, compute_shares(machine), hops.count_samples(CommitHop::kQuorum),
        to_microseconds(hops.get_mean(CommitHop::kQuorum)), to_microseconds(hops.get_mean(CommitHop::kFlush)));
    if (added.commit_count > 0) quorums.push_back(added.quorum_us);
  }
  std::ranges::sort(quorums);
  for (const std::size_t percentage : {10, 50, 90}) {
    if (quorums.size() > 1) profile.machine_quorums_us.push_back(quorums[quorums.size() * percentage / 100]);
  }
  std::vector<ProfileMachine>& machines = profile.busiest_machines = profile.machines;
  std::ranges::stable_sort(machines, std::greater(), [](const ProfileMachine& machine) {
    return machine.usage.computing + machine.usage.sending + machine.usage.stolen;
  });
  machines.resize(std::min(machines.size(), kListedMachineCount));
}

// Requires a sample.
double count_cores(const RunMeasurements& run) {
  return std::max(std::round(static_cast<double>(run.samples.back().total.usage.get_total()) /
                             static_cast<double>(std::max<Duration>(run.samples.back().time, 1))),
                  1.0);
}

// Predictors pay if commits take most of the slowest session's time, and the cores could do the work in half the time.
// Each strategy's two predictors cost at most twice the CPU time of its `sim` worker.
std::string advise_on_predictors(const RunMeasurements& run, const RunProfile& profile) {
  if (run.samples.empty() || profile.slowest_sessions.empty() || get_count(run.counters, "predicted_steps") > 0 ||
      get_count(run.counters, "started_predictors") > 0)
    return "";
  const ProfileSession& session = profile.slowest_sessions.front();
  const double cpu_seconds =
      to_seconds(sum_cpu_time(run.counters)) + 2e-3 * static_cast<double>(get_count(run.counters, "cpu_ms.sim_worker"));
  const double half_duration = profile.duration_seconds / 2;
  if (session.commit_count < kMinAdvisedCommitCount || session.seconds.commit < half_duration ||
      cpu_seconds / count_cores(run) > half_duration)
    return "";
  return fmt::format(
      "Predictors would pay (cluster.predictor = true): {}/{} waited {:.1f} s for commits, and the cores would need "
      "{:.1f} s for the work with predictors.",
      session.path, session.strategy, session.seconds.commit, cpu_seconds / count_cores(run));
}

// The greatest of three lower bounds on the time of the work so far.
ProfileLimit compute_limit(const RunMeasurements& run) {
  ProfileLimit limit;
  const auto add_bound = [&](Duration time, const char* resource, const auto& describe) {
    if (to_seconds(time) > limit.seconds) limit = {to_seconds(time), resource, describe()};
  };
  const Duration idle_commit = run.hop_latencies.get_percentile(CommitHop::kQuorum, kIdleCommitShare);
  for (const SessionRecord& session : run.sessions) {
    const std::uint64_t count = get_count(session.counters, "dependent_commits");
    add_bound(static_cast<Duration>(count) * idle_commit, "commit", [&] {
      return fmt::format("the {} serial commits of {}/{} at {:.0f} us, the quorum time of the fastest 1%", count,
                         get_name(session.path), session.strategy, to_microseconds(idle_commit));
    });
    add_bound(sum_cpu_time(session.counters), "session",
              [&] { return fmt::format("the CPU time of {}/{}", get_name(session.path), session.strategy); });
  }
  if (run.samples.empty()) return limit;
  const double core_count = count_cores(run);
  const Duration cpu_time = sum_cpu_time(run.counters);
  add_bound(static_cast<Duration>(static_cast<double>(cpu_time) / core_count), "cores",
            [&] { return fmt::format("{:.0f} CPU seconds on {:.0f} cores", to_seconds(cpu_time), core_count); });
  return limit;
}

ProfilePhase summarize_sessions(const RunMeasurements& run, const char* name, const auto& is_selected) {
  std::vector<Completion> seals;
  for (const SessionRecord& session : run.sessions) {
    if (is_selected(session.path))
      seals.push_back(
          {fmt::format("{}/{}", get_name(session.path), session.strategy), session.machine, session.seal_time});
  }
  return summarize_phase(name, "sessions", std::move(seals));
}

}  // namespace

double to_seconds(Duration duration) { return std::round(static_cast<double>(duration) / kMillisecond) / 1e3; }

ProfilePhase summarize_phase(std::string name, std::string unit, std::vector<Completion> completions) {
  std::map<std::string, Duration> machine_times;
  for (const Completion& completion : completions) {
    Duration& time = machine_times[completion.machine];
    time = std::max(time, completion.time);
  }
  if (machine_times.size() > 1) {
    unit = "machines";
    completions.clear();
    for (const auto& [machine, time] : machine_times) completions.push_back({machine, machine, time});
  }
  ProfilePhase phase{std::move(name), std::move(unit), completions.size()};
  if (completions.empty()) return phase;
  std::ranges::stable_sort(completions, {}, &Completion::time);
  const auto get_seconds = [&](std::size_t percentage) {
    const Duration time = completions[(completions.size() * percentage + 99) / 100 - 1].time;
    return time == kNever ? -1 : to_seconds(time);
  };
  phase.finished_count = completions.size() - std::ranges::count(completions, kNever, &Completion::time);
  phase.p50_seconds = get_seconds(50);
  phase.p90_seconds = get_seconds(90);
  phase.last_seconds = get_seconds(100);
  phase.last_name = completions.back().name;
  return phase;
}

RunProfile analyze_run(const RunMeasurements& run) {
  RunProfile profile{.duration_seconds = run.samples.empty() ? 0 : to_seconds(run.samples.back().time),
                     .machine_count = run.machines.size(),
                     .limit = compute_limit(run),
                     .commit_hops = summarize_hops(run.hop_latencies)};
  profile.phases = {summarize_phase("start-up", "nodes", run.ready_nodes),
                    summarize_phase("tape", "nodes", {{"sequencer", "", run.tape_time}}),
                    summarize_sessions(run, "sim", [](SessionPath path) { return path == SessionPath::kSim; }),
                    summarize_sessions(run, "live", [](SessionPath path) { return path == SessionPath::kLive; }),
                    summarize_sessions(run, "replays", std::not_fn(is_trading_path))};
  std::erase_if(profile.phases, [](const ProfilePhase& phase) { return phase.count == 0; });
  add_usage(run, summarize_sessions(run, "", [](SessionPath) { return true; }).p90_seconds, profile);
  for (const auto& [name, value] : run.counters) {
    if (name.starts_with(kCpuCounterPrefix))
      profile.cpu_seconds[name.substr(kCpuCounterPrefix.size())] = static_cast<double>(value) / 1e3;
  }
  if (!run.samples.empty())
    profile.other_cpu_seconds =
        to_seconds(std::max<Duration>(run.samples.back().total.usage.busy - sum_cpu_time(run.counters), 0));
  add_machines(run, profile);
  add_sessions(run, profile);
  profile.advice = advise_on_predictors(run, profile);
  return profile;
}

}  // namespace lomond
