#include "journal/relay/local_round_policy.h"

#include <utility>

#include "base/experiment.h"
namespace lomond::journal {
namespace {

constexpr Duration kMaxHoldDuration = 200 * kMicrosecond;
// A writer is critical if it has this share of the steps that the most urgent one has left in the window.
constexpr double kCriticalShare = 0.8;
// With more than this share, it falls behind unless it makes some steps in consecutive rounds.
constexpr double kUrgentShare = 0.5;
// About the steps that the busiest session of a night makes in one slice.
constexpr double kStepSizeSampleCount = 256;
// Fewer records cost less at the end of their round than in a message of their own.
constexpr std::size_t kMinPartRecordCount = 16;
// During a hold, the round's end is near, and the replicas are idle.
constexpr std::size_t kMinHeldPartRecordCount = 4;
// While a large round is in flight, the relay looks this often for the records of the next.
constexpr int kPollsPerFlight = 4;
constexpr int kMeanSampleCount = 16;
// A round that takes this many times the mean, and at least kMinFlightTimeout, may be stuck for a reason that concerns
// only one stream. The next one then leaves without waiting for it.
constexpr int kFlightTimeoutFactor = 4;
constexpr Duration kMinFlightTimeout = 4 * kMillisecond;

}  // namespace

// A longer hold would cost the writers that wait more than it saves the one that is late.
Duration LocalRoundPolicy::get_max_hold_duration() const { return std::min(Duration(1000 * XVAL("HOLD", 200)), flight_duration_); }

void LocalRoundPolicy::add_record(Writer& writer, double progress, Timestamp now) {
  end_turn(writer);
  writer.update_progress(progress, kStepSizeSampleCount, now);
  // The turn of a writer that is not critical also includes its wait for those that are.
  const bool is_short_turn = writer.turn_duration <= 400000;
  writer.return_rate += ((is_short_turn ? 1 : 0) - writer.return_rate) / kMeanSampleCount;
  if (writer.progress == kBackgroundProgress) return background_writers_.push_back(&writer);
  waiting_writers_.push_back(&writer);
  has_real_time_record_ |= writer.progress == kRealTimeProgress;
}

void LocalRoundPolicy::end_turn(Writer& writer) {
  writer.urgency = 0;
  if (std::exchange(writer.is_critical, false) && writer.hold_number == open_round_number_) --held_writer_count_;
}

Timestamp LocalRoundPolicy::get_round_end_time() const {
  if (waiting_writers_.empty() && background_writers_.empty() && open_writers_.empty()) return kNever;
  if (has_real_time_record_) return 0;
  if (flight_record_count_ > 0) return flight_deadline_;
  if (held_writer_count_ > 0 && XVAL("GRADE", 0) > 0) {
    double share = 0;
    for (const Writer* writer : urgent_writers_) if (writer->is_critical) share = std::max(share, writer->urgency);
    return hold_deadline_ - Duration(get_max_hold_duration() * std::min(1., XVAL("GRADE", 0) * (1 - share)));
  }
  return held_writer_count_ > 0 ? hold_deadline_ : 0;
}

Timestamp LocalRoundPolicy::get_send_time() const {
  const std::size_t part_size = flight_record_count_ > 0 ? kMinPartRecordCount : kMinHeldPartRecordCount;
  return waiting_writers_.size() >= part_size ? 0 : get_round_end_time();
}

RoundPart LocalRoundPolicy::start_round(std::vector<Writer*>& writers, Timestamp now, Duration /*commit_latency*/) {
  const bool is_complete = get_round_end_time() <= now;
  writers.swap(waiting_writers_);
  waiting_writers_.clear();
  for (; open_background_count_ < kMaxBackgroundRecordCount && !background_writers_.empty(); ++open_background_count_) {
    writers.push_back(background_writers_.front());
    background_writers_.pop_front();
  }
  for (Writer* writer : writers) writer->round_number = open_round_number_;
  open_writers_.insert(open_writers_.end(), writers.begin(), writers.end());
  open_record_count_ += writers.size();
  if (!is_complete) return RoundPart::kPartial;

  trace(kXLast, open_writers_.size(), held_writer_count_, flight_record_count_ > 0, now);
  ++open_round_number_;
  flight_writers_.swap(open_writers_);
  open_writers_.clear();
  urgent_writers_.clear();
  flight_record_count_ = std::exchange(open_record_count_, 0);
  flight_start_time_ = now;
  flight_deadline_ = now + std::max(kFlightTimeoutFactor * flight_duration_, kMinFlightTimeout);
  open_background_count_ = held_writer_count_ = 0;
  // Further real-time records may follow at once, so the replicas must not block for these.
  return std::exchange(has_real_time_record_, false) ? RoundPart::kWhole : RoundPart::kLast;
}

void LocalRoundPolicy::select_critical_writers() {
  const auto is_candidate = [this](const Writer* writer) {
    return writer->round_number == open_round_number_ - 1 && writer->has_steps() && writer->step_size > 0 &&
           writer->return_rate > 0.5;
  };
  double min_progress = kBackgroundProgress;
  for (const Writer* writer : flight_writers_) {
    if (is_candidate(writer)) min_progress = std::min(min_progress, writer->progress);
  }
  const double window_end =
      std::min(std::exchange(previous_min_progress_, min_progress), min_progress) + kProgressPerWindow;
  const auto get_urgency = [&](const Writer* writer) {
    return is_candidate(writer) ? (window_end - writer->progress) / writer->step_size : 0;
  };
  double max_urgency = 0;
  for (const Writer* writer : flight_writers_) max_urgency = std::max(max_urgency, get_urgency(writer));
  max_urgency = std::max(std::exchange(previous_max_urgency_, max_urgency), max_urgency);
  if (max_urgency == 0) return;
  double x_crit = XVAL("CRIT", 0.8), x_urg = XVAL("URG", 0.5);
  if (const std::size_t maxc = XVAL("MAXC", 0); maxc > 0 && flight_writers_.size() > maxc) {
    static std::vector<double> v; v.clear(); for (const Writer* writer : flight_writers_) v.push_back(get_urgency(writer) / max_urgency);
    std::ranges::nth_element(v, v.begin() + maxc, std::greater()); x_crit = std::max(x_crit, v[maxc]);
  }
  for (Writer* writer : flight_writers_) {
    const double share = get_urgency(writer) / max_urgency;
    if (share <= x_urg) continue;
    writer->urgency = share;
    urgent_writers_.push_back(writer);
    if (share <= x_crit || std::exchange(writer->is_critical, true)) continue;
    writer->hold_number = open_round_number_;
    ++held_writer_count_;
  }
  // The commits of the urgent writers show that the flight has ended. The relay handles the others while it waits.
  if (urgent_writers_.empty() || XVAL("FIRST", 1) == 0) return;
  for (Writer* writer : flight_writers_) {
    if (writer->urgency == 0) leave_round(*writer);
  }
}

void LocalRoundPolicy::leave_round(Writer& writer) {
  const std::uint64_t round_number = std::exchange(writer.round_number, 0);
  if (round_number == open_round_number_) --open_record_count_;
  if (round_number == open_round_number_ - 1) --flight_record_count_;
}

void LocalRoundPolicy::handle_commit(Writer& writer, Timestamp now, Duration /*commit_latency*/) {
  writer.commit_time = now;
  const bool is_in_flight = writer.round_number == open_round_number_ - 1;
  leave_round(writer);
  if (!is_in_flight || flight_record_count_ > 0) return;
  const Duration duration = now - flight_start_time_;
  flight_duration_ += (duration - flight_duration_) / (flight_duration_ == 0 ? 1 : kMeanSampleCount);
  trace(kXEnd, 0, 0, 0, now);
  hold_deadline_ = now + get_max_hold_duration();
}

void LocalRoundPolicy::remove_writer(Writer& writer) {
  end_turn(writer);
  leave_round(writer);
  std::erase(waiting_writers_, &writer);
  std::erase(background_writers_, &writer);
  std::erase(open_writers_, &writer);
  std::erase(flight_writers_, &writer);
  std::erase(urgent_writers_, &writer);
}

RoundPolicy::QuietPeriod LocalRoundPolicy::get_quiet_period(Timestamp now) const {
  if (flight_record_count_ == 0 || flight_deadline_ <= now) return {};
  const bool is_large = flight_writers_.size() >= kPollsPerFlight * kMinPartRecordCount && flight_duration_ > 0;
  return {std::nextafter(kRealTimeProgress, 0.0),
          is_large ? std::min(now + flight_duration_ / kPollsPerFlight, flight_deadline_) : flight_deadline_};
}

}  // namespace lomond::journal
