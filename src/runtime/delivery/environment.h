// The seeded environment. Each delay is a function of (seed, strategy name, source, sequence), in integers,
// and for a timed distribution also of the time.
#pragma once

#include <optional>

#include "base/hash.h"
#include "runtime/delivery/timed_delays.h"
#include "runtime/stream/session_config.h"

namespace lomond {

class DelaySampler {
 public:
  DelaySampler(const DelayDistribution& distribution, std::uint64_t key);

  // `time` is when the delay starts.
  Duration draw_delay(std::uint64_t sequence, Timestamp time) const {
    if (is_constant()) return constant_delay_;
    return timed_ ? timed_->draw_delay(draw_random(key_, sequence), time) : draw_variable_delay(sequence);
  }
  // Returns a lower bound of the end of the delay, if that starts at `time` or later.
  Timestamp find_earliest_end(std::uint64_t sequence, Timestamp time) const {
    return timed_ ? timed_->find_earliest_end(draw_random(key_, sequence), time) : time + draw_delay(sequence, time);
  }
  bool is_timed() const { return timed_.has_value(); }
  bool is_constant() const { return kind_ == DelayDistribution::Kind::kConstant; }
  // Requires that the distribution is not timed.
  void draw_delays(std::uint64_t first_sequence, std::span<Duration> delays) const;

 private:
  static constexpr int kQuantileBits = 8;
  static constexpr int kFractionBits = 16;

  Duration draw_variable_delay(std::uint64_t sequence) const;

  DelayDistribution::Kind kind_;
  Duration constant_delay_ = 0;
  std::uint64_t key_;
  std::vector<Duration> values_;       // For kLogUniform: fixed-point quantiles, between which draws interpolate.
  std::span<const Duration> samples_;  // For kEmpirical.
  std::optional<TimedDelays> timed_;
};

// The delays of orders or of reports, which a session needs in sequence and several times each. Drawing a block at once
// overlaps the cache misses in the distribution's table.
class MessageDelays {
 public:
  MessageDelays(const SessionConfig& config, const DelayDistribution& distribution, std::string_view source);

  // At least 1 ns, so that a report never sorts before its cause.
  Duration draw_delay(std::uint64_t sequence, Timestamp time) const {
    if (sampler_.is_timed()) [[unlikely]]
      return std::max<Duration>(1, sampler_.draw_delay(sequence, time));
    if (sequence - first_sequence_ >= delays_.size()) [[unlikely]] {
      sampler_.draw_delays(first_sequence_ = sequence - sequence % delays_.size(), delays_);
    }
    return std::max<Duration>(1, delays_[sequence - first_sequence_]);
  }
  // Returns a lower bound of t + draw_delay(sequence, t) for all t >= time.
  Timestamp find_earliest_end(std::uint64_t sequence, Timestamp time) const {
    if (sampler_.is_timed()) [[unlikely]]
      return std::max(time + 1, sampler_.find_earliest_end(sequence, time));
    return time + draw_delay(sequence, time);
  }

 private:
  mutable std::uint64_t first_sequence_ = 0;
  mutable std::array<Duration, 16> delays_{};
  DelaySampler sampler_;
};

inline constexpr std::size_t kFeedDelayBlockSize = 64;

// The delays of feed events and timers, and the processing time of inputs.
class InputDelays {
 public:
  explicit InputDelays(const SessionConfig& config);

  // Draws the block of feed delays that starts at first_sequence. That of a lost event includes the recovery delay.
  void draw_feed_delays(std::uint64_t first_sequence);
  // Returns the rest of that block.
  std::span<const Duration> get_feed_delays(std::uint64_t sequence) const {
    return std::span(feed_delays_).subspan(sequence % kFeedDelayBlockSize);
  }
  // If true, the blocks are unused and these two functions apply.
  bool is_feed_timed() const { return is_feed_timed_; }
  Duration draw_timed_feed_delay(std::uint64_t sequence, Timestamp time) const;
  Timestamp find_earliest_feed_time(std::uint64_t sequence, Timestamp time) const {
    return feed_.find_earliest_end(sequence, time);
  }
  Duration draw_timer_delay(TimerId timer_id, std::uint64_t tick, Timestamp deadline) const {
    return timer_.draw_delay(mix_bits(timer_id) + tick, deadline);
  }
  Duration draw_compute_delay(std::uint64_t input_index, Timestamp start_time) const {
    return compute_.draw_delay(input_index, start_time);
  }

 private:
  bool is_loss(std::uint64_t draw) const { return draw >> 1 < loss_threshold_; }

  std::array<Duration, kFeedDelayBlockSize> feed_delays_{};
  bool is_block_constant_ = false;  // It then serves the next block too, unless that has a loss.
  DelaySampler feed_;
  std::uint64_t loss_key_;
  std::uint64_t loss_threshold_;  // feed_loss x 2^63.
  DelaySampler timer_;
  DelaySampler recovery_;
  DelaySampler compute_;
  bool is_feed_timed_;
};

}  // namespace lomond
