#include "journal/client/replica_selection.h"

#include <algorithm>

#include "journal/journal_intervals.h"

namespace lomond::journal {
namespace {

constexpr int kSmoothedSampleCount = 8;
// Single answers often take this many times the mean, so an unanswered append counts with this fraction of its age.
constexpr double kWaitPerLatency = 2;
// A standby that is slower than this would answer first too rarely to be worth two more packets per round.
constexpr double kMaxHedgedSlowdown = 2.5;
constexpr double kPreferredReadWeight = 1000;

void smooth_latency(Duration& mean, Duration sample) {
  sample = std::clamp<Duration>(sample, 1, kMaxLatencySample);
  mean = mean == 0 ? sample : mean + (sample - mean) / kSmoothedSampleCount;
}

}  // namespace

StandbySelector::StandbySelector(int preferred_index, double preference) : preferred_index_(preferred_index) {
  weights_.at(preferred_index) = preference;
}

void StandbySelector::add_sample(int replica_index, Duration latency) {
  smooth_latency(latencies_[replica_index], latency);
}

double StandbySelector::get_score(const Waits& waits, int replica_index) const {
  return weights_[replica_index] * std::max(static_cast<double>(latencies_[replica_index]),
                                            static_cast<double>(waits[replica_index]) / kWaitPerLatency);
}

int StandbySelector::select_standby(const Waits& waits) const {
  int standby_index = preferred_index_;
  for (int index = 0; index < kReplicaCount; ++index) {
    if (get_score(waits, index) > get_score(waits, standby_index)) standby_index = index;
  }
  return standby_index;
}

Duration StandbySelector::get_time_to_switch(const Waits& waits, int standby_index) const {
  Duration time = kNever;
  for (int index = 0; index < kReplicaCount && waits[standby_index] != kNever; ++index) {
    if (index == standby_index || waits[index] == 0) continue;
    const auto max_wait = static_cast<Duration>(kWaitPerLatency * get_score(waits, standby_index) / weights_[index]);
    time = std::min(time, max_wait - waits[index]);
  }
  return time;
}

bool StandbySelector::can_answer_first(const Waits& waits, int standby_index) const {
  return get_score(waits, standby_index) / weights_[standby_index] <=
         kMaxHedgedSlowdown * static_cast<double>(get_commit_latency(standby_index));
}

Duration StandbySelector::get_commit_latency(int standby_index) const {
  return std::max(latencies_[(standby_index + 1) % kReplicaCount], latencies_[(standby_index + 2) % kReplicaCount]);
}

void ReadSelector::add_sample(int replica_index, Duration latency) {
  smooth_latency(latencies_[replica_index], latency);
}

void ReadSelector::add_timeout(int replica_index, Duration wait) {
  latencies_[replica_index] = std::min(2 * std::max(latencies_[replica_index], wait), kMaxReadLatency);
}

int ReadSelector::draw_replica(const std::array<bool, kReplicaCount>& is_available, Random& random) const {
  Duration min_latency = kMaxLatencySample;
  for (const Duration latency : latencies_) {
    if (latency > 0) min_latency = std::min(min_latency, latency);
  }
  int drawn_index = 0;
  double total_weight = 0;
  for (int index = 0; index < kReplicaCount; ++index) {
    if (!is_available[index]) continue;
    const auto latency = static_cast<double>(std::max(latencies_[index], min_latency));
    const double weight = (index == preferred_index_ ? kPreferredReadWeight : 1) / (latency * latency);
    total_weight += weight;
    if (random.draw_fraction() * total_weight <= weight) drawn_index = index;
  }
  return drawn_index;
}

}  // namespace lomond::journal
