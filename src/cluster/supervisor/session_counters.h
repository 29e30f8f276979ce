// The counters of one host's sessions. Its supervisor owns their memory and the workers count in it directly, so a
// restart of a worker or of the host loses nothing.
#pragma once

#include <map>

#include "base/counter_table.h"
#include "cluster/supervisor/control_messages.h"
#include "io/process.h"

namespace lomond {

using CounterTotals = std::map<std::string, std::uint64_t>;

inline constexpr std::string_view kCpuCounterPrefix = "cpu_ms.";

void add_counters(CounterTotals& totals, const std::vector<CounterValue>& counters);
Duration sum_cpu_time(const CounterTotals& counters);
std::vector<CounterValue> list_counters(const CounterTotals& totals);

// Of one session, over its processes.
struct SessionTotals {
  CounterTotals counters;
  HopLatencies hop_latencies;
  std::size_t machine_count = 0;  // Only the launcher counts them.

  void add_measurement(const SessionMeasurement& measurement);
};

// Each has its own table for a session.
enum class CounterWriter : std::uint8_t { kWorker, kHost };

// Maps one table of the file of a SessionCounters, so that a stray write reaches no other.
class SessionCounterTable {
 public:
  SessionCounterTable(int descriptor, std::size_t session_index, CounterWriter writer);

  CounterTable& operator*() const { return *mapping_.get_data<CounterTable>(); }
  CounterTable* operator->() const { return mapping_.get_data<CounterTable>(); }
  // Only for CounterWriter::kWorker.
  HopHistograms& get_hop_histograms() const;

 private:
  SharedMapping mapping_;
};

class SessionCounters {
 public:
  SessionCounters(const RunSpec& spec, const NodeSpec& host);

  // A file with the tables of the host's sessions, in their order.
  int get_descriptor() const { return file_.get(); }
  // Call it when the host's process starts, because a status has the totals since then.
  void reset_totals() { totals_.clear(); }
  // Adds the sessions' totals to status.counters, and their unreported increments to status.sessions.
  void complete_status(NodeStatus& status);

 private:
  std::vector<SessionMeasurement> take_increments();

  FileDescriptor file_;
  SharedMapping tables_;
  std::vector<std::pair<std::string, CounterTotals>> reported_;  // With each session's stream.
  CounterTotals totals_;
  Timestamp next_report_time_ = 0;
};

}  // namespace lomond
