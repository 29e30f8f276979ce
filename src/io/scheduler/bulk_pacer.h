// Keeps work that no session waits for from saturating a small machine. A CPU quota, on a container or on the host of
// a virtual machine, suspends a saturated machine for the rest of each period, with all its commits. No priority can
// prevent that. See journal/decisions/pacing.md.
#pragma once

#include <atomic>

#include "lomond/types.h"

namespace lomond {

// Shared by a machine's processes. Zero bytes turn pacing off.
struct PacingTable {
  // In slices. A session from this position on is *ahead*: the run does not wait for it. 0 if it is unknown.
  std::atomic<double> ahead_position;
  std::atomic<double> paced_core_count;  // The cores that paced work may use together. 0 does not limit it.
  std::atomic<Duration> paced_cpu_time;  // The total so far.
  std::atomic<Timestamp> resume_time;    // When paced work will have used no more than its share.

  bool is_ahead(double position) const { return ahead_position > 0 && position >= ahead_position; }
  // Charges `cpu_time` of work that has ended at `now`, and returns the new resume_time.
  Timestamp charge_work(Duration cpu_time, Timestamp now);
};

// Returns the next paced_core_count, from the cores that were busy recently and those of them that did paced work.
double compute_paced_core_count(double core_count, double busy_core_count, double paced_core_count);

// `table` must stay mapped. Call it before starting a thread.
void attach_pacing_table(PacingTable& table);
// Returns a table that is off, unless one is attached.
PacingTable& get_pacing_table();

// While it exists, it paces the tasks that the calling thread starts for one slice.
class BulkPacer {
 public:
  // Paces nothing if a session that is not ahead may wait for the slice. is_prefetch means that no session does yet.
  BulkPacer(std::uint64_t slice_index, bool is_prefetch, PacingTable& table = get_pacing_table());
  BulkPacer(const BulkPacer&) = delete;
  BulkPacer& operator=(const BulkPacer&) = delete;
  ~BulkPacer();

  // Returns the one that paces the calling thread, or nullptr.
  static BulkPacer* find_active();
  // Sleeps after a task that has used `cpu_time`, unless the slice has had its longest delay. Any thread may call it.
  void finish_task(Duration cpu_time);

 private:
  PacingTable& table_;
  const Timestamp start_time_;
};

}  // namespace lomond
