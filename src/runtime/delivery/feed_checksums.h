// Collects the checksums with which a reader locates a misdelivered feed event.
#pragma once

#include "runtime/delivery/event_digest.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

inline void add_to_checksum(FeedChecksum& checksum, const MarketEvent& event) {
  checksum.add_event(event.key, fold_event_hash(hash_event_on_any_cpu(event)));
}

// A part of a session's checkpoint.
struct FeedChecksums {
  static constexpr std::size_t kMaxSampleCount = 64;

  FeedChecksum current;
  std::vector<FeedChecksum> samples;  // At each multiple of sample_interval inputs.
  std::uint64_t sample_interval = kMarkInterval;

  // Follows each multiple of kMarkInterval inputs.
  void add_sample_if_due(std::uint64_t input_count) {
    if (input_count % sample_interval != 0) return;
    samples.push_back(current);
    if (samples.size() < kMaxSampleCount) return;
    for (std::size_t index = 0; index < kMaxSampleCount / 2; ++index) samples[index] = samples[2 * index + 1];
    samples.resize(kMaxSampleCount / 2);
    sample_interval *= 2;
  }

  // The last checksum of a finished session also covers the events that should have followed its last one.
  std::vector<FeedChecksum> list_checksums(bool is_finished) const {
    std::vector<FeedChecksum> checksums = samples;
    checksums.push_back({is_finished ? kMaxTapeKey : current.end_key, current.sum, current.weighted_sum});
    return checksums;
  }
};

}  // namespace lomond
