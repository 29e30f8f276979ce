#include "runtime/stream/config_schema.h"

namespace lomond {

void Schema<DelayDistribution>::check_value(const DelayDistribution& distribution) {
  const std::vector<Duration>& values = distribution.values;
  const bool is_range = distribution.kind == DelayDistribution::Kind::kLogUniform;
  const bool is_constant = distribution.kind == DelayDistribution::Kind::kConstant;
  if (values.empty() != distribution.shared_samples.has_value() || (is_constant && values.size() != 1) ||
      (is_range && values.size() != 2)) {
    throw Error("malformed record: a delay distribution of kind {} has {} values", static_cast<int>(distribution.kind),
                values.size());
  }
  if (is_range && (values[0] < 1 || values[0] > values[1])) {
    throw Error("malformed record: a log-uniform delay has minimum {} ns and maximum {} ns", values[0], values[1]);
  }
  if (distribution.kind == DelayDistribution::Kind::kTimed) return;  // read_timed_samples checks the values.
  for (const Duration delay : values) {
    if (delay < 0 || delay > kMaxDelay)
      throw Error("malformed record: delay {} ns is outside 0 to {}", delay, kMaxDelay);
  }
}

void Schema<EnvironmentConfig>::check_value(const EnvironmentConfig& environment) {
  const bool is_probability = environment.feed_loss >= 0 && environment.feed_loss <= 1;
  if (!is_probability) throw Error("malformed record: feed_loss {} is outside 0 to 1", environment.feed_loss);
}

}  // namespace lomond
