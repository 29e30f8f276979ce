#include "cluster/launcher/progress/profile_recorder.h"

#include "base/log.h"
#include "base/profiling/activity_timer.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxSampleCount = 240;
constexpr Duration kMinProfileInterval = kSecond;
// Writing the profile takes at most one part in this many of the launcher's time.
constexpr int kProfileIntervalPerCost = 100;

// The start of the command, or of the launch to which it has attached.
Timestamp profile_start_time = get_monotonic_time();

Duration get_offset(Timestamp time) { return time == kNever ? kNever : time - profile_start_time; }

}  // namespace

void ProfileRecorder::add_seal(SessionAssignment session, Timestamp now) {
  seal_times_.try_emplace({session.path, session.strategy_index}, now);
}

void ProfileRecorder::update_profile(const RunStatus& status, double median_progress, Timestamp now) {
  profile_start_time = std::min(profile_start_time, tracker_.get_launch_time());
  if (configuration_.is_tape_journalled) history_.tape_time = std::min(history_.tape_time, now);
  const bool has_stopped = status.state != "running";
  if (has_stopped || history_.samples.empty() || now >= history_.samples.back().time + history_.sample_interval) {
    if (history_.samples.size() == kMaxSampleCount) {
      std::erase_if(history_.samples, [is_removed = false](const auto&) mutable { return is_removed = !is_removed; });
      history_.sample_interval *= 2;
    }
    ProgressSample& sample = history_.samples.emplace_back(now, status.progress, median_progress);
    for (const MachineRecord& machine : tracker_.list_machine_usage()) {
      sample.total.usage.add_usage(machine.usage);
      sample.total.send_time += machine.send_time;
    }
  }
  if (!has_stopped && now < history_.next_write_time) return;
  RunProfile profile = analyze_run(collect_measurements(now));
  profile.state = status.state;
  history_.next_write_time =
      now + std::max(kMinProfileInterval, kProfileIntervalPerCost * (get_monotonic_time() - now));
  write_run_profile(directory_, profile);
}

RunMeasurements ProfileRecorder::collect_measurements(Timestamp now) const {
  RunMeasurements run{.ready_nodes = list_ready_nodes(),
                      .tape_time = get_offset(history_.tape_time),
                      .sessions = history_.sessions,
                      .machines = tracker_.list_machine_usage(),
                      .samples = history_.samples,
                      .counters = tracker_.sum_counters(),
                      .hop_latencies = tracker_.sum_hop_latencies()};
  for (ProgressSample& sample : run.samples) sample.time = get_offset(sample.time);
  add_sessions(run.sessions, now);
  return run;
}

ProfileRecorder::History ProfileRecorder::take_history(Timestamp now) {
  history_.ready_nodes = list_ready_nodes();
  add_sessions(history_.sessions, now);
  return std::move(history_);
}

std::vector<Completion> ProfileRecorder::list_ready_nodes() const {
  if (!history_.ready_nodes.empty()) return history_.ready_nodes;
  std::vector<Completion> nodes;
  for (NodeIndex index = 0; index < std::min(plan_.setup.topology.size(), configuration_.nodes.size()); ++index) {
    if (const MachineIndex machine = configuration_.nodes[index].machine; machine != kNoMachine) {
      nodes.push_back({plan_.setup.topology[index].name, plan_.setup.machines[machine].name,
                       get_offset(tracker_.get_first_ready_time(index))});
    }
  }
  return nodes;
}

void ProfileRecorder::add_sessions(std::vector<SessionRecord>& sessions, Timestamp now) const {
  std::map<std::string, SessionTotals> totals = tracker_.sum_session_totals();
  const std::vector<std::vector<MachineIndex>> peer_machines = configuration_.list_peer_machines(plan_.setup);
  std::map<SessionAssignment, Timestamp> start_times;
  for (NodeIndex index = 0; index < plan_.setup.topology.size(); ++index) {
    for (const SessionAssignment session : plan_.setup.topology[index].sessions)
      start_times[session] = tracker_.get_first_ready_time(index);
  }
  for (NodeIndex index = 0; index < configuration_.nodes.size(); ++index) {
    const MachineIndex machine = configuration_.nodes[index].machine;
    if (machine == kNoMachine || configuration_.find_move_to(index) != nullptr) continue;
    for (const auto [path, strategy_index] : configuration_.list_sessions(plan_.setup, index)) {
      const std::string& name = plan_.cluster.record.spec.strategies[strategy_index].sim.strategy.name;
      const auto seal = seal_times_.find({path, strategy_index});
      const Timestamp seal_time = seal == seal_times_.end() ? kNever : seal->second;
      SessionTotals& session = totals[get_session_stream(get_name(path), name)];
      Duration unmeasured_time =
          session.machine_count > 1 ? std::min(seal_time, now) - std::min(start_times[{path, strategy_index}], now) : 0;
      for (const std::string_view counter : kActivityCounters)
        unmeasured_time -= static_cast<Duration>(session.counters[std::string(counter)]);
      sessions.push_back({name, path, plan_.setup.machines[machine].name, get_offset(seal_time),
                          std::max<Duration>(unmeasured_time, 0), std::move(session.counters),
                          std::move(session.hop_latencies), std::max<std::size_t>(session.machine_count, 1)});
      for (const MachineIndex peer : peer_machines.at(machine))
        sessions.back().peer_machines.push_back(plan_.setup.machines[peer].name);
    }
  }
}

void add_verdicts_to_profile(const RunArchive& archive, std::span<const Timestamp> verdict_times) {
  std::vector<Completion> verdicts;
  for (const StrategySpec& strategy : archive.get_spec().strategies)
    verdicts.push_back({strategy.sim.strategy.name, "", get_offset(verdict_times[verdicts.size()])});
  try {
    RunProfile profile = read_run_profile(archive.get_directory());
    profile.state = "finished";
    profile.phases.push_back(summarize_phase("verdicts", "strategies", std::move(verdicts)));
    profile.duration_seconds = to_seconds(get_offset(get_monotonic_time()));
    write_run_profile(archive.get_directory(), profile);
  } catch (const std::exception& error) {
    log_error("the profile lacks the verdicts: {}", error.what());
  }
}

}  // namespace lomond
