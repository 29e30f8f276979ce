#include "cluster/agent/meters/session_load_meter.h"

#include <cmath>

#include "base/profiling/activity_timer.h"

namespace lomond {
namespace {

// Fewer give no reliable mean.
constexpr double kMinStepCount = 100;
constexpr std::uint64_t kMinFlushCount = 32;
// Such flushes have not waited for the core, so they show the speed of the machine and not its load.
constexpr double kFlushQuantile = 0.25;
constexpr double kMinSliceCount = 0.1;

double sum_counters(const std::vector<CounterValue>& counters, std::string_view prefix) {
  double sum = 0;
  for (const auto& [name, value] : counters) {
    if (name.starts_with(prefix)) sum += static_cast<double>(value);
  }
  return sum;
}

}  // namespace

void SessionLoadMeter::SessionSums::scale_sums(double factor) {
  for (const auto member : kSessionLoadMembers) load.*member *= factor;
  slice_count *= factor;
  quorum_time *= factor;
}

void SessionLoadMeter::add_flushes(const HopLatencies& latencies, Timestamp now) {
  unused_latencies_.add_latencies(latencies);
  if (unused_latencies_.count_samples(CommitHop::kFlush) < kMinFlushCount) return;
  const Duration latency = std::exchange(unused_latencies_, {}).get_percentile(CommitHop::kFlush, kFlushQuantile);
  flush_latency_ = static_cast<double>(latency) / kSecond;
  flush_time_ = now;
}

void SessionLoadMeter::add_status(const NodeSpec& host, const NodeStatus& status, Timestamp now) {
  if (host.role == Role::kJournal) return add_flushes(status.hop_latencies, now);
  if (!has_dependent_steps(host.path) || status.sessions.empty()) return;
  std::map<std::string_view, const SessionMeasurement*> increments;
  for (const SessionMeasurement& measurement : status.sessions) increments[measurement.stream] = &measurement;
  const double book_time = sum_counters(status.counters, "book_cpu_ns") / kSecond;
  for (std::size_t index = 0; index < std::min(host.sessions.size(), status.session_positions.size()); ++index) {
    const SessionAssignment session = host.sessions[index];
    const auto increment = increments.find(get_stream(spec_, session));
    const ReportedPosition position = status.session_positions[index];
    if (increment == increments.end() || !position || std::isinf(*position)) continue;
    const auto get_seconds = [&](Activity activity) {
      return sum_counters(increment->second->counters, kActivityCounters[static_cast<std::size_t>(activity)]) / kSecond;
    };
    const auto [entry, is_new] = sessions_.try_emplace(session);
    SessionSums& sums = entry->second;
    if (is_new || get_seconds(Activity::kRecovery) > 0 ||
        std::ranges::count(status.handovers, session, &HandoverStatus::session) > 0) {
      sums = {
          .load = {session}, .position = *position, .host_book_time = book_time, .start_time = now, .update_time = now};
      continue;
    }
    sums.scale_sums(std::exp(static_cast<double>(std::exchange(sums.update_time, now) - now) / kSessionLoadPeriod));
    const double active_time =
        get_seconds(Activity::kCommit) + get_seconds(Activity::kGateway) + get_seconds(Activity::kCompute);
    const double step_count = sum_counters(increment->second->counters, "dependent_commits");
    sums.slice_count += std::max(0.0, *position - std::exchange(sums.position, *position));
    sums.quorum_time +=
        step_count * static_cast<double>(increment->second->hop_latencies.get_mean(CommitHop::kQuorum)) / kSecond;
    sums.load.book_time += std::max(0.0, book_time - std::exchange(sums.host_book_time, book_time));
    sums.load.remaining_share = 1 - status.progress;
    sums.load.step_count += step_count;
    sums.load.cpu_time += sum_counters(increment->second->counters, "cpu_ms.") * kMillisecond / kSecond;
    sums.load.active_time += active_time;
    sums.load.wait_time += active_time - get_seconds(Activity::kCompute);
    sums.load.total_time += active_time + get_seconds(Activity::kFeed);
  }
}

void SessionLoadMeter::complete_health(MachineHealth& health, Timestamp now) {
  std::erase_if(sessions_, [&](const auto& entry) { return now - entry.second.update_time > kSessionLoadPeriod; });
  double step_count = 0;
  double quorum_time = 0;
  for (auto [session, sums] : sessions_) {
    step_count += sums.load.step_count;
    quorum_time += sums.quorum_time;
    if (now - sums.start_time < kSessionLoadPeriod || sums.slice_count < kMinSliceCount) continue;
    sums.scale_sums(sums.load.remaining_share / sums.slice_count);
    health.session_loads.push_back(sums.load);
  }
  if (step_count >= kMinStepCount) health.quorum_latency = quorum_time / step_count;
  if (now - flush_time_ <= kSessionLoadPeriod) health.flush_latency = flush_latency_;
}

}  // namespace lomond
