// A host: normalizes the feed once, into the ring that its workers read.
#include "book/selection_union.h"
#include "cluster/host/host_feed.h"
#include "cluster/host/host_window.h"
#include "cluster/nodes/window_client.h"
#include "feed/journal_chunk_source.h"

namespace lomond {
namespace {

// Workers do not wake the host for each tick that they release.
constexpr Duration kTickDemandInterval = 5 * kMillisecond;

// A tick is too short to be divided among threads that start for it. So each shard has threads of its own, which
// receive and normalize the partitions of some engines.
std::size_t choose_tick_shard_count(const ClusterShape& shape) {
  return std::min<std::size_t>(shape.engines, std::max<std::size_t>(2, get_bulk_thread_count()));
}

class Host {
 public:
  explicit Host(NodeContext& context)
      : context_(context),
        spec_(context.get_spec()),
        is_live_(context.get_node().path == SessionPath::kLive),
        has_ticks_(context.get_clock_policy().uses_ticks(context.get_node().path)),
        shard_count_(has_ticks_ ? choose_tick_shard_count(spec_.cluster) : 1),
        ring_(shard_count_) {}

  [[noreturn]] void run_threads() {
    start_thread([this] { follow_catalog(); });
    if (is_live_ || context_.get_clock_policy().is_throttled(context_.get_node().path)) {
      window_client_.emplace(loop_, context_, [this](const FlowWindow& window) { handle_window(window); });
    }
    if (!is_live_) start_workers();
    loop_.run_forever();
  }

 private:
  void handle_window(const FlowWindow& window) {
    // The other paths get their first window when the live path has ended.
    if (!is_live_) return window_.end_throttling();
    feed_.set_clock(window.clock);
    if (window.clock.is_started()) ring_.start_clock(window.clock);
    if (pool_) return;
    ring_.get_header().first_live_slice = window.base;
    start_workers();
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
    if (window_client_) {
      window_client_->send_report(
          {.demand = has_ticks_ && !is_done ? window_.convert_tick_demand(demand) : demand.slices,
           .is_ready = demand.is_ready});
    }
    window_.set_demand(demand);
    if (!is_done) return;
    context_.update_status([](NodeStatus& status) {
      status.is_done = true;
      status.progress = 1;
    });
  }

  void follow_catalog() {
    const auto store = context_.get_directory().open_journal();
    JournalChunkSource source(*store, ReadMode::kFollow);
    while (const SliceManifest* manifest = source.read_manifest()) ring_.add_catalog_entry(manifest->info);
  }

  void start_shards() {
    if (!has_ticks_) set_thread_class(ThreadClass::kBulk);
    const SliceIndex first_slice = window_.wait_for_first_slice();
    if (first_slice == kNoSlice) return;
    for (std::size_t shard_index = 0; shard_index < shard_count_; ++shard_index) {
      start_thread([=, this] { build_slices(shard_index, first_slice); });
    }
  }

  void build_slices(std::size_t shard_index, SliceIndex first_slice) {
    PartitionSet partitions;
    for (std::uint32_t engine_index = 0; engine_index < spec_.cluster.engines; ++engine_index) {
      if (engine_index % shard_count_ == shard_index)
        partitions |= get_engine_partitions(engine_index, spec_.cluster.engines);
    }
    const auto store = context_.get_directory().open_journal();
    const auto source = feed_.open_source(*store, first_slice, ring_.get_header().first_live_slice);
    SliceBuilder builder(
        *store, *source,
        {.selection = merge_selections(),
         .excluded_partitions = ~partitions,
         .build_book_index = !has_ticks_ && std::ranges::any_of(context_.get_node().sessions, needs_book_index,
                                                                &SessionAssignment::path),
         .thread_count = has_ticks_ ? 1 : get_bulk_thread_count(),
         .first_slice = first_slice});
    for (SliceIndex index = has_ticks_ ? 0 : first_slice; window_.wait_for_space(index); ++index) {
      const auto slice =
          builder.build_slice([&](PartitionId, std::size_t size) { return ring_.allocate_memory(shard_index, size); });
      if (!slice) break;
      if (!ring_.publish_part(shard_index, *slice)) continue;
      wake_workers();
      // No later slice completes without this shard, so slices are retained in order.
      window_.retain_slice(slice->manifest);
      feed_.annotate_gaps(slice->manifest);
      window_.throttle_slice();
    }
    window_.wait_for_space(kNoSlice - 1);
  }

  // Waking hundreds of processes takes about as long as a tick, so shards leave it to the loop's thread.
  void wake_workers() {
    if (!has_ticks_) return ring_.get_header().slice_signal.notify_all();
    loop_.post_callback([this] { wakeup_timer_.schedule_once(0); });
  }

  SymbolSelection merge_selections() const {
    return unite_selections(context_.get_node().sessions, [this](const SessionAssignment& session) {
      return spec_.strategies[session.strategy_index].sim.strategy.symbols;
    });
  }

  NodeContext& context_;
  const RunSpec& spec_;
  const bool is_live_;
  const bool has_ticks_;
  const std::size_t shard_count_;
  RingWriter ring_;
  HostWindow window_{context_, ring_, has_ticks_};
  HostFeed feed_{context_, has_ticks_};

  EventLoop loop_;
  std::optional<WindowClient> window_client_;
  std::optional<WorkerPool> pool_;
  Timer demand_timer_{loop_, [this] { update_demand(); }};
  Timer wakeup_timer_{loop_, [this] { ring_.get_header().slice_signal.notify_all(); }};
};

}  // namespace

void run_host_node(NodeContext& context) { Host(context).run_threads(); }

}  // namespace lomond
