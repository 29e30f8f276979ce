// An engine. One thread builds its partitions' books from the journal, one publishes them, and one matches orders,
// so that a dependent step never waits behind bulk work. A fourth reloads slices for the hosts' trailing windows.
#include <unistd.h>

#include <condition_variable>

#include "book/partition_normalizer.h"
#include "cluster/agent/credentials.h"
#include "feed/moldudp64/feed_server.h"
#include "feed/storage/journal_chunk_source.h"
#include "feed/storage/slice_builder.h"
#include "roles/engine/match_server.h"
#include "roles/node/coordinator_client.h"
#include "roles/node/feed_network.h"
#include "roles/node/feed_retention.h"

namespace lomond {
namespace {

struct EngineSlice {
  BuiltSlice built;
  std::array<ImageBuffer, kPartitionCount> images;
};
using SlicePointer = std::shared_ptr<const EngineSlice>;

// Returns whether the feed can have receivers that do not hold the window.
bool can_have_listeners(const NodeContext& context) {
  const RunSpec& spec = context.get_spec();
  return context.get_record().kind == RunKind::kServe || (spec.clock == ClockMode::kWall && !spec.cluster.is_unicast);
}

// Publishes the loaded slices that the window covers. It belongs to its loop's thread.
class SlicePublisher {
 public:
  // on_retention receives each result of FeedRetention.
  SlicePublisher(EventLoop& loop, const NodeContext& context, SliceReloader& reloader,
                 std::function<void(SliceIndex)> on_retention)
      : loop_(loop),
        context_(context),
        reloader_(reloader),
        on_retention_(std::move(on_retention)),
        retention_(get_max_history_slices(context.get_spec().cluster)),
        retention_timer_(loop, [this] { update_retention(); }) {}

  // Continues after the slices of `catalog`. To receivers this is a restart of the engine.
  void restart_feed(const Catalog& catalog) {
    const auto copy_socket = [](int descriptor) { return FileDescriptor(check_system_call(dup(descriptor), "dup")); };
    FeedServerSockets sockets{copy_socket(get_service_descriptor(Service::kFeed)), copy_socket(kRequestDescriptor),
                              copy_socket(get_service_descriptor(Service::kPublic))};
    FeedServerConfig config{make_feed_network(context_, clock_), context_.get_node().role_index,
                            context_.get_launch().key};
    config.refuses_future_snapshots = are_hosts_independent(context_);
    config.has_port_per_session = context_.get_record().kind == RunKind::kServe;
    if (context_.get_record().kind == RunKind::kServe) {
      config.open_journal = [this] { return context_.get_directory().open_journal(); };
    }
    if (can_have_listeners(context_)) {
      retained_slice_ = 0;
      retention_timer_.schedule_periodic(kFeedSampleInterval);
    }
    config.usernames = list_usernames(context_.get_spec());
    config.check_credentials = [this](const std::string& username, const std::string& password) {
      return can_fetch_snapshots(context_.get_launch(), username, password);
    };
    config.write_snapshot = [this](PartitionId partition, SliceIndex index, Timestamp time) {
      return write_snapshot_at(slices_.at(index)->built.view.partitions[partition], time);
    };
    config.reload_chunk = [this](const FeedReloadRequest& request, const auto& send_reply) {
      reloader_.load_part(request.partition, request.slice_index, loop_, [=](const SliceReloader::Part& part) {
        const std::optional<Timestamp> time = request.snapshot_time;
        if (time) ++get_counter("snapshots_served");
        send_reply({request.partition, time ? write_snapshot_at(part.image.get_bytes(), *time) : part.chunk});
      });
    };
    server_.emplace(loop_, std::move(sockets), std::move(config), catalog);
    next_slice_ = catalog.get_slice_count();
    slices_.clear();
  }

  void add_slice(const SlicePointer& slice) {
    slices_[slice->built.view.info.index] = slice;
    set_window(window_);
  }

