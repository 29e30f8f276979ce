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

class Environment {
 public:
  explicit Environment(const SessionConfig& config);

  // Includes the recovery delay if the event is drawn as lost.
  [[gnu::always_inline]] Duration draw_feed_delay(std::uint64_t sequence) const {
    const bool is_lost = loss_threshold_ != 0 && draw_random(loss_key_, sequence) >> 1 < loss_threshold_;
    return feed_.draw_delay(sequence) + (is_lost ? recovery_.draw_delay(sequence) : 0);
  }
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
