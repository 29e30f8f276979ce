#include "runtime/delivery/environment.h"

#include <cmath>
#include <utility>

#include "runtime/stream/shared_inputs.h"

namespace lomond {
namespace {

Duration compute_geometric_mean(Duration low, Duration high) {
  const __int128_t product = static_cast<__int128_t>(low) * high;
  // The loops make the result exact, however the estimate was rounded.
  auto mean = static_cast<__int128_t>(std::sqrt(static_cast<double>(product)));
  while (mean * mean > product) --mean;
  while ((mean + 1) * (mean + 1) <= product) ++mean;
  return static_cast<Duration>(mean);
}

std::uint64_t derive_source_key(const SessionConfig& config, std::string_view source) {
  return hash_bytes(to_bytes(source), hash_bytes(to_bytes(config.get_delay_name()), config.environment_seed));
}

// Returns whether the upper 63 bits of any draw of a block are below `threshold`. The compiler vectorizes the loop.
[[gnu::always_inline]] inline bool has_low_draw(std::uint64_t key, std::uint64_t first_counter,
                                                std::uint64_t threshold) {
  constexpr std::uint64_t kKeyStep = 0x9E3779B97F4A7C15;
  static_assert(draw_random(kKeyStep, 0) == draw_random(0, 1));
  std::uint64_t differences = 0;
  key += first_counter * kKeyStep;
  for (std::size_t count = 0; count < kFeedDelayBlockSize; ++count, key += kKeyStep)
    differences |= (draw_random(key, 0) >> 1) - threshold;
  return differences >> 63 != 0;
}

[[gnu::target("avx512dq")]] bool has_low_draw_with_avx512(std::uint64_t key, std::uint64_t first_counter,
                                                          std::uint64_t threshold) {
  return has_low_draw(key, first_counter, threshold);
}

[[gnu::target("avx2")]] bool has_low_draw_with_avx2(std::uint64_t key, std::uint64_t first_counter,
                                                    std::uint64_t threshold) {
  return has_low_draw(key, first_counter, threshold);
}

bool has_low_draw_on_any_cpu(std::uint64_t key, std::uint64_t first_counter, std::uint64_t threshold) {
  if (__builtin_cpu_supports("avx512dq")) return has_low_draw_with_avx512(key, first_counter, threshold);
  if (__builtin_cpu_supports("avx2")) return has_low_draw_with_avx2(key, first_counter, threshold);
  return has_low_draw(key, first_counter, threshold);
}

}  // namespace

DelaySampler::DelaySampler(const DelayDistribution& distribution, std::uint64_t key)
    : kind_(distribution.kind), key_(key), values_(distribution.values) {
  if (kind_ == DelayDistribution::Kind::kConstant) constant_delay_ = values_.at(0);
  if (kind_ == DelayDistribution::Kind::kEmpirical) samples_ = read_delay_samples(distribution);
  if (kind_ == DelayDistribution::Kind::kTimed) timed_.emplace(distribution);
  if (kind_ != DelayDistribution::Kind::kLogUniform) return;
  constexpr std::size_t kIntervalCount = 1 << kQuantileBits;
  values_.assign(kIntervalCount + 1, distribution.values.at(0) << kFractionBits);
  values_.back() = distribution.values.at(1) << kFractionBits;
  for (std::size_t step = kIntervalCount / 2; step > 0; step /= 2) {
    for (std::size_t index = step; index < kIntervalCount; index += 2 * step) {
      values_[index] = compute_geometric_mean(values_[index - step], values_[index + step]);
    }
  }
}

Duration DelaySampler::draw_variable_delay(std::uint64_t sequence) const {
  const std::uint64_t bits = draw_random(key_, sequence);
  if (kind_ == DelayDistribution::Kind::kEmpirical) return samples_[scale_random(bits, samples_.size())];
  const Duration* quantile = &values_[bits >> (64 - kQuantileBits)];
  const auto offset = static_cast<Duration>(scale_random(bits << kQuantileBits, quantile[1] - quantile[0]));
  return (quantile[0] + offset + (1 << (kFractionBits - 1))) >> kFractionBits;
}

void DelaySampler::draw_delays(std::uint64_t first_sequence, std::span<Duration> delays) const {
  if (kind_ == DelayDistribution::Kind::kConstant) {
    std::ranges::fill(delays, constant_delay_);
  } else {
    for (Duration& delay : delays) delay = draw_variable_delay(first_sequence++);
  }
}

MessageDelays::MessageDelays(const SessionConfig& config, const DelayDistribution& distribution,
                             std::string_view source)
    : sampler_(distribution, derive_source_key(config, source)) {
  if (!sampler_.is_timed()) sampler_.draw_delays(first_sequence_, delays_);
}

InputDelays::InputDelays(const SessionConfig& config)
    : feed_(config.environment.feed_delay, derive_source_key(config, "feed")),
      loss_key_(derive_source_key(config, "loss")),
      loss_threshold_(static_cast<std::uint64_t>(config.environment.feed_loss * 0x1p63)),
      timer_(config.environment.timer_delay, derive_source_key(config, "timer")),
      recovery_(config.environment.recovery_delay, derive_source_key(config, "recovery")),
      compute_(config.environment.compute_delay, derive_source_key(config, "compute")),
      is_feed_timed_(feed_.is_timed() || recovery_.is_timed()) {}

void InputDelays::draw_feed_delays(std::uint64_t first_sequence) {
  if (is_feed_timed_) return;
  if (!std::exchange(is_block_constant_, feed_.is_constant())) feed_.draw_delays(first_sequence, feed_delays_);
  if (loss_threshold_ == 0 || !has_low_draw_on_any_cpu(loss_key_, first_sequence, loss_threshold_)) return;
  is_block_constant_ = false;
  for (std::uint64_t sequence = first_sequence; Duration & delay : feed_delays_) {
    if (is_loss(draw_random(loss_key_, sequence))) delay += recovery_.draw_delay(sequence, 0);
    ++sequence;
  }
}

Duration InputDelays::draw_timed_feed_delay(std::uint64_t sequence, Timestamp time) const {
  return feed_.draw_delay(sequence, time) +
         (is_loss(draw_random(loss_key_, sequence)) ? recovery_.draw_delay(sequence, time) : 0);
}

}  // namespace lomond