  void set_window(const EngineWindow& window) {
    window_ = window;
    clock_.set_clock(window.clock);
    if (!server_) return;
    for (; next_slice_ < window.end && slices_.contains(next_slice_); ++next_slice_) {
      server_->publish_slice(slices_[next_slice_]->built.manifest, slices_[next_slice_]->built.chunks);
    }
    // Under `lomond run`, passed_end follows the hosts alone.
    const bool is_passed_end_binding = context_.get_record().kind == RunKind::kServe || !window.clock.is_started();
    const SliceIndex first_retained = std::max(is_passed_end_binding ? window.passed_end : 0, retained_slice_);
    const SliceIndex first_kept = std::min({window.base, next_slice_, first_retained});
    server_->release_slices(first_kept);
    slices_.erase(slices_.begin(), slices_.lower_bound(first_kept));
  }

 private:
  void update_retention() {
    const SliceIndex first_slice = retention_.add_sample(server_->find_sending_slice(), server_->has_sent_end());
    if (first_slice != kNoSlice) retained_slice_ = first_slice;
    set_window(window_);
    on_retention_(first_slice);
  }

  EventLoop& loop_;
  const NodeContext& context_;
  SliceReloader& reloader_;
  std::function<void(SliceIndex)> on_retention_;
  FeedRetention retention_;
  Timer retention_timer_;
  SliceIndex retained_slice_ = kNoSlice;
  SharedClock clock_;
  EngineWindow window_;
  std::map<SliceIndex, SlicePointer> slices_;
  SliceIndex next_slice_ = 0;
  std::optional<FeedServer> server_;
};

class Engine {
 public:
  explicit Engine(NodeContext& context)
      : context_(context),
        is_serving_(context.get_record().kind == RunKind::kServe),
        reloader_(context.get_directory()),
        publisher_(feed_loop_, context, reloader_,
                   [this](SliceIndex first_slice) {
                     if (is_serving_) match_loop_.post_callback([this, first_slice] { report_retention(first_slice); });
                   }),
        matcher_(
            match_loop_, NodeContext::take_socket(Service::kInternal), context.get_directory(),
            context.get_node().role_index,
            get_engine_partitions(context.get_node().role_index, context.get_spec().cluster.engines),
            [this](SliceIndex index) { raise_demand({0, index + 1}); }, reloader_),
        coordinator_client_(match_loop_, context, [this](const EngineWindow& window) { handle_window(window); }) {
    if (is_serving_) report_retention(0);
  }

  [[noreturn]] void run_threads() {
    start_thread([this] {
      context_.get_clock_policy().configure_feed_thread();
      feed_loop_.run_forever();
    });
    start_thread([this] { reloader_.serve_requests(); });
    join_service_stage(Stage::kVenue);
    match_loop_.run_forever();
  }

 private:
  void handle_window(const EngineWindow& window) {
    // One slice beyond the window is ready when the window moves.
    raise_demand({is_serving_ ? window.passed_end : window.base, window.end + 1});
    matcher_.set_window(window.base, window.end);
    feed_loop_.post_callback([this, window] { publisher_.set_window(window); });
    if (!std::exchange(is_loading_, true)) start_thread([this, clock = window.clock] { load_slices(clock); });
  }

  // A successor of this process sends the feed from first_slice on.
  void report_retention(SliceIndex first_slice) {
    if (first_slice != kNoSlice) raise_demand({first_slice, 0});
    report_.trailing_low = first_slice;
    coordinator_client_.send_report(report_);
  }

  void raise_demand(const SliceDemand& demand) {
    const std::scoped_lock lock(mutex_);
    demand_ = {std::max(demand_.low, demand.low), std::max(demand_.end, demand.end)};
    demand_changed_.notify_all();
  }

  // Returns the first slice that is still needed.
  SliceIndex wait_for_demand(SliceIndex index) {
    // A served feed can be any distance behind the window, which then does not bound the engine's memory.
    const ClusterShape& shape = context_.get_spec().cluster;
    const SliceIndex max_slice_count = 2 * get_max_history_slices(shape) + shape.window_slices;
    std::unique_lock lock(mutex_);
    demand_changed_.wait(
        lock, [&] { return index < demand_.end && (!is_serving_ || index < demand_.low + max_slice_count); });
    return demand_.low;
  }

