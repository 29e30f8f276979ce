// A host: normalizes the feed once, into the ring that its workers read.
#include <condition_variable>
#include <deque>

#include "adapters/ring_source.h"
#include "adapters/ring_writer.h"
#include "base/units.h"
#include "book/selection_union.h"
#include "cluster/feed_network.h"
#include "cluster/window_client.h"
#include "cluster/worker_pool.h"
#include "feed/feed_client.h"
#include "feed/journal_chunk_source.h"

namespace lomond {
namespace {

constexpr SliceIndex kWindowTicks = 4096;
// Workers do not wake the host for each tick that they release.
constexpr Duration kTickDemandInterval = 5 * kMillisecond;
// On the wall clock, the load of `sim` and `replay` would become part of the delays that `live` records. So while it
// runs, they are limited to three times the mean message rate of a real day.
constexpr std::chrono::microseconds kThrottledTimePerMessage(10);

// A tick is too short to be divided among threads that start for it. So each shard has threads of its own, which
// receive and normalize the partitions of some engines.
std::size_t choose_tick_shard_count(const ClusterShape& shape) {
  return std::min<std::size_t>(shape.engines, std::max<std::size_t>(2, get_bulk_thread_count()));
}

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

class Host {
 public:
  explicit Host(NodeContext& context)
      : context_(context),
        spec_(context.get_spec()),
        is_live_(context.get_node().path == SessionPath::kLive),
        has_ticks_(is_live_ && spec_.clock == ClockMode::kWall),
        shard_count_(has_ticks_ ? choose_tick_shard_count(spec_.cluster) : 1),
        ring_(shard_count_) {}

  [[noreturn]] void run_threads() {
    start_thread([this] { follow_catalog(); });
    if (is_live_ || is_throttled_) {
      window_client_.emplace(loop_, context_, [this](const FlowWindow& window) { handle_window(window); });
    }
    if (!is_live_) start_workers();
    loop_.run_forever();
  }

 private:
  struct RetainedSlice {
    SliceInfo info;
    double progress = 0;
    std::uint64_t message_count = 0;
    SliceDemand journal_slices;  // Of a tick: from its start through the next later tick.
  };

  void handle_window(const FlowWindow& window) {
    if (!is_live_) return end_throttling();
    clock_.set_clock(window.clock);
    if (window.clock.is_started()) ring_.start_clock(window.clock);
    if (pool_) return;
    ring_.get_header().first_live_slice = window.base;
    start_workers();
  }

  void end_throttling() {
    const std::scoped_lock lock(mutex_);
    is_throttled_ = false;
    demand_changed_.notify_all();
  }

  void throttle_slice() {
    std::unique_lock lock(mutex_);
    demand_changed_.wait_for(lock, kThrottledTimePerMessage * spec_.cluster.slice_messages,
                             [this] { return !is_throttled_; });
  }

  void start_workers() {
    start_thread([this] { start_shards(); });
    if (has_ticks_) demand_timer_.schedule_periodic(kTickDemandInterval);
    pool_.emplace(loop_, context_, ring_.get_descriptor(), [this] { update_demand(); });
    context_.set_fault_handler([this](FaultAction) { loop_.post_callback([this] { pool_->kill_one_worker(); }); });
    context_.set_ready();
  }

  void update_demand() {
    const PoolDemand demand = pool_->update_demand();
    const bool is_done = demand.slices.low == kNoSlice;
    const std::scoped_lock lock(mutex_);
    if (window_client_) {
      window_client_->send_report({.demand = has_ticks_ && !is_done ? convert_tick_demand(demand) : demand.slices,
                                   .is_ready = demand.is_ready});
    }
    if (std::exchange(demand_, demand).slices != demand.slices) demand_changed_.notify_all();
    if (!is_done) return;
    context_.update_status([](NodeStatus& status) {
      status.is_done = true;
      status.progress = 1;
    });
  }

