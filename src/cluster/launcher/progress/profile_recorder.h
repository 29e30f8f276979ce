// Keeps the profile of a launch up to date in the output directory.
#pragma once

#include "cluster/launcher/progress/run_tracker.h"
#include "spec/run_archive.h"
#include "telemetry/profile_analysis.h"

namespace lomond {

class ProfileRecorder {
 public:
  // What a launch passes to that of the next batch.
  struct History {
    Timestamp tape_time = kNever;
    std::vector<ProgressSample> samples;  // With monotonic times.
    Duration sample_interval = 250 * kMillisecond;
    Timestamp next_write_time = 0;
    std::vector<Completion> ready_nodes;  // Of the first batch.
    std::vector<SessionRecord> sessions;  // Of earlier batches.
  };

  // The references outlive it.
  ProfileRecorder(const LaunchPlan& plan, const Configuration& configuration, const RunTracker& tracker, Path directory,
                  History history)
      : plan_(plan),
        configuration_(configuration),
        tracker_(tracker),
        directory_(std::move(directory)),
        history_(std::move(history)) {}
  History take_history(Timestamp now);

  void add_seal(SessionAssignment session, Timestamp now);
  // Call it with each status. It writes the profile if that is due, and always once the nodes have stopped.
  void update_profile(const RunStatus& status, double median_progress, Timestamp now);

 private:
  RunMeasurements collect_measurements(Timestamp now) const;
  std::vector<Completion> list_ready_nodes() const;
  void add_sessions(std::vector<SessionRecord>& sessions, Timestamp now) const;

  const LaunchPlan& plan_;
  const Configuration& configuration_;
  const RunTracker& tracker_;
  const Path directory_;
  std::map<std::pair<SessionPath, std::uint32_t>, Timestamp> seal_times_;
  History history_;
};

// Completes the profile that this process has written, with the monotonic time of each strategy's verdicts. A failure
// is only logged.
void add_verdicts_to_profile(const RunArchive& archive, std::span<const Timestamp> verdict_times);

}  // namespace lomond
