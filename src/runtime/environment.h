// The seeded environment. Each delay is a function of (seed, strategy name, source, sequence), in integers.
#pragma once

#include "base/hash.h"
#include "runtime/session_config.h"

namespace lomond {

class DelaySampler {
 public:
  DelaySampler(const DelayDistribution& distribution, std::uint64_t key);

  Duration draw_delay(std::uint64_t sequence) const {
    return kind_ == DelayDistribution::Kind::kConstant ? constant_delay_ : draw_variable_delay(sequence);
  }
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
};

inline constexpr std::size_t kFeedDelayBlockSize = 64;
using FeedDelayBlock = std::array<Duration, kFeedDelayBlockSize>;

class Environment {
 public:
  explicit Environment(const SessionConfig& config);

  // Draws the delays of the feed events from first_sequence on. That of a lost event includes the recovery delay.
  void draw_feed_delays(std::uint64_t first_sequence, FeedDelayBlock& delays) const;
  // At least 1 ns, so that a report never sorts before its cause.
  Duration draw_order_delay(std::uint64_t sequence) const { return std::max<Duration>(1, order_.draw_delay(sequence)); }
  Duration draw_report_delay(std::uint64_t sequence) const {
    return std::max<Duration>(1, report_.draw_delay(sequence));
  }
  Duration draw_timer_delay(TimerId timer_id, std::uint64_t tick) const {
    return timer_.draw_delay(mix_bits(timer_id) + tick);
  }

 private:
  DelaySampler order_;
  DelaySampler report_;
  DelaySampler feed_;
  DelaySampler recovery_;
  DelaySampler timer_;
  std::uint64_t loss_key_;
  std::uint64_t loss_threshold_;  // feed_loss x 2^63.
};

}  // namespace lomond
