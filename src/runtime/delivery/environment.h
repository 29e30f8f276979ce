// The seeded environment. Each delay is a function of (seed, strategy name, source, sequence), in integers.
#pragma once

#include "base/hash.h"
#include "runtime/stream/session_config.h"

namespace lomond {

class DelaySampler {
 public:
  DelaySampler(const DelayDistribution& distribution, std::uint64_t key);

  Duration draw_delay(std::uint64_t sequence) const {
    return kind_ == DelayDistribution::Kind::kConstant ? constant_delay_ : draw_variable_delay(sequence);
  }
  bool is_constant() const { return kind_ == DelayDistribution::Kind::kConstant; }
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

// The delays of orders or of reports, which a session needs in sequence and several times each. Drawing a block at once
// overlaps the cache misses in the distribution's table.
class MessageDelays {
 public:
  MessageDelays(const SessionConfig& config, const DelayDistribution& distribution, std::string_view source);

  // At least 1 ns, so that a report never sorts before its cause.
  Duration draw_delay(std::uint64_t sequence) const {
    if (sequence - first_sequence_ >= delays_.size()) [[unlikely]] {
      sampler_.draw_delays(first_sequence_ = sequence - sequence % delays_.size(), delays_);
    }
    return std::max<Duration>(1, delays_[sequence - first_sequence_]);
  }

 private:
  mutable std::uint64_t first_sequence_ = 0;
  mutable std::array<Duration, 16> delays_{};
  DelaySampler sampler_;
};

inline constexpr std::size_t kFeedDelayBlockSize = 64;

// The delays of feed events and timers.
class InputDelays {
 public:
  explicit InputDelays(const SessionConfig& config);

  // Draws the block of feed delays that starts at first_sequence. That of a lost event includes the recovery delay.
  void draw_feed_delays(std::uint64_t first_sequence);
  // Returns the rest of that block.
  std::span<const Duration> get_feed_delays(std::uint64_t sequence) const {
    return std::span(feed_delays_).subspan(sequence % kFeedDelayBlockSize);
  }
  Duration draw_timer_delay(TimerId timer_id, std::uint64_t tick) const {
    return timer_.draw_delay(mix_bits(timer_id) + tick);
  }

 private:
  std::array<Duration, kFeedDelayBlockSize> feed_delays_{};
  bool is_block_constant_ = false;  // It then serves the next block too, unless that has a loss.
  DelaySampler feed_;
  std::uint64_t loss_key_;
  std::uint64_t loss_threshold_;  // feed_loss x 2^63.
  DelaySampler timer_;
  DelaySampler recovery_;
};

}  // namespace lomond
