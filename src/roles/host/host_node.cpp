// A host: normalizes the feed once, into the ring that its workers read.
#include "roles/host/host_intervals.h"
#include "roles/host/machine_relays.h"
#include "roles/host/window_set.h"
#include "roles/node/coordinator_client.h"
#include "roles/node/memory_budget.h"

namespace lomond {
namespace {

class Host {
 public:
  explicit Host(NodeContext& context)
      : context_(context),
        is_live_(context.get_node().path == SessionPath::kLive),
        has_ticks_(context.get_clock_policy().uses_ticks(context.get_node().path)) {}

  [[noreturn]] void run_threads() {
    start_machine_relays(context_);
    start_thread([this] { follow_catalog(); });
    if (is_live_ || context_.get_clock_policy().is_throttled(context_.get_node().path)) {
      coordinator_client_.emplace(loop_, context_, [this](const EngineWindow& window) { handle_window(window); });
    }
    if (!is_live_) start_workers();
    loop_.run_forever();
  }

 private:
  void handle_window(const EngineWindow& window) {
    // The other paths get their first window when the live path has ended.
    if (!is_live_) return windows_->end_throttling();
    feed_.set_window(window);
    if (window.clock.is_started()) ring_.start_clock(window.clock);
    if (!pool_) {
      ring_.get_header().first_live_slice = window.passed_end;
      feed_.set_first_window_base(window.base);
      try {
        start_workers();
      } catch (const Error&) {
        std::terminate();  // The connection that delivered the window would only close, and the run would wait forever.
      }
    }
    windows_->set_peer_waiting(window.has_waiting_host);
  }

  void start_workers() {
    if (has_ticks_) demand_timer_.schedule_periodic(kTickDemandInterval);
    pool_.emplace(loop_, context_, ring_.get_descriptor(), [this] { update_demand(); });
    windows_.emplace(loop_, context_, ring_, feed_, *pool_, [this] { update_demand(); });
    context_.set_fault_handler([this](FaultAction) { loop_.post_callback([this] { pool_->kill_one_worker(); }); });
    context_.set_ready();
    update_demand();
  }

  void update_demand() {
    DemandReport report = windows_->update_demand();
    // The workers of the other paths do not wait for the clock, so it only waits until their processes exist.
    if (!is_live_) report.is_ready = true;
    const bool is_done = std::min(report.demand.low, report.trailing_low) == kNoSlice;
    // A resumed `live` session must not take undelivered slices from the journal.
    if (is_live_) report.trailing_low = std::min(report.trailing_low, pool_->get_suspended_slice());
    if (coordinator_client_) coordinator_client_->send_report(report);
    is_waiting_for_manifest(report.demand) ? manifest_wait_.begin_wait() : manifest_wait_.end_wait();
    if (!is_done) return;
    context_.update_status([](NodeStatus& status) {
      status.is_done = true;
      status.progress = 1;
    });
  }

  // The wall clock starts after the last manifest.
  bool is_waiting_for_manifest(SliceDemand demand) {
    if (has_all_manifests_ || demand.low == kNoSlice) return false;
    return has_ticks_ || std::max(demand.low + 1, demand.end) > ring_.get_header().catalog_size;
  }

  void follow_catalog() {
    const auto store = context_.get_directory().open_journal();
    const auto source = context_.get_directory().open_feed(*store, ReadMode::kFollowInBatches);
    while (const SliceManifest* manifest = source->read_manifest()) ring_.add_catalog_entry(manifest->info);
    has_all_manifests_ = true;
  }

  NodeContext& context_;
  const bool is_live_;
  const bool has_ticks_;
  RingWriter ring_{[this] { return get_memory_budget(context_.get_directory()).host_slices; }};
  HostFeed feed_{context_, has_ticks_};
  std::atomic<bool> has_all_manifests_ = false;
  WaitMonitor manifest_wait_{WaitKind::kPeer, std::string(get_name(Role::kSequencer))};

  EventLoop loop_;
  std::optional<CoordinatorClient> coordinator_client_;
  std::optional<WorkerPool> pool_;
  std::optional<WindowSet> windows_;
  Timer demand_timer_{loop_, [this] { update_demand(); }};
};

}  // namespace

void run_host_node(NodeContext& context) { Host(context).run_threads(); }

}  // namespace lomond
