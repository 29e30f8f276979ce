// The rounds of a group whose replicas are on several machines. Its only unit of time is the measured commit latency.
// See journal/decisions/rounds.md.
//
// A record waits for the next round of a writer that is further behind, if that writer needs several more steps to
// reach it. Any other record is on the critical path, and waits only briefly for the writers that committed with it.
// Beside a writer that sets the run's pace, one that is far ahead takes its turn while the next round is in flight.
#pragma once

#include "journal/relay/round_policy.h"

namespace lomond::journal {

class RemoteRoundPolicy final : public RoundPolicy {
 public:
  void add_record(Writer& writer, double progress, Timestamp now) override;
  Timestamp get_send_time() const override;
  RoundPart start_round(std::vector<Writer*>& writers, Timestamp now, Duration commit_latency) override;
  void handle_commit(Writer& writer, Timestamp now, Duration commit_latency) override;
  Timestamp get_reply_time(const Writer& writer) const override;
  void remove_writer(Writer& writer) override;
  QuietPeriod get_quiet_period(Timestamp now) const override;

 private:
  // The writer that was furthest behind in its round, until it sends its next record.
  struct Leader {
    const Writer* writer;
    double horizon;      // Records with at least this progress wait for it,
    Timestamp deadline;  // but no longer than this.
    bool is_committed = false;

    bool is_far_behind(const Writer& other) const;
  };

  void end_turn(Writer& writer);
  void update_min_progress();

  std::vector<Writer*> waiting_writers_;
  double min_progress_ = kBackgroundProgress;  // Of waiting_writers_.
  std::vector<Leader> leaders_;
  // The current hold ends when its writers have all sent their next records, or at its deadline.
  std::uint64_t hold_number_ = 1;
  std::size_t held_writer_count_ = 0;
  Timestamp hold_deadline_ = 0;
};

}  // namespace lomond::journal
