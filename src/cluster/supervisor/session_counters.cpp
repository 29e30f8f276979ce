#include "cluster/supervisor/session_counters.h"

#include <unistd.h>

#include "cluster/supervisor/control_intervals.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

std::size_t get_counter_table_offset(std::size_t session_index, CounterWriter writer = CounterWriter::kWorker) {
  static_assert(sizeof(CounterTable) <= 4096);
  return (2 * session_index + static_cast<std::size_t>(writer)) * getpagesize();
}

}  // namespace

SessionCounterTable::SessionCounterTable(int descriptor, std::size_t session_index, CounterWriter writer)
    : mapping_(descriptor, true, get_counter_table_offset(session_index, writer), sizeof(CounterTable)) {}

void add_counters(CounterTotals& totals, const std::vector<CounterValue>& counters) {
  for (const auto& [name, value] : counters) totals[name] = combine_counter(name, totals[name], value);
}

std::vector<CounterValue> list_counters(const CounterTotals& totals) {
  std::vector<CounterValue> counters;
  for (const auto& [name, value] : totals) counters.push_back({name, value});
  return counters;
}

SessionCounters::SessionCounters(const RunSpec& spec, const NodeSpec& host)
    : file_(create_memory_file(get_counter_table_offset(host.sessions.size()))), tables_(file_.get(), false) {
  for (const SessionAssignment session : host.sessions) {
    const std::string& name = spec.strategies[session.strategy_index].sim.strategy.name;
    reported_.push_back({get_session_stream(get_name(session.path), name), {}});
  }
}

void SessionCounters::complete_status(NodeStatus& status) {
  if (const Timestamp time = get_monotonic_time(); status.is_done || time >= next_report_time_) {
    next_report_time_ = time + std::max(kSessionCounterInterval, kMinCounterIntervalPerSession * std::ssize(reported_));
    status.session_timings = take_increments();
    for (const SessionTiming& timing : status.session_timings) add_counters(totals_, timing.counters);
  }
  CounterTotals totals = totals_;
  add_counters(totals, status.counters);
  status.counters = list_counters(totals);
}

std::vector<SessionTiming> SessionCounters::take_increments() {
  std::vector<SessionTiming> increments;
  for (std::size_t index = 0; index < reported_.size(); ++index) {
    auto& [stream, reported_values] = reported_[index];
    std::vector<CounterValue> changes;
    for (const CounterWriter writer : {CounterWriter::kWorker, CounterWriter::kHost}) {
      const auto* table =
          reinterpret_cast<const CounterTable*>(tables_.get_data() + get_counter_table_offset(index, writer));
      for (const auto& [name, value] : table->read_counters()) {
        const auto [entry, is_new] = reported_values.try_emplace(name);
        const std::uint64_t reported_value = std::exchange(entry->second, value);
        if (is_new || value > reported_value)
          changes.push_back({name, is_peak_counter(name) ? value : value - reported_value});
      }
    }
    if (!changes.empty()) increments.push_back({stream, std::move(changes)});
  }
  return increments;
}

}  // namespace lomond
