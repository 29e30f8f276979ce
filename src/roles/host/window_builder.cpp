#include "roles/host/window_builder.h"

#include <set>

#include "adapters/ring/ring_source.h"
#include "base/clock.h"
#include "base/counters.h"
#include "base/parallel.h"
#include "base/planted_bug.h"
#include "book/selection_union.h"
#include "io/scheduler/bulk_pacer.h"
#include "roles/host/host_intervals.h"
#include "roles/host/slice_sharing.h"
#include "runtime/delivery/rank_merger.h"
#include "runtime/stream/committed_position.h"

namespace lomond {
namespace {

// Allocating a page of the ring stalls every shard for milliseconds, so this much per shard precedes the first tick.
constexpr std::size_t kReservedTickMemorySize = 16 << 20;

// A tick is too short to be divided among threads that start for it. So each shard has threads of its own, which
// receive and normalize the partitions of some engines.
std::size_t choose_tick_shard_count(const ClusterShape& shape) {
  return std::min<std::size_t>(shape.engines, std::max<std::size_t>(2, get_bulk_thread_count()));
}

void increase_bid_quantities(const SliceView& slice) {
  for (const Listing& listing : slice.listings) {
    const ByteSpan image = slice.partitions[get_partition(listing.locate)];
    for (const MarketEvent& event : get_instrument_events(image, listing.locate))
      ++const_cast<MarketEvent&>(event).bid_quantity;
  }
}

class WindowBuilder : public std::enable_shared_from_this<WindowBuilder> {
 public:
  explicit WindowBuilder(WindowBuilderConfig config) : config_(std::move(config)) {}

  void start_shards() {
    pthread_setname_np(pthread_self(), "lomond-books");
    if (has_ticks_) {
      config_.ring.reserve_memory(shard_count_ * kReservedTickMemorySize);
    } else {
      set_thread_class(ThreadClass::kBulk);
    }
    if (window_.get_index() == kMainWindow) start_sharing();
    const SliceIndex first_slice =
        config_.first_slice ? *config_.first_slice : window_.wait_for_first_slice(config_.feed.get_first_window_base());
    if (first_slice == kNoSlice) return;
    for (std::size_t shard_index = 0; shard_index < shard_count_; ++shard_index) {
      start_thread([=, builder = shared_from_this()] { builder->run_shard(shard_index, first_slice); });
    }
  }

 private:
  // One shard's books, and the source of their chunks.
  struct Books {
    std::unique_ptr<ChunkSource> source;
    std::optional<SliceBuilder> builder;
  };

  void start_sharing() {
    const SecretKey& key = config_.context.get_launch().key;
    const std::string name = get_sharing_socket_name(key, window_.get_sessions());
    if (config_.context.get_node().path == SessionPath::kReplay) importer_.emplace(name, key, kSliceImportTimeout);
    if (config_.context.get_node().path != SessionPath::kSim) return;
    exporter_.emplace(export_loop_.emplace(), name, key, config_.ring, window_.get_max_size());
    start_thread([builder = shared_from_this()] { builder->export_loop_->run_forever(); });
  }

  void run_shard(std::size_t shard_index, SliceIndex first_slice) {
    const ThreadPoolScope thread_pool;
    const auto store = config_.context.get_directory().open_journal();
    if (!has_ticks_) read_stream_positions(*store, first_slice);
    while (first_slice != kNoSlice) first_slice = build_slices(*store, shard_index, first_slice);
  }

  // After a restart or a move, the window's sessions first repeat what their streams, or those that they follow, hold.
  // Each stream takes about 20 round trips, so the search ends at one that has not passed first_slice.
  void read_stream_positions(JournalStore& store, SliceIndex first_slice) {
    std::set<SessionAssignment> originals;
    for (const auto [path, strategy_index] : window_.get_sessions())
      originals.insert({get_original_path(path), strategy_index});
    CommittedPosition least{kNoSlice, kNever};
    for (const SessionAssignment session : originals) {
      const CommittedPosition position = read_committed_position(store, get_stream(spec_, session));
      if (position.venue_slice <= first_slice) return;
      least = {std::min(least.venue_slice, position.venue_slice), std::min(least.feed_time, position.feed_time)};
    }
    if (originals.empty()) return;
    matched_end_ = least.venue_slice;
    if (least.feed_time > 0) delivered_end_ = find_journal_slice(config_.ring.get_header(), least.feed_time - 1);
  }

