// Keeps the profile of a launch up to date in the output directory.
#pragma once

#include "cluster/launcher/progress/run_tracker.h"
#include "spec/run_archive.h"
#include "telemetry/profile_analysis.h"

namespace lomond {

class ProfileRecorder {
 public:
  // The references outlive it.
  ProfileRecorder(const LaunchPlan& plan, const Configuration& configuration, const RunTracker& tracker, Path directory)
      : plan_(plan), configuration_(configuration), tracker_(tracker), directory_(std::move(directory)) {}

  void add_seal(SessionAssignment session, Timestamp now);
  // Call it with each status. It writes the profile if that is due, and always once the nodes have stopped.
  void update_profile(const RunStatus& status, Timestamp now);

 private:
  RunMeasurements collect_measurements(Timestamp now) const;
  void add_sessions(RunMeasurements& run, Timestamp now) const;

  const LaunchPlan& plan_;
  const Configuration& configuration_;
  const RunTracker& tracker_;
  const Path directory_;
  std::map<std::pair<SessionPath, std::uint32_t>, Timestamp> seal_times_;
  Timestamp tape_time_ = kNever;
  std::vector<ProgressSample> samples_;  // With monotonic times.
  Duration sample_interval_ = 250 * kMillisecond;
  Timestamp next_write_time_ = 0;
};

// Completes the profile that this process has written, with the monotonic time of each strategy's verdicts. A failure
// is only logged.
void add_verdicts_to_profile(const RunArchive& archive, std::span<const Timestamp> verdict_times);

}  // namespace lomond
