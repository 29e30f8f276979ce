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

void ProfileRecorder::update_profile(const RunStatus& status, Timestamp now) {
  profile_start_time = std::min(profile_start_time, tracker_.get_launch_time());
  if (configuration_.is_tape_journalled) tape_time_ = std::min(tape_time_, now);
  const bool has_stopped = status.state != "running";
  if (has_stopped || samples_.empty() || now >= samples_.back().time + sample_interval_) {
    if (samples_.size() == kMaxSampleCount) {
      std::erase_if(samples_, [is_removed = false](const auto&) mutable { return is_removed = !is_removed; });
      sample_interval_ *= 2;
    }
    ProgressSample& sample = samples_.emplace_back(now, status.progress, tracker_.get_median_progress());
    for (const MachineRecord& machine : tracker_.list_machine_usage()) {
      sample.total.usage.add_usage(machine.usage);
      sample.total.send_time += machine.send_time;
    }
  }
  if (!has_stopped && now < next_write_time_) return;
  RunProfile profile = analyze_run(collect_measurements(now));
  profile.state = status.state;
  next_write_time_ = now + std::max(kMinProfileInterval, kProfileIntervalPerCost * (get_monotonic_time() - now));
  write_run_profile(directory_, profile);
}

RunMeasurements ProfileRecorder::collect_measurements(Timestamp now) const {
  RunMeasurements run{.tape_time = get_offset(tape_time_),
                      .machines = tracker_.list_machine_usage(),
                      .samples = samples_,
                      .counters = tracker_.sum_counters(),
                      .hop_latencies = tracker_.sum_hop_latencies()};
  for (ProgressSample& sample : run.samples) sample.time = get_offset(sample.time);
  for (NodeIndex index = 0; index < std::min(plan_.setup.topology.size(), configuration_.nodes.size()); ++index) {
    if (const MachineIndex machine = configuration_.nodes[index].machine; machine != kNoMachine) {
      run.ready_nodes.push_back({plan_.setup.topology[index].name, plan_.setup.machines[machine].name,
                                 get_offset(tracker_.get_first_ready_time(index))});
    }
  }
  add_sessions(run, now);
  return run;
}

void ProfileRecorder::add_sessions(RunMeasurements& run, Timestamp now) const {
  std::map<std::string, SessionTotals> totals = tracker_.sum_session_totals();
  for (NodeIndex index = 0; index < configuration_.nodes.size(); ++index) {
    const MachineIndex machine = configuration_.nodes[index].machine;
    if (machine == kNoMachine) continue;
    for (const auto [path, strategy_index] : configuration_.get_spec(plan_.setup, index).sessions) {
      const std::string& name = plan_.cluster.record.spec.strategies[strategy_index].sim.strategy.name;
      const auto seal = seal_times_.find({path, strategy_index});
      const Timestamp seal_time = seal == seal_times_.end() ? kNever : seal->second;
      SessionTotals& session = totals[get_session_stream(get_name(path), name)];
      Duration unmeasured_time = session.machine_count > 1 ? get_offset(std::min(seal_time, now)) : 0;
      for (const std::string_view counter : kActivityCounters)
        unmeasured_time -= static_cast<Duration>(session.counters[std::string(counter)]);
      run.sessions.push_back({name, path, plan_.setup.machines[machine].name, get_offset(seal_time),
                              std::max<Duration>(unmeasured_time, 0), std::move(session.counters),
                              std::move(session.hop_latencies)});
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
