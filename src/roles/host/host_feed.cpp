#include "roles/host/host_feed.h"

#include "base/hash.h"
#include "base/planted_bug.h"
#include "base/text/units.h"
#include "feed/distribution/cached_chunk_source.h"
#include "io/network/server_key.h"
#include "roles/host/reload_client.h"

namespace lomond {
namespace {

// Counts the gap in a histogram whose counters are named by their upper bounds.
void count_recovery_latency(const RecoveredGap& gap) {
  const auto latency_us = static_cast<std::uint64_t>(gap.recovery_latency / kMicrosecond);
  ++get_counter(fmt::format("gaps_recovered_within_us.{}", std::bit_ceil(std::max<std::uint64_t>(latency_us, 64))));
}

// Slices below passed_end are replayed after a restart, and the sessions' streams reference them in the journal. Those
// from config.first_slice on, which may be kNoSlice, come as packets. The engines reload those between.
class LiveFeed final : public ChunkSource {
 public:
  LiveFeed(JournalStore& store, const ClusterDirectory& directory, SliceIndex first_slice, SliceIndex passed_end,
           FeedClientConfig config, std::function<void(SliceIndex)> wait_for_engines)
      : store_(store),
        directory_(directory),
        passed_end_(passed_end),
        config_(std::move(config)),
        wait_for_engines_(std::move(wait_for_engines)),
        next_slice_(first_slice),
        source_end_(first_slice) {}

  const SliceManifest* read_manifest() override {
    if (next_slice_ == source_end_) open_next_source();
    ++next_slice_;
    const SliceManifest* manifest = source_->read_manifest();
    if (!config_.network.pacing || manifest == nullptr) return manifest;
    // On the wall clock, the ring numbers the journal's slices and the ticks after them together, from 0.
    renumbered_manifest_ = *manifest;
    renumbered_manifest_.info.index = renumbered_count_++;
    return &renumbered_manifest_;
  }
  SliceChunks read_chunks(const ChunkSelection& selection) override {
    if (wait_for_engines_) wait_for_engines_(next_slice_ - 1);
    return source_->read_chunks(selection);
  }

 private:
  void open_next_source() {
    if (next_slice_ < passed_end_) {
      source_ = directory_.open_feed(store_, ReadMode::kFollow, next_slice_, get_bulk_thread_count());
      source_end_ = passed_end_;
    } else if (next_slice_ < config_.first_slice) {
      source_ = std::make_unique<ReloadedChunkSource>(store_, directory_, next_slice_);
      source_end_ = config_.first_slice;
    } else {
      source_ = std::make_unique<FeedClient>(store_, config_);
      source_end_ = kNoSlice;
    }
  }

  JournalStore& store_;
  const ClusterDirectory& directory_;
  const SliceIndex passed_end_;
  const FeedClientConfig config_;
  const std::function<void(SliceIndex)> wait_for_engines_;  // Optional.
  SliceIndex next_slice_;
  SliceIndex source_end_;
  std::unique_ptr<ChunkSource> source_;
  SliceManifest renumbered_manifest_;
  SliceIndex renumbered_count_ = 0;
};

}  // namespace

void HostFeed::set_window(const EngineWindow& window) {
  clock_.set_clock(window.clock);
  const std::scoped_lock lock(mutex_);
  window_end_ = window.end;
  window_changed_.notify_all();
}

// The engines multicast only the slices of their window.
void HostFeed::wait_for_engines(SliceIndex index) {
  std::unique_lock lock(mutex_);
  window_changed_.wait(lock, [&] { return index < window_end_; });
}

std::unique_ptr<ChunkSource> HostFeed::open_source(JournalStore& store, SliceIndex first_slice,
                                                   SliceIndex first_live_slice, SliceIndex delivered_end,
                                                   WindowIndex window_index) {
  const ClusterDirectory& directory = context_.get_directory();
  if (context_.get_node().path != SessionPath::kLive)
    return directory.open_feed(store, ReadMode::kFollow, first_slice, get_bulk_thread_count());
  FeedClientConfig config = make_client_config();
  if (first_slice > 0 && is_bug_planted("take_undelivered_feed_from_journal")) first_live_slice = first_slice + 12;
  if (uses_publisher_) {
    first_live_slice = std::max(first_live_slice, delivered_end);
    config.first_slice = std::max(first_slice, first_live_slice);
    config.publisher_source = std::make_shared<CachedChunkSource>(
        store, directory.get_resolver(Role::kPublisher, config.publisher_index),
        derive_server_key(config.key, ServerKind::kPublisherCache, config.publisher_index), config.first_slice, 1);
    config.manifest_source = config.publisher_source;
  } else if (window_index == kMainWindow) {
    config.first_slice = std::max(first_slice, first_window_base_);
    config.manifest_source = directory.open_feed(store, ReadMode::kFollow, config.first_slice);
  } else {
    config.first_slice = kNoSlice;
  }
  std::function<void(SliceIndex)> wait;
  if (window_index == kMainWindow && !has_ticks_ && !uses_publisher_)
    wait = std::bind_front(&HostFeed::wait_for_engines, this);
  return std::make_unique<LiveFeed>(store, directory, first_slice, first_live_slice, std::move(config), wait);
}

FeedClientConfig HostFeed::make_client_config() {
  const RunSpec& spec = context_.get_spec();
  const ClusterDirectory& directory = context_.get_directory();
  FeedClientConfig config{make_feed_network(context_, clock_), context_.get_launch().key};
  if (uses_publisher_) {
    const std::uint32_t index =
        directory.find_local_publisher().value_or(context_.get_node().role_index % directory.get_publisher_count());
    config.network.engine_count = 1;
    config.publisher_index = index;
    config.resolve_engine = [resolve = directory.get_resolver(Role::kPublisher, index, Service::kFeed)](std::uint32_t) {
      return resolve();
    };
  } else {
    config.resolve_engine = [&directory](std::uint32_t index) {
      return directory.get_resolver(Role::kEngine, index, Service::kFeed)();
    };
  }
  const PacketFaultRates& rates = spec.faults.packets;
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
  return config;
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
