// A host: normalizes the feed once, into the ring that its workers read.
#include <condition_variable>

#include "adapters/ring_source.h"
#include "adapters/ring_writer.h"
#include "base/units.h"
#include "cluster/feed_network.h"
#include "cluster/window_client.h"
#include "cluster/worker_pool.h"
#include "feed/feed_client.h"
#include "feed/journal_chunk_source.h"

namespace lomond {
namespace {

constexpr SliceIndex kWindowTicks = 4096;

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
        has_ticks_(is_live_ && spec_.clock == ClockMode::kWall) {}

  [[noreturn]] void run_threads() {
    start_thread([this] { follow_catalog(); });
    if (is_live_) {
      window_client_.emplace(loop_, context_, [this](const FlowWindow& window) { handle_window(window); });
    } else {
      start_workers();
    }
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
    clock_.set_clock(window.clock);
    if (window.clock.is_started()) ring_.start_clock(window.clock);
    if (pool_) return;
    ring_.get_header().first_live_slice = window.base;
    start_workers();
  }

  void start_workers() {
    start_thread([this] { build_slices(); });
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
    if (next_tick != retained_.begin()) tick_demand_ = std::prev(next_tick)->journal_slices;
    return {std::min(demand.venue_slice, tick_demand_.low), tick_demand_.end};
  }

  void follow_catalog() {
    const auto store = context_.get_directory().open_journal();
    JournalChunkSource source(*store, ReadMode::kFollow);
    while (const SliceManifest* manifest = source.read_manifest()) ring_.add_catalog_entry(manifest->info);
  }

  void build_slices() {
    if (!has_ticks_) set_thread_class(ThreadClass::kBulk);
    const SliceIndex first_slice = find_first_slice();
    if (first_slice == kNoSlice) return;
    if (has_ticks_) {
      loop_.post_callback([this, first_slice] {
        tick_demand_ = {first_slice, first_slice + 1};
        update_demand();
      });
    }
    const auto store = context_.get_directory().open_journal();
    const auto source = open_feed(*store, first_slice);
    SliceBuilder builder(*store, *source,
                         {.selection = merge_selections(),
                          .build_book_index = context_.get_node().path == SessionPath::kSim,
                          .thread_count = has_ticks_ ? 1 : get_bulk_thread_count(),
                          .first_slice = first_slice});
    for (SliceIndex index = has_ticks_ ? 0 : first_slice; wait_for_space(index); ++index) {
      const auto slice =
          builder.build_slice([this](PartitionId, std::size_t size) { return ring_.allocate_memory(size); });
      if (!slice) break;
      retain_slice(slice->manifest);
      ring_.publish_slice(*slice);
      annotate_gaps(slice->manifest);
    }
    wait_for_space(kNoSlice - 1);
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
    // No worker reports a new demand for the tick at which it already waits.
    if (has_ticks_ && slice.info.index <= demand_.slices.low) loop_.post_callback([this] { update_demand(); });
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
    config.on_gap = [this](const RecoveredGap& gap) { gaps_.push_back(gap); };
    return std::make_unique<ResumedFeed>(store, first_slice, config);
  }

  SymbolSelection merge_selections() const {
    SymbolSelection merged;
    for (const SessionAssignment& session : context_.get_node().sessions) {
      const SymbolSelection& selection = spec_.strategies[session.strategy_index].sim.strategy.symbols;
      merged.is_all = merged.is_all || selection.is_all;
      merged.symbols.insert(merged.symbols.end(), selection.symbols.begin(), selection.symbols.end());
    }
    std::ranges::sort(merged.symbols, {}, &Symbol::get_bits);
    merged.symbols.erase(std::ranges::unique(merged.symbols).begin(), merged.symbols.end());
    return merged;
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
  RingWriter ring_;
  SharedClock clock_;

  EventLoop loop_;
  std::optional<WindowClient> window_client_;
  std::optional<WorkerPool> pool_;

  std::mutex mutex_;
  std::condition_variable demand_changed_;
  PoolDemand demand_{.slices = {}};
  std::deque<RetainedSlice> retained_;

  SliceDemand tick_demand_;         // Owned by the loop's thread.
  std::vector<RecoveredGap> gaps_;  // Owned by the thread that builds slices.
};

}  // namespace

void run_host_node(NodeContext& context) { Host(context).run_threads(); }

}  // namespace lomond