  // Returns the journal slices that the workers' ticks and venues need. It cannot be left to the thread that builds
  // ticks, which may be waiting for the window to move.
  SliceDemand convert_tick_demand(const PoolDemand& demand) {
    const auto next_tick = std::ranges::upper_bound(retained_, demand.slices.low, {},
                                                    [](const RetainedSlice& tick) { return tick.info.index; });
    const auto [low, end] = next_tick == retained_.begin() ? tick_demand_ : std::prev(next_tick)->journal_slices;
    return {std::min(demand.venue_slice, low), end};
  }

  void follow_catalog() {
    const auto store = context_.get_directory().open_journal();
    JournalChunkSource source(*store, ReadMode::kFollow);
    while (const SliceManifest* manifest = source.read_manifest()) ring_.add_catalog_entry(manifest->info);
  }

  void start_shards() {
    if (!has_ticks_) set_thread_class(ThreadClass::kBulk);
    const SliceIndex first_slice = find_first_slice();
    if (first_slice == kNoSlice) return;
    if (has_ticks_) {
      const std::scoped_lock lock(mutex_);
      tick_demand_ = {first_slice, first_slice + 1};
    }
    for (std::size_t shard_index = 0; shard_index < shard_count_; ++shard_index) {
      start_thread([=, this] { build_slices(shard_index, first_slice); });
    }
  }

  void build_slices(std::size_t shard_index, SliceIndex first_slice) {
    PartitionSet excluded_partitions;
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      excluded_partitions[partition] = partition % spec_.cluster.engines % shard_count_ != shard_index;
    }
    const auto store = context_.get_directory().open_journal();
    const auto source = open_feed(*store, first_slice);
    SliceBuilder builder(*store, *source,
                         {.selection = merge_selections(),
                          .excluded_partitions = excluded_partitions,
                          .build_book_index = context_.get_node().path == SessionPath::kSim,
                          .thread_count = has_ticks_ ? 1 : get_bulk_thread_count(),
                          .first_slice = first_slice});
    for (SliceIndex index = has_ticks_ ? 0 : first_slice; wait_for_space(index); ++index) {
      const auto slice =
          builder.build_slice([&](PartitionId, std::size_t size) { return ring_.allocate_memory(shard_index, size); });
      if (!slice) break;
      if (!ring_.publish_part(shard_index, *slice)) continue;
      wake_workers();
      // No later slice completes without this shard, so slices are retained in order.
      retain_slice(slice->manifest);
      throttle_slice();
    }
    wait_for_space(kNoSlice - 1);
  }

  // Waking hundreds of processes takes about as long as a tick, so shards leave it to the loop's thread.
  void wake_workers() {
    if (!has_ticks_) return ring_.get_header().slice_signal.notify_all();
    loop_.post_callback([this] { wakeup_timer_.schedule_once(0); });
  }

  SliceIndex find_first_slice() {
    if (has_ticks_) {
      const RingHeader& header = ring_.get_header();
      return std::max(header.first_live_slice, find_journal_slice(header, spec_.wall.start_time - 1));
    }
    // Workers release what their checkpoints cover before they ask for a slice.
    std::unique_lock lock(mutex_);
    demand_changed_.wait(lock,
                         [&] { return demand_.slices.end > demand_.slices.low || demand_.slices.low == kNoSlice; });
    return demand_.slices.low;
  }

  void retain_slice(const SliceManifest& manifest) {
    RetainedSlice slice{manifest.info, manifest.file_fraction, manifest.message_count};
    if (has_ticks_) {
      slice.journal_slices = {find_journal_slice(ring_.get_header(), manifest.start_time - 1),
                              find_journal_slice(ring_.get_header(), manifest.info.end_time) + 1};
    }
    const std::scoped_lock lock(mutex_);
    retained_.push_back(slice);
    annotate_gaps(manifest);
  }