  // An audit matches again what its session has matched.
  bool needs_matching(SliceIndex index) const {
    const bool is_repeated = index < matched_end_ && config_.context.get_node().path != SessionPath::kReplay;
    return !is_repeated && window_.has_matching_worker(index);
  }

  // A late starter takes its snapshot from the index.
  bool can_omit_book_index(const SliceManifest& manifest) const {
    const auto starts_in_slice = [&](SessionAssignment session) {
      const Timestamp start_time = spec_.strategies[session.strategy_index].sim.strategy.start_time;
      return manifest.start_time <= start_time && start_time <= manifest.info.end_time;
    };
    return !needs_matching(manifest.info.index) && std::ranges::none_of(window_.get_sessions(), starts_in_slice);
  }

  // The recovery from a checkpoint is short, and its session stalls meanwhile, so that does not count.
  bool is_catching_up(SliceIndex index) const { return index + 2 * spec_.cluster.checkpoint_slices < matched_end_; }

  // Returns the slice at which to restore the books next, or kNoSlice once the window is closed.
  SliceIndex build_slices(JournalStore& store, std::size_t shard_index, SliceIndex first_slice) {
    config_.on_advance();
    std::optional<Books> books;
    for (SliceIndex index = has_ticks_ ? 0 : first_slice;; ++index) {
      if (const SliceIndex next_slice = window_.wait_for_space(index); next_slice != index) return next_slice;
      if (exporter_ && !remaining_symbols_) {
        const auto is_ahead = [index] { return get_pacing_table().is_ahead(static_cast<double>(index)); };
        exporter_->wait_for_importer(is_ahead, kSliceExportTimeout);
      }
      const SliceAllocator allocate_image = [&](PartitionId, std::size_t size) {
        return assembler_.allocate_memory(shard_index, size);
      };
      std::optional<BuiltSlice> part = import_slice(index, books.has_value(), allocate_image);
      if (part) {
        books.reset();
      } else {
        if (!books) open_books(books.emplace(), store, shard_index, has_ticks_ ? first_slice : index);
        drop_ended_sessions(*books->builder);
        const BulkPacer pacer(index, window_.is_prefetch(index) || is_catching_up(index));
        const Duration start_cpu_time = get_thread_cpu_time();
        part = books->builder->build_slice(allocate_image);
        book_cpu_time_ += get_thread_cpu_time() - start_cpu_time;
        if (part && builds_book_index_ && !part->view.has_book_index) ++unindexed_slice_count_;
        if (part && !has_ticks_ && window_.get_sessions().size() >= kMinRankingSessionCount) rank_events(part->view);
      }
      if (!part) return window_.wait_for_space(kNoSlice - 1);
      LOMOND_CHECK(part->view.info.index == index, "built slice {}; expected {}", part->view.info.index, index);
      if (is_bug_planted("alter_live_books") && config_.context.get_node().path == SessionPath::kLive) {
        increase_bid_quantities(part->view);
      }
      std::optional<RingSlice> slice = assembler_.add_part(shard_index, *part);
      if (!slice) continue;
      if (exporter_ && !remaining_symbols_) exporter_->add_slice(*slice, *part);
      // No later slice completes without this shard, so slices are published in order.
      window_.publish_slice(std::move(*slice), part->manifest);
      config_.on_advance();
      if (window_.get_index() == kMainWindow) config_.feed.annotate_gaps(part->manifest);
      window_.throttle_slice();
      if (part->view.info.is_last) return window_.wait_for_space(kNoSlice - 1);
    }
  }

