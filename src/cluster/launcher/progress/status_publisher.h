// Shows the status of a whole run, across its launches: in status.bin, and on the terminal or in the log.
#pragma once

#include <unistd.h>

#include "base/clock.h"
#include "telemetry/run_status.h"

namespace lomond {

class StatusPublisher {
 public:
  explicit StatusPublisher(Path directory) : directory_(std::move(directory)) {}

  // The next launch has batch_size of the run's strategy_count strategies, from first_index on.
  void begin_batch(std::size_t first_index, std::size_t batch_size, std::size_t strategy_count);
  double convert_to_run_progress(double launch_progress) const { return first_share_ + launch_progress * batch_share_; }
  // `status` is that of the current launch, and becomes that of the run. write_profile may throw.
  void publish_status(RunStatus& status, const std::function<void()>& write_profile);
  // Call it before other output.
  void clear_progress_line() const;

 private:
  const Path directory_;
  const Timestamp start_time_ = get_monotonic_time();
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  double first_share_ = 0;
  double batch_share_ = 1;
  Timestamp last_logged_time_ = start_time_;
  bool has_write_error_ = false;
};

}  // namespace lomond
