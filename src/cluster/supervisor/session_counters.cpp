#include "cluster/supervisor/session_counters.h"

#include "base/profiling/activity_timer.h"
#include "cluster/supervisor/control_intervals.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// Each table starts a page.
struct SessionTables {
  alignas(4096) CounterTable host;
  alignas(4096) CounterTable worker;
  HopHistograms hop_histograms;
};

constexpr std::size_t kWorkerTableOffset = offsetof(SessionTables, worker);

}  // namespace

SessionCounterTable::SessionCounterTable(int descriptor, std::size_t session_index, CounterWriter writer)
    : mapping_(descriptor, true,
               session_index * sizeof(SessionTables) + (writer == CounterWriter::kWorker ? kWorkerTableOffset : 0),
               writer == CounterWriter::kWorker ? sizeof(SessionTables) - kWorkerTableOffset : sizeof(CounterTable)) {}

HopHistograms& SessionCounterTable::get_hop_histograms() const {
  return *reinterpret_cast<HopHistograms*>(mapping_.get_data() + offsetof(SessionTables, hop_histograms) -
                                           kWorkerTableOffset);
}

void SessionTotals::add_measurement(const SessionMeasurement& measurement) {
  add_counters(counters, measurement.counters);
  hop_latencies.add_latencies(measurement.hop_latencies);
}

void add_counters(CounterTotals& totals, const std::vector<CounterValue>& counters) {
  for (const auto& [name, value] : counters) totals[name] = combine_counter(name, totals[name], value);
}

Duration sum_cpu_time(const CounterTotals& counters) {
  Duration cpu_time = 0;
  for (const auto& [name, value] : counters) {
    if (name.starts_with(kCpuCounterPrefix)) cpu_time += static_cast<Duration>(value) * kMillisecond;
  }
  return cpu_time;
}

std::vector<CounterValue> list_counters(const CounterTotals& totals) {
  std::vector<CounterValue> counters;
  for (const auto& [name, value] : totals) counters.push_back({name, value});
  return counters;
}

SessionCounters::SessionCounters(const RunSpec& spec, const NodeSpec& host)
    : file_(create_memory_file(host.sessions.size() * sizeof(SessionTables))), tables_(file_.get(), true) {
  for (const SessionAssignment session : host.sessions) {
    const std::string& name = spec.strategies[session.strategy_index].sim.strategy.name;
    reported_.push_back({get_session_stream(get_name(session.path), name), {}});
  }
}

void SessionCounters::complete_status(NodeStatus& status) {
  if (const Timestamp time = get_monotonic_time(); status.is_done || time >= next_report_time_) {
    next_report_time_ = time + std::max(kSessionCounterInterval, kMinCounterIntervalPerSession * std::ssize(reported_));
    status.sessions = take_increments();
    for (const SessionMeasurement& session : status.sessions) add_counters(totals_, session.counters);
  }
  CounterTotals totals = totals_;
  add_counters(totals, status.counters);
  status.counters = list_counters(totals);
}

std::vector<SessionMeasurement> SessionCounters::take_increments() {
  std::vector<SessionMeasurement> increments;
  for (std::size_t index = 0; index < reported_.size(); ++index) {
    auto& [stream, reported_values] = reported_[index];
    std::vector<CounterValue> changes;
    SessionTables& tables = tables_.get_data<SessionTables>()[index];
    for (const CounterTable* table : {&tables.worker, &tables.host}) {
      for (auto& [name, value] : table->read_counters()) {
        if (std::ranges::count(kActivityCounters, name) > 0) value = get_activity_total(value, get_monotonic_time());
        const auto [entry, is_new] = reported_values.try_emplace(name);
        const std::uint64_t reported_value = std::exchange(entry->second, std::max(entry->second, value));
        if (is_new || value > reported_value)
          changes.push_back({name, is_peak_counter(name) ? value : value - reported_value});
      }
    }
    if (!changes.empty()) increments.push_back({stream, std::move(changes), tables.hop_histograms.take_latencies()});
  }
  return increments;
}

}  // namespace lomond
