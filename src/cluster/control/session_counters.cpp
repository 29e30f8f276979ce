#include "cluster/control/session_counters.h"

#include "runtime/session_reader.h"

namespace lomond {
namespace {
// A host can send a status every 10 ms, which is too often to read hundreds of tables.
constexpr Duration kSessionCounterInterval = 250 * kMillisecond;
}  // namespace

void add_counters(CounterTotals& totals, const std::vector<CounterValue>& counters) {
  for (const auto& [name, value] : counters) totals[name] = combine_counter(name, totals[name], value);
}

std::vector<CounterValue> list_counters(const CounterTotals& totals) {
  std::vector<CounterValue> counters;
  for (const auto& [name, value] : totals) counters.push_back({name, value});
  return counters;
}

SessionCounters::SessionCounters(const RunSpec& spec, const NodeSpec& host)
    : file_(create_memory_file(host.sessions.size() * sizeof(CounterTable))), tables_(file_.get(), false) {
  for (const SessionAssignment session : host.sessions) {
    const std::string& name = spec.strategies[session.strategy_index].sim.strategy.name;
    reported_.push_back({get_session_stream(get_name(session.path), name)});
  }
}

void SessionCounters::complete_status(NodeStatus& status) {
  if (const Timestamp time = get_monotonic_time(); status.is_done || time >= next_report_time_) {
    next_report_time_ = time + kSessionCounterInterval;
    status.session_timings = take_increments();
    for (const SessionTiming& timing : status.session_timings) add_counters(totals_, timing.counters);
  }
  CounterTotals totals = totals_;
  add_counters(totals, status.counters);
  status.counters = list_counters(totals);
}

std::vector<SessionTiming> SessionCounters::take_increments() {
  std::vector<SessionTiming> increments;
  const CounterTable* table = tables_.get_data<CounterTable>();
  for (SessionTiming& reported : reported_) {
    std::vector<CounterValue> counters = (table++)->read_counters();
    reported.counters.resize(counters.size());
    SessionTiming& increment = increments.emplace_back(SessionTiming{reported.stream, counters});
    for (std::size_t index = 0; index < counters.size(); ++index) {
      if (!is_peak_counter(counters[index].name)) increment.counters[index].value -= reported.counters[index].value;
    }
    reported.counters = std::move(counters);
  }
  return increments;
}

}  // namespace lomond
