#include "cluster/launcher/progress/status_publisher.h"

#include "base/diagnostic.h"
#include "base/log.h"
#include "cluster/supervisor/control_intervals.h"

namespace lomond {

void StatusPublisher::begin_batch(std::size_t first_index, std::size_t batch_size, std::size_t strategy_count) {
  first_share_ = static_cast<double>(first_index) / static_cast<double>(strategy_count);
  // The last batch must end at exactly 1.
  batch_share_ = static_cast<double>(first_index + batch_size) / static_cast<double>(strategy_count) - first_share_;
}

void StatusPublisher::publish_status(RunStatus& status, const std::function<void()>& write_profile) {
  const Timestamp now = get_monotonic_time();
  status.elapsed_seconds = static_cast<double>(now - start_time_ + 1) / kSecond;
  status.progress = convert_to_run_progress(status.progress);
  status.remaining_seconds = status.progress > 0 ? status.elapsed_seconds * (1 / status.progress - 1) : 0;
  try {
    write_run_status(directory_, status);
    write_profile();
  } catch (const std::exception& error) {
    if (!std::exchange(has_write_error_, true)) log_error("`lomond status` may be out of date: {}", error.what());
  }

  // Unlike fmt::print, std::fputs does not throw if the log's disk is full.
  if (is_terminal_) {
    std::fputs(fmt::format("\r{}\33[K", format_progress_line(status)).c_str(), stderr);
  } else if (now - last_logged_time_ >= kLoggedProgressInterval) {
    last_logged_time_ = now;
    std::fputs((format_progress_line(status) + '\n').c_str(), stderr);
  }
}

void StatusPublisher::clear_progress_line() const {
  if (is_terminal_) print_diagnostic("\r\33[K");
}

}  // namespace lomond
