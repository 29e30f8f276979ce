#include "cluster/host/host_feed.h"

#include "base/hash.h"
#include "base/units.h"
#include "feed/journal_chunk_source.h"

namespace lomond {
namespace {

// Counts the gap in a histogram whose counters are named by their upper bounds.
void count_recovery_latency(const RecoveredGap& gap) {
  const auto latency_us = static_cast<std::uint64_t>(gap.recovery_latency / kMicrosecond);
  ++get_counter(fmt::format("gaps_recovered_within_us.{}", std::bit_ceil(std::max<std::uint64_t>(latency_us, 64))));
}

// After a restart, workers replay slices that the engines have dropped. Their streams reference those in the journal.
class ResumedFeed final : public ChunkSource {
 public:
  ResumedFeed(JournalStore& store, SliceIndex first_slice, const FeedClientConfig& config)
      : journal_(store, ReadMode::kFollow, first_slice, get_bulk_thread_count()),
        client_(store, config),
        journal_slice_count_(config.first_slice - first_slice) {}

  const SliceManifest* read_manifest() override {
    current_ = read_count_++ < journal_slice_count_ ? static_cast<ChunkSource*>(&journal_) : &client_;
    return current_->read_manifest();
  }
  SliceChunks read_chunks(const PartitionSet& partitions) override { return current_->read_chunks(partitions); }

 private:
  JournalChunkSource journal_;
  FeedClient client_;
  SliceIndex journal_slice_count_;
  SliceIndex read_count_ = 0;
  ChunkSource* current_ = nullptr;
};

}  // namespace

std::unique_ptr<ChunkSource> HostFeed::open_source(JournalStore& store, SliceIndex first_slice,
                                                   SliceIndex first_live_slice) {
  if (context_.get_node().path != SessionPath::kLive)
    return std::make_unique<JournalChunkSource>(store, ReadMode::kFollow, first_slice, get_bulk_thread_count());
  const RunSpec& spec = context_.get_spec();
  const PacketFaultRates& rates = spec.faults.packets;
  FeedClientConfig config{make_feed_network(context_, clock_), context_.get_launch().key};
  config.resolve_engine = [this](std::uint32_t index) {
    return context_.get_directory().get_resolver(Role::kEngine, index, Service::kFeed)();
  };
  config.first_slice = std::max(first_slice, first_live_slice);
  config.faults = {1 - (1 - rates.loss) * (1 - spec.feed_loss),
                   rates.burst_loss,
                   rates.burst_length,
                   rates.duplication,
                   rates.reordering,
                   draw_random(spec.faults.seed, context_.get_launch().node_index)};
  config.on_gap = [this](const RecoveredGap& gap) {
    if (has_ticks_) count_recovery_latency(gap);
    const std::scoped_lock lock(mutex_);
    gaps_.push_back(gap);
  };
  return std::make_unique<ResumedFeed>(store, first_slice, config);
}

// One annotation covers all gaps since the previous one, so that annotations do not grow with the loss rate.
void HostFeed::annotate_gaps(const SliceManifest& manifest) {
  const std::scoped_lock lock(mutex_);
  if (gaps_.empty() || (has_ticks_ && manifest.info.index % 100 != 0)) return;
  const RecoveredGap slowest = std::ranges::max(gaps_, {}, &RecoveredGap::recovery_latency);
  const Annotation annotation{
      manifest.info.end_time,
      fmt::format("{} had recovered {} packet gaps; the slowest took {}", context_.get_node().name, gaps_.size(),
                  format_duration(slowest.recovery_latency))};
  context_.update_status([&](NodeStatus& status) { status.annotations.push_back(annotation); });
  gaps_.clear();
}

}  // namespace lomond
