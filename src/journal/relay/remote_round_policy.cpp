#include "journal/relay/remote_round_policy.h"

#include <algorithm>
#include <utility>

namespace lomond::journal {
namespace {

// Waiting costs a record up to one step. The margin is wider, because the sizes of steps vary.
constexpr double kMinSlackStepCount = 8;
constexpr double kSmoothedStepCount = 8;
// In commit latencies. A commit that takes longer may be stuck for a reason that concerns only its own stream.
constexpr int kMaxCommitWait = 4;
// A hold lasts at most the commit latency divided by this.
constexpr int kLatencyPerHold = 2;
// A writer with half of the leader's steps or more settles at this lead, which absorbs its bursts.
constexpr double kMinDeferredLead = kProgressPerWindow / 4;

}  // namespace

bool RemoteRoundPolicy::Leader::is_far_behind(const Writer& other) const {
  return writer->sets_pace && writer->has_steps() &&
         other.progress >= std::max(horizon, writer->progress + kMinDeferredLead);
}

void RemoteRoundPolicy::add_record(Writer& writer, double progress, Timestamp now) {
  end_turn(writer);
  writer.update_progress(progress, kSmoothedStepCount, now);
  waiting_writers_.push_back(&writer);
  min_progress_ = std::min(min_progress_, writer.progress);
}

void RemoteRoundPolicy::end_turn(Writer& writer) {
  if (std::exchange(writer.hold_number, 0) == hold_number_) --held_writer_count_;
  std::erase_if(leaders_, [&](const Leader& leader) { return leader.writer == &writer; });
}

Timestamp RemoteRoundPolicy::get_send_time() const {
  if (waiting_writers_.empty()) return kNever;
  if (min_progress_ == kRealTimeProgress) return 0;
  Timestamp time = held_writer_count_ > 0 ? hold_deadline_ : 0;
  for (const Leader& leader : leaders_) {
    if (leader.horizon <= min_progress_) time = std::max(time, leader.deadline);
  }
  return time;
}

RoundPart RemoteRoundPolicy::start_round(std::vector<Writer*>& writers, Timestamp now, Duration commit_latency) {
  writers.clear();
  std::size_t background_count = 0;
  std::erase_if(waiting_writers_, [&](Writer* writer) {
    if (writer->progress == kBackgroundProgress && ++background_count > kMaxBackgroundRecordCount) return false;
    writers.push_back(writer);
    return true;
  });
  update_min_progress();
  std::erase_if(leaders_, [now](const Leader& leader) { return leader.deadline <= now; });
  const Writer* leader = std::ranges::min(writers, {}, &Writer::progress);
  if (leader->progress == kRealTimeProgress) return RoundPart::kWhole;
  leaders_.push_back(
      {leader, leader->progress + kMinSlackStepCount * leader->step_size, now + kMaxCommitWait * commit_latency});
  return RoundPart::kWhole;
}

// A writer's next turn is expected to be as long as its last one.
void RemoteRoundPolicy::handle_commit(Writer& writer, Timestamp now, Duration commit_latency) {
  writer.commit_time = now;
  const auto returns_within = [&](Duration duration) { return writer.has_steps() && writer.turn_duration <= duration; };
  if (const auto leader = std::ranges::find(leaders_, &writer, &Leader::writer); leader != leaders_.end()) {
    leader->deadline = returns_within(commit_latency) ? now + commit_latency : 0;
    leader->is_committed = true;
  }
  const Duration hold_duration = commit_latency / kLatencyPerHold;
  const auto has_precedence = [&](const Leader& leader) {
    return leader.deadline > now && leader.writer->turn_duration <= commit_latency && leader.is_far_behind(writer);
  };
  if (!returns_within(hold_duration) || std::ranges::any_of(leaders_, has_precedence)) return;
  if (held_writer_count_ == 0 || hold_deadline_ <= now) {
    ++hold_number_;
    held_writer_count_ = 0;
    hold_deadline_ = now + hold_duration;
  }
  writer.hold_number = hold_number_;
  ++held_writer_count_;
}

Timestamp RemoteRoundPolicy::get_reply_time(const Writer& writer) const {
  Timestamp time = 0;
  for (const Leader& leader : leaders_) {
    if (leader.is_committed && leader.is_far_behind(writer)) time = std::max(time, leader.deadline);
  }
  return time;
}

void RemoteRoundPolicy::remove_writer(Writer& writer) {
  end_turn(writer);
  std::erase(waiting_writers_, &writer);
  update_min_progress();
}

void RemoteRoundPolicy::update_min_progress() {
  min_progress_ = kBackgroundProgress;
  for (const Writer* writer : waiting_writers_) min_progress_ = std::min(min_progress_, writer->progress);
}

RoundPolicy::QuietPeriod RemoteRoundPolicy::get_quiet_period(Timestamp now) const {
  QuietPeriod period;
  for (const Leader& leader : leaders_) {
    if (leader.is_committed || leader.deadline <= now) continue;
    if (leader.horizon < period.min_progress) period = {leader.horizon, leader.deadline};
  }
  // A record that ends a hold, or the turn of a leader, can release those that already wait.
  return waiting_writers_.empty() || period.min_progress <= min_progress_ ? period : QuietPeriod();
}

}  // namespace lomond::journal
