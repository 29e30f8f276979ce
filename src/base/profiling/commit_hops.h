// Histograms of the time that dependent commits spend in each hop.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

#include "lomond/types.h"

namespace lomond {

enum class CommitHop : std::uint8_t {
  kRound,   // From the session's append until its round leaves.
  kQuorum,  // From then until two replicas have reported their flush.
  kFlush,   // One write of a replica's log, which is part of kQuorum.
  kWakeup,  // From the commit until the session runs again.
  kTotal,   // kRound, kQuorum and kWakeup.
};
inline constexpr std::array<std::string_view, 5> kCommitHopNames{"round", "quorum", "flush", "wakeup", "total"};

// Four for each doubling, from 1 us to 8 s.
inline constexpr std::size_t kHopBucketCount = 96;

// A copy of histograms.
struct HopLatencies {
  std::vector<std::uint64_t> counts;  // By hop and bucket. It is empty without samples.

  void add_latencies(const HopLatencies& other);
  std::uint64_t count_samples(CommitHop hop) const;
  // Returns the latency below which `share` of the samples lie, or 0 without samples.
  Duration get_percentile(CommitHop hop, double share) const;
  // Takes each sample for the middle of its bucket. Returns 0 without samples.
  Duration get_mean(CommitHop hop) const;
};

// Zero bytes are empty histograms. Any thread or process may call the members.
class HopHistograms {
 public:
  void add_sample(CommitHop hop, Duration latency);
  // Returns the samples since the previous call.
  HopLatencies take_latencies();

 private:
  std::array<std::atomic<std::uint32_t>, kCommitHopNames.size() * kHopBucketCount> counts_;
};

HopHistograms& get_hop_histograms();
// Makes get_hop_histograms return `histograms`, which must stay mapped. Call it before starting a thread.
void use_hop_histograms(HopHistograms& histograms);

// The monotonic times of one commit.
struct CommitTimes {
  Timestamp append_time = 0;
  Timestamp round_time = 0;
  Timestamp commit_time = 0;
  Timestamp wait_time = 0;  // When the session began to wait, which can be after the commit.
};

// Call it when the session runs again. It ignores a request that left in no round.
void record_commit(const CommitTimes& times);

}  // namespace lomond