  // A session that has left would otherwise cost its feed and books for the rest of the day. Its replays still need
  // them, so they stay while the `replay` host copies the slices.
  void drop_ended_sessions(SliceBuilder& builder) {
    if (exporter_ && !remaining_symbols_ && exporter_->has_importer()) return;
    const auto sessions = window_.take_remaining_sessions();
    if (!sessions) return;
    const SymbolSelection selection = select_symbols(*sessions);
    if (selection.is_all) return;
    builder.restrict_symbols(remaining_symbols_.emplace(selection.symbols));
    ++get_counter("subscriptions_narrowed");
  }

  SymbolSelection select_symbols(const std::vector<SessionAssignment>& sessions) const {
    return unite_selections(sessions, [this](const SessionAssignment& session) {
      return spec_.strategies[session.strategy_index].sim.strategy.symbols;
    });
  }

  // Books are given up only at a checkpoint, so that restoring them never costs more than the imports have saved.
  std::optional<BuiltSlice> import_slice(SliceIndex index, bool has_books, const SliceAllocator& allocate_image) {
    if (!importer_) return std::nullopt;
    if (!has_books || index % spec_.cluster.checkpoint_slices == 0) {
      return importer_->import_slice(index, !has_books, needs_matching(index), allocate_image);
    }
    importer_->skip_slice(index);
    return std::nullopt;
  }

  void open_books(Books& books, JournalStore& store, std::size_t shard_index, SliceIndex first_slice) const {
    books.source = config_.feed.open_source(store, first_slice, config_.ring.get_header().first_live_slice,
                                            delivered_end_, window_.get_index());
    SliceBuilderConfig config = make_builder_config(shard_index, first_slice);
    config.open_earlier_feed = [&directory = config_.context.get_directory(), &store](SliceIndex index) {
      return directory.open_feed(store, ReadMode::kFollow, index, get_bulk_thread_count());
    };
    books.builder.emplace(store, *books.source, std::move(config));
    if (remaining_symbols_) books.builder->restrict_symbols(*remaining_symbols_);
  }

  SliceBuilderConfig make_builder_config(std::size_t shard_index, SliceIndex first_slice) const {
    PartitionSet partitions;
    for (std::uint32_t engine_index = 0; engine_index < spec_.cluster.engines; ++engine_index) {
      if (engine_index % shard_count_ == shard_index)
        partitions |= get_engine_partitions(engine_index, spec_.cluster.engines);
    }
    return {.selection = select_symbols(window_.get_sessions()),
            .excluded_partitions = ~partitions,
            .build_book_index = builds_book_index_,
            .can_omit_book_index = std::bind_front(&WindowBuilder::can_omit_book_index, this),
            .thread_count = has_ticks_ ? 1 : get_bulk_thread_count(),
            .first_slice = first_slice};
  }

  const WindowBuilderConfig config_;
  HostWindow& window_ = *config_.window;
  const RunSpec& spec_ = config_.context.get_spec();
  const bool has_ticks_ = config_.context.get_clock_policy().uses_ticks(config_.context.get_node().path);
  const std::size_t shard_count_ = has_ticks_ ? choose_tick_shard_count(spec_.cluster) : 1;
  const bool builds_book_index_ =
      !has_ticks_ && std::ranges::any_of(window_.get_sessions(), needs_book_index, &SessionAssignment::path);
  Counter& book_cpu_time_ = get_counter("book_cpu_ns");  // Without the threads that this one starts.
  Counter& unindexed_slice_count_ = get_counter("slices_without_index");
  // The streams had these when the window opened: the matching, and the delivery, of all earlier slices.
  SliceIndex matched_end_ = 0;
  SliceIndex delivered_end_ = 0;
  std::optional<std::vector<Symbol>> remaining_symbols_;  // Once a session has ended.
  SliceAssembler assembler_{config_.ring, shard_count_};
  std::optional<SliceImporter> importer_;
  std::optional<EventLoop> export_loop_;
  std::optional<SliceExporter> exporter_;
};

}  // namespace

void start_window_builder(WindowBuilderConfig config) {
  start_thread([builder = std::make_shared<WindowBuilder>(std::move(config))] { builder->start_shards(); });
}

}  // namespace lomond