  std::unique_ptr<ChunkSource> open_feed(JournalStore& store, SliceIndex first_slice) {
    if (!is_live_)
      return std::make_unique<JournalChunkSource>(store, ReadMode::kFollow, first_slice, get_bulk_thread_count());
    const PacketFaultRates& rates = spec_.faults.packets;
    FeedClientConfig config{make_feed_network(context_, clock_), context_.get_launch().key};
    config.resolve_engine = [this](std::uint32_t index) {
      return context_.get_directory().get_resolver(Role::kEngine, index, Service::kFeed)();
    };
    config.first_slice = std::max(first_slice, ring_.get_header().first_live_slice);
    config.faults = {1 - (1 - rates.loss) * (1 - spec_.feed_loss),
                     rates.burst_loss,
                     rates.burst_length,
                     rates.duplication,
                     rates.reordering,
                     draw_random(spec_.faults.seed, context_.get_launch().node_index)};
    config.on_gap = [this](const RecoveredGap& gap) {
      if (has_ticks_) count_recovery_latency(gap);
      const std::scoped_lock lock(mutex_);
      gaps_.push_back(gap);
    };
    return std::make_unique<ResumedFeed>(store, first_slice, config);
  }

  SymbolSelection merge_selections() const {
    return unite_selections(context_.get_node().sessions, [this](const SessionAssignment& session) {
      return spec_.strategies[session.strategy_index].sim.strategy.symbols;
    });
  }

  // Releases slices until `index` is within the window. Returns false when all workers have finished.
  bool wait_for_space(SliceIndex index) {
    const SliceIndex window_size = has_ticks_ ? kWindowTicks : spec_.cluster.window_slices;
    for (std::unique_lock lock(mutex_);; demand_changed_.wait(lock)) {
      const auto [low, end] = demand_.slices;
      for (; !retained_.empty() && retained_.front().info.index < low; retained_.pop_front())
        release_slice(retained_.front());
      if (low == kNoSlice) return false;
      if (index < std::max(low + window_size, end)) return true;
    }
  }

  void release_slice(const RetainedSlice& slice) {
    ring_.release_oldest_slice();
    tick_demand_ = slice.journal_slices;
    context_.update_status([&](NodeStatus& status) {
      status.progress = std::max(status.progress, slice.progress);
      status.tape_time = slice.info.end_time;
      status.message_count = slice.message_count;
      status.slowest_strategy = demand_.slowest_strategy;
    });
  }

  // One annotation covers all gaps since the previous one, so that annotations do not grow with the loss rate.
  void annotate_gaps(const SliceManifest& manifest) {
    if (gaps_.empty() || (has_ticks_ && manifest.info.index % 100 != 0)) return;
    const RecoveredGap slowest = std::ranges::max(gaps_, {}, &RecoveredGap::recovery_latency);
    const Annotation annotation{
        manifest.info.end_time,
        fmt::format("{} had recovered {} packet gaps; the slowest took {}", context_.get_node().name, gaps_.size(),
                    format_duration(slowest.recovery_latency))};
    context_.update_status([&](NodeStatus& status) { status.annotations.push_back(annotation); });
    gaps_.clear();
  }

  NodeContext& context_;
  const RunSpec& spec_;
  const bool is_live_;
  const bool has_ticks_;
  const std::size_t shard_count_;
  RingWriter ring_;
  SharedClock clock_;

  EventLoop loop_;
  std::optional<WindowClient> window_client_;
  std::optional<WorkerPool> pool_;
  Timer demand_timer_{loop_, [this] { update_demand(); }};
  Timer wakeup_timer_{loop_, [this] { ring_.get_header().slice_signal.notify_all(); }};

  std::mutex mutex_;
  std::condition_variable demand_changed_;
  // Until the coordinator's first window, which follows the end of the live path.
  bool is_throttled_ = !is_live_ && spec_.clock == ClockMode::kWall;
  PoolDemand demand_{.slices = {}};
  std::deque<RetainedSlice> retained_;
  SliceDemand tick_demand_;  // Of the last released tick.
  std::vector<RecoveredGap> gaps_;
};

}  // namespace

void run_host_node(NodeContext& context) { Host(context).run_threads(); }

}  // namespace lomond
