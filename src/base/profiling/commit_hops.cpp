#include "base/profiling/commit_hops.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

#include "base/clock.h"

namespace lomond {
namespace {

constexpr int kLatencyUnitBits = 8;

HopHistograms process_histograms;
HopHistograms* current_histograms = &process_histograms;

std::size_t get_bucket_index(Duration latency) {
  const auto units = static_cast<std::uint64_t>(std::max<Duration>(latency, 0)) >> kLatencyUnitBits;
  const int shift = std::max(static_cast<int>(std::bit_width(units)) - 3, 0);
  return std::min<std::size_t>(4 * shift + (units >> shift), kHopBucketCount - 1);
}

double get_bucket_start(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index / 4, 1) - 1;
  return static_cast<double>((index - 4 * shift) << (shift + kLatencyUnitBits));
}

std::span<const std::uint64_t> get_buckets(const HopLatencies& latencies, CommitHop hop) {
  if (latencies.counts.size() != kCommitHopNames.size() * kHopBucketCount) return {};
  return std::span(latencies.counts).subspan(static_cast<std::size_t>(hop) * kHopBucketCount, kHopBucketCount);
}

}  // namespace

void HopLatencies::add_latencies(const HopLatencies& other) {
  counts.resize(std::max(counts.size(), other.counts.size()));
  std::transform(other.counts.begin(), other.counts.end(), counts.begin(), counts.begin(), std::plus());
}

std::uint64_t HopLatencies::count_samples(CommitHop hop) const {
  const std::span<const std::uint64_t> buckets = get_buckets(*this, hop);
  return std::accumulate(buckets.begin(), buckets.end(), std::uint64_t{0});
}

Duration HopLatencies::get_percentile(CommitHop hop, double share) const {
  double rank = share * static_cast<double>(count_samples(hop));
  for (std::size_t index = 0; const std::uint64_t bucket : get_buckets(*this, hop)) {
    const auto count = static_cast<double>(bucket);
    const double start = get_bucket_start(index++);
    if (count > 0 && rank <= count)
      return static_cast<Duration>(start + (get_bucket_start(index) - start) * rank / count);
    rank -= count;
  }
  return 0;
}

Duration HopLatencies::get_mean(CommitHop hop) const {
  double sum = 0;
  for (std::size_t index = 0; const std::uint64_t count : get_buckets(*this, hop)) {
    sum += static_cast<double>(count) * (get_bucket_start(index) + get_bucket_start(index + 1)) / 2;
    ++index;
  }
  return static_cast<Duration>(sum / static_cast<double>(std::max<std::uint64_t>(count_samples(hop), 1)));
}

void HopHistograms::add_sample(CommitHop hop, Duration latency) {
  counts_[static_cast<std::size_t>(hop) * kHopBucketCount + get_bucket_index(latency)].fetch_add(
      1, std::memory_order_relaxed);
}

HopLatencies HopHistograms::take_latencies() {
  HopLatencies latencies;
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    if (counts_[index].load(std::memory_order_relaxed) == 0) continue;
    latencies.counts.resize(counts_.size());
    latencies.counts[index] = counts_[index].exchange(0, std::memory_order_relaxed);
  }
  return latencies;
}

HopHistograms& get_hop_histograms() { return *current_histograms; }

void use_hop_histograms(HopHistograms& histograms) { current_histograms = &histograms; }

void record_commit(const CommitTimes& times) {
  if (times.round_time < times.append_time) return;
  const Duration wakeup = get_monotonic_time() - std::max(times.commit_time, times.wait_time);
  HopHistograms& histograms = get_hop_histograms();
  histograms.add_sample(CommitHop::kRound, times.round_time - times.append_time);
  histograms.add_sample(CommitHop::kQuorum, times.commit_time - times.round_time);
  histograms.add_sample(CommitHop::kWakeup, wakeup);
  histograms.add_sample(CommitHop::kTotal, times.commit_time - times.append_time + wakeup);
}

}  // namespace lomond
