// Decides when the waiting records of one journal group leave as a round. It does no I/O.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <vector>

#include "journal/protocol/messages.h"
#include "lomond/types.h"

namespace lomond::journal {

// Progress is how far a writer has come. The flow control lets none get further than this ahead of the slowest.
inline constexpr double kProgressPerWindow = 2;
inline constexpr double kRealTimeProgress = std::numeric_limits<double>::lowest();  // Its records never wait.
inline constexpr double kBackgroundProgress = std::numeric_limits<double>::max();   // No step waits for its records.
// Such a record has about 32 KiB, which the steps in its round must wait for.
inline constexpr std::size_t kMaxBackgroundRecordCount = 2;

class RoundPolicy {
 public:
  // Each writer cycles through add_record, start_round and handle_commit.
  struct Writer {
    double progress = kBackgroundProgress;
    double step_size = 0;  // Its mean progress per record.
    Timestamp commit_time = 0;
    Duration turn_duration = kNever;  // From its previous commit to its last record.
    std::uint64_t hold_number = 0;
    std::uint64_t round_number = 0;
    double step_count = 0;     // Of the steps in step_size.
    double return_rate = 1;    // The share of its recent turns that were short enough for a hold.
    double urgency = 0;        // Positive if it should not miss the round after its commit. The greatest runs first.
    bool is_critical = false;  // The round after its commit waits for its next record.
    bool sets_pace = false;    // It is known to be among the slowest of the whole run.

    bool has_steps() const { return kRealTimeProgress < progress && progress < kBackgroundProgress; }

    // Ends its turn. step_size covers about the last max_step_count steps.
    void update_progress(double new_progress, double max_step_count, Timestamp now) {
      const bool had_steps = has_steps();
      const double previous_progress = progress;
      progress = std::isfinite(new_progress) ? new_progress : kBackgroundProgress;
      turn_duration = now - commit_time;
      if (!had_steps || !has_steps()) return;
      step_count = std::min(step_count + 1, max_step_count);
      step_size += (std::max(progress - previous_progress, 0.0) - step_size) / step_count;
    }
  };

  // Until the next commit or until `end_time`, a record with at least min_progress cannot start a round.
  struct QuietPeriod {
    double min_progress = std::numeric_limits<double>::infinity();
    Timestamp end_time = kNever;
  };

  virtual ~RoundPolicy() = default;

  virtual void add_record(Writer& writer, double progress, Timestamp now) = 0;
  // Returns kNever if no record waits.
  virtual Timestamp get_send_time() const = 0;
  // Replaces `writers` with those whose records leave now, and returns which part of a round they are.
  virtual RoundPart start_round(std::vector<Writer*>& writers, Timestamp now, Duration commit_latency) = 0;
  // Follows the sending of a RoundPart::kLast, so that the replicas flush meanwhile.
  virtual void select_critical_writers() {}
  // Returns those of the round in flight.
  virtual std::span<Writer* const> get_urgent_writers() const { return {}; }
  virtual void handle_commit(Writer& writer, Timestamp now, Duration commit_latency) = 0;
  // Returns when a writer whose record has committed may start its turn. The result rises with its progress.
  virtual Timestamp get_reply_time(const Writer& /*writer*/) const { return 0; }
  virtual void remove_writer(Writer& writer) = 0;
  virtual QuietPeriod get_quiet_period(Timestamp now) const = 0;
};

}  // namespace lomond::journal
