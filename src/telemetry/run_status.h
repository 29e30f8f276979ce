// status.bin, which a launcher rewrites while it runs and `lomond status` reads.
#pragma once

#include "cluster/supervisor/control_messages.h"

namespace lomond {

struct NodeSummary {
  std::string name;
  Role role = Role::kJournal;
  std::string machine;
  Endpoint endpoint;
  int pid = 0;
  std::string state = "starting";  // starting, running, restarting, failed or stopped.
  std::uint32_t restart_count = 0;
};

struct SessionTiming {
  std::string stream;
  std::vector<CounterValue> counters;
};

// What the run is waiting for. Both members are empty while nothing is known, and after the run.
struct Bottleneck {
  std::string kind;  // machine, link, disk or strategy.
  std::string text;
};

// The session counter with the longest time between two advances of the session, as the launcher saw them.
inline constexpr const char* kLongestStallCounter = "longest_stall_ms";

// A time in which a `live` or `sim` session got no further in the tape.
struct SessionStall {
  std::string stream;
  std::string machine;       // On which it had last advanced.
  Timestamp start_time = 0;  // In a status, since the Unix epoch.
  Duration duration = 0;
};

struct RunStatus {
  std::string state = "running";  // running, judging, finished or interrupted.
  int launcher_pid = 0;
  double progress = 0;
  double elapsed_seconds = 0;
  double remaining_seconds = 0;
  double messages_per_second = 0;
  Timestamp tape_time = 0;
  std::string slowest_strategy;
  std::vector<NodeSummary> nodes;
  std::vector<CounterValue> counters;
  std::vector<SessionTiming> session_timings;
  // Version 1 lacks the rest.
  std::string controller;  // Its machine, or empty during an election.
  Bottleneck bottleneck;
  std::vector<SessionStall> long_stalls;  // Version 2 lacks it.
};

void write_run_status(const Path& directory, const RunStatus& status);
// Reports a run whose launcher has died as interrupted.
RunStatus read_run_status(const Path& directory);
// Returns true while the nodes run, and after a launcher that died without stopping them.
bool was_running_at_last_status(const Path& directory);

std::string format_progress_line(const RunStatus& status);
std::string format_status_text(const RunStatus& status);
std::string format_status_json(const RunStatus& status);

}  // namespace lomond