  void load_slices(const TapeClock& clock) {
    set_thread_class(ThreadClass::kBulk);
    const auto store = context_.get_directory().open_journal();
    SliceIndex needed_slice = wait_for_demand(0);
    SliceIndex first_slice = find_history_start(*store, needed_slice, clock);
    while (!load_from(*store, first_slice, needed_slice)) first_slice = needed_slice = wait_for_demand(0);
  }

  // Listeners may still request what this process's predecessor sent. A served feed's needed_slice covers that.
  SliceIndex find_history_start(JournalStore& store, SliceIndex needed_slice, const TapeClock& clock) const {
    if (is_serving_ || !can_have_listeners(context_) || !clock.is_started() || needed_slice == 0) return needed_slice;
    std::vector<Timestamp> end_times(std::min(needed_slice, get_max_history_slices(context_.get_spec().cluster)));
    JournalChunkSource source(store, ReadMode::kFollow, needed_slice - end_times.size());
    for (Timestamp& end_time : end_times) end_time = source.require_manifest().info.end_time;
    const Timestamp start_time = end_times.back() - clock.to_tape_duration(kRestoredFeedHistory);
    return needed_slice - (end_times.end() - std::ranges::upper_bound(end_times, std::max(start_time, clock.origin)));
  }

  // Returns true at the end of the tape, and false if the window has moved so far that a checkpoint is quicker.
  bool load_from(JournalStore& store, SliceIndex first_slice, SliceIndex needed_slice) {
    const ClusterShape& shape = context_.get_spec().cluster;
    feed_loop_.post_callback(
        [this, catalog = std::make_shared<Catalog>(read_catalog(store, ReadMode::kFollow, first_slice))] {
          publisher_.restart_feed(*catalog);
        });
    const auto source = context_.get_directory().open_feed(store, ReadMode::kFollow, first_slice);
    SliceBuilder builder(store, *source,
                         {.partitions = get_engine_partitions(context_.get_node().role_index, shape.engines),
                          .build_book_index = true,
                          .restore_thread_count = get_bulk_thread_count(),
                          .first_slice = first_slice});
    for (SliceIndex index = first_slice;
         wait_for_demand(index) <= std::max(index, needed_slice) + shape.checkpoint_slices; ++index) {
      const auto slice = std::make_shared<EngineSlice>();
      auto built = builder.build_slice(
          [&](PartitionId partition, std::size_t size) { return slice->images[partition].allocate_bytes(size); });
      if (!built) return true;
      slice->built = std::move(*built);
      feed_loop_.post_callback([this, slice] { publisher_.add_slice(slice); });
      match_loop_.post_callback([this, slice] { add_slice(slice); });
      if (index == first_slice) context_.set_ready();
    }
    return false;
  }

  void add_slice(const SlicePointer& slice) {
    matcher_.add_slice({slice, &slice->built.view});
    // The coordinator needs the report only to start a clock.
    if (!context_.get_clock_policy().is_start_pending(TapeClock())) return;
    report_.demand.end = slice->built.view.info.index + 1;
    if (slice->built.view.info.index == 0) report_.first_tick_time = slice->built.manifest.ticks.at(0).due_time;
    coordinator_client_.send_report(report_);
  }

  NodeContext& context_;
  const bool is_serving_;
  EventLoop feed_loop_;
  EventLoop match_loop_;
  SliceReloader reloader_;
  SlicePublisher publisher_;
  MatchServer matcher_;
  CoordinatorClient coordinator_client_;
  DemandReport report_;
  bool is_loading_ = false;
  std::mutex mutex_;
  std::condition_variable demand_changed_;
  SliceDemand demand_;
};

}  // namespace

void run_engine_node(NodeContext& context) { Engine(context).run_threads(); }

}  // namespace lomond
