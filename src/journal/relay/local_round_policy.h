// The rounds of a group whose replicas share this machine's disk. The disk has one queue, so a second round in flight
// would only delay the first, and a session that misses a round pays for two. One round is therefore in flight, and
// the next is held briefly for the sessions that would otherwise lengthen the run. Meanwhile the other records go to
// the replicas in parts. See journal/decisions/local-rounds.md.
#pragma once

#include <deque>

#include "journal/relay/round_policy.h"

namespace lomond::journal {

class LocalRoundPolicy final : public RoundPolicy {
 public:
  void add_record(Writer& writer, double progress, Timestamp now) override;
  Timestamp get_send_time() const override;
  RoundPart start_round(std::vector<Writer*>& writers, Timestamp now, Duration commit_latency) override;
  void select_critical_writers() override;
  std::span<Writer* const> get_urgent_writers() const override { return urgent_writers_; }
  void handle_commit(Writer& writer, Timestamp now, Duration commit_latency) override;
  void remove_writer(Writer& writer) override;
  QuietPeriod get_quiet_period(Timestamp now) const override;

 private:
  Timestamp get_round_end_time() const;
  Duration get_max_hold_duration() const;
  void leave_round(Writer& writer);
  void end_turn(Writer& writer);

  std::vector<Writer*> waiting_writers_;
  std::deque<Writer*> background_writers_;  // They wait too, and each round takes a few.
  bool has_real_time_record_ = false;

  // The open round collects records while its predecessor is in flight. The counts are of uncommitted records.
  std::uint64_t open_round_number_ = 2;
  std::size_t open_record_count_ = 0;  // Sent in parts.
  std::size_t open_background_count_ = 0;
  std::vector<Writer*> open_writers_;
  std::size_t flight_record_count_ = 0;
  std::vector<Writer*> flight_writers_;
  std::vector<Writer*> urgent_writers_;
  Timestamp flight_start_time_ = 0;
  Timestamp flight_deadline_ = 0;
  Duration flight_duration_ = 0;  // The mean.

  // The open round is held until its critical writers have all sent their records, or until the deadline.
  std::size_t held_writer_count_ = 0;
  Timestamp hold_deadline_ = 0;
  // Of the previous selection. The slowest writer may be in every second round only.
  double previous_min_progress_ = kBackgroundProgress;
  double previous_max_urgency_ = 0;
};

}  // namespace lomond::journal
