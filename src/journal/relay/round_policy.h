// Decides when the waiting records of one journal group leave as a round. It does no I/O, and its only unit of time is
// the measured commit latency. See journal/decisions/rounds.md.
//
// A record waits for the next round of a writer that is further behind, if that writer needs several more steps to
// reach it. Any other record is on the critical path, and starts a round.
#pragma once

#include <limits>
#include <vector>

#include "lomond/types.h"

namespace lomond::journal {

// Progress is how far a writer has come, in any unit that all writers share. These two values are special.
inline constexpr double kRealTimeProgress = std::numeric_limits<double>::lowest();  // Its records never wait.
inline constexpr double kBackgroundProgress = std::numeric_limits<double>::max();   // No step waits for its records.

class RoundPolicy {
 public:
  // Each writer cycles through add_record, start_round and handle_commit.
  struct Writer {
    double progress = kBackgroundProgress;
    double step_size = 0;  // Its mean progress per record.
    Timestamp commit_time = 0;
    Duration turn_duration = kNever;  // From its previous commit to its last record.
    std::uint64_t hold_number = 0;

    bool has_steps() const { return kRealTimeProgress < progress && progress < kBackgroundProgress; }
  };

  // With saves_packets, even a critical record waits briefly for the writers that committed together with it.
  explicit RoundPolicy(bool saves_packets) : saves_packets_(saves_packets) {}

  void add_record(Writer& writer, double progress, Timestamp now);
  // Returns kNever if no record waits.
  Timestamp get_send_time() const;
  // Replaces `writers` with those whose records form the round.
  void start_round(std::vector<Writer*>& writers, Timestamp now, Duration commit_latency);
  void handle_commit(Writer& writer, Timestamp now, Duration commit_latency);
  void remove_writer(Writer& writer);

  // Until the next commit or until `end_time`, a record with at least min_progress cannot start a round.
  struct QuietPeriod {
    double min_progress = std::numeric_limits<double>::infinity();
    Timestamp end_time = kNever;
  };
  QuietPeriod get_quiet_period(Timestamp now) const;

 private:
  // The writer that was furthest behind in its round, until it sends its next record.
  struct Leader {
    const Writer* writer;
    double horizon;      // Records with at least this progress wait for it,
    Timestamp deadline;  // but no longer than this.
    bool is_committed = false;
  };

  void end_turn(Writer& writer);
  void update_min_progress();

  const bool saves_packets_;
  std::vector<Writer*> waiting_writers_;
  double min_progress_ = kBackgroundProgress;  // Of waiting_writers_.
  std::vector<Leader> leaders_;
  // The current hold ends when its writers have all sent their next records, or at its deadline.
  std::uint64_t hold_number_ = 1;
  std::size_t held_writer_count_ = 0;
  Timestamp hold_deadline_ = 0;
};

}  // namespace lomond::journal
