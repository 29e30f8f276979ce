#include "roles/host/window_set.h"

#include "roles/host/host_intervals.h"

namespace lomond {
namespace {

constexpr std::uint32_t kSamplesPerPeriod = 80;
// A window that is full less often is limited by building its slices, and a second one would repeat that work.
constexpr std::uint32_t kMinFullSampleCount = kSamplesPerPeriod * 3 / 4;
// The last trailing window has the instruments of all sessions, so that it can take every further lagging one.
constexpr WindowIndex kSharedWindow = kMaxWindowCount - 1;
// The least memory of a trailing window with all the instruments of its parent, in slices. Half of it is for books.
constexpr std::size_t kTrailingWindowSliceCount = 4;

}  // namespace

WindowSet::WindowSet(EventLoop& loop, NodeContext& context, RingWriter& ring, HostFeed& feed, WorkerPool& pool,
                     EventLoop::Callback on_change)
    : loop_(loop),
      context_(context),
      ring_(ring),
      feed_(feed),
      pool_(pool),
      on_change_(std::move(on_change)),
      has_ticks_(context.get_clock_policy().uses_ticks(context.get_node().path)) {
  const HostWindow& window = open_window(kMainWindow, pool.list_sessions());
  if (has_ticks_) tick_waker_.emplace(window.get_slice_signal(), context.get_node().sessions.size());
  start_window_builder(
      {context, ring, feed, slots_[kMainWindow].window, std::nullopt, [this] { handle_main_advance(); }});
  // A single strategy can hold back only other hosts.
  const std::vector<SessionAssignment>& sessions = context.get_node().sessions;
  const bool is_alone =
      std::ranges::adjacent_find(sessions, std::not_equal_to(), &SessionAssignment::strategy_index) == sessions.end() &&
      (are_hosts_independent(context) || !context.get_node().holds_window);
  if (context.get_clock_policy().has_trailing_windows() && !is_alone)
    sample_timer_.schedule_periodic(kActivitySampleInterval);
}

std::optional<WindowIndex> WindowSet::find_free_index() const {
  const auto slot = std::ranges::find_if(slots_, [](const Slot& candidate) { return !candidate.window; });
  if (slot == slots_.end()) return std::nullopt;
  return slot - slots_.begin();
}

HostWindow& WindowSet::open_window(WindowIndex index, std::vector<SessionAssignment> sessions) {
  slots_[index].window = std::make_shared<HostWindow>(context_, ring_, index, std::move(sessions), has_ticks_);
  return *slots_[index].window;
}

void WindowSet::start_trailing_builder(WindowIndex index, SliceIndex first_slice) {
  const std::shared_ptr<HostWindow> window = slots_[index].window;
  start_window_builder({context_, ring_, feed_, window, first_slice, [window] { window->wake_workers(); }});
}

// Runs on a builder's thread.
void WindowSet::handle_main_advance() {
  if (has_ticks_) return tick_waker_->wake_workers();
  slots_[kMainWindow].window->wake_workers();
  loop_.post_callback([this] {
    on_change_();  // The engines may be keeping slices only for the builder.
    split_long_spans();
  });
}

DemandReport WindowSet::update_demand() {
  const auto demands = pool_.update_demand();
  DemandReport report{.is_ready = demands[kMainWindow].is_ready};
  // Engines keep sending a partition to a host that has subscribed to it, so only publishers save anything.
  const bool has_fewer_sessions =
      std::exchange(ended_session_count_, pool_.get_ended_count()) != pool_.get_ended_count() &&
      are_hosts_independent(context_);
  for (WindowIndex index = 0; index < kMaxWindowCount; ++index) {
    Slot& slot = slots_[index];
    if (!slot.window) continue;
    if (has_fewer_sessions) slot.window->set_remaining_sessions(pool_.list_sessions());
    slot.window->set_demand(demands[index]);
    slot.low = demands[index].slices.low;
    if (index == kMainWindow) continue;
    report.trailing_low = std::min(report.trailing_low, slot.low);
    if (slot.low == kNoSlice) slot = {};
  }
  report.demand = slots_[kMainWindow].window->get_engine_demand();
  return report;
}

void WindowSet::sample_activity() {
  pool_.sample_activity();
  for (Slot& slot : slots_) slot.full_count += slot.window && slot.window->is_full() ? 1 : 0;
  peer_wait_count_ += is_peer_waiting_ ? 1 : 0;
  if (++sample_count_ < kSamplesPerPeriod) return;

  // Samples describe the windows in which they were taken, so all are collected before any session moves.
  std::array<std::vector<SessionActivity>, kMaxWindowCount> activities;
  for (WindowIndex index = 0; index < kMaxWindowCount; ++index) activities[index] = pool_.take_activity(index);
  merge_windows();
  for (WindowIndex index = 0; index < kMaxWindowCount; ++index) {
    if (slots_[index].full_count < kMinFullSampleCount) activities[index].clear();
    split_window(index, activities[index]);
    slots_[index].full_count = 0;
  }
  sample_count_ = 0;
  peer_wait_count_ = 0;
}

void WindowSet::merge_windows() {
  for (WindowIndex index = kMainWindow + 1; index < kMaxWindowCount; ++index) {
    if (!slots_[index].window || slots_[index].low < slots_[kMainWindow].low) continue;
    move_sessions(index, kMainWindow, [](std::uint32_t) { return true; });
    ++get_counter("window_merges");
  }
}

void WindowSet::split_window(WindowIndex index, std::span<const SessionActivity> activity) {
  const bool is_peer_waiting = index == kMainWindow && 2 * peer_wait_count_ >= kSamplesPerPeriod;
  const std::set<std::uint32_t> strategies =
      slots_[index].lag_policy.select_strategies(activity, is_peer_waiting, context_.get_spec().cluster.hosts);
  if (strategies.empty()) return;
  const std::size_t added_size = kTrailingWindowSliceCount * slots_[index].window->get_slice_size();
  if (ring_.get_used_size() + added_size <= ring_.get_memory_budget()) move_to_trailing_window(index, strategies);
}

// A session with a long delay needs many slices at once. In the main window, each has the books of all strategies.
void WindowSet::split_long_spans() {
  if (!context_.get_clock_policy().has_trailing_windows() || ring_.get_used_size() <= ring_.get_memory_budget() / 2)
    return;
  const std::set<std::uint32_t> strategies = pool_.find_strategies_spanning(context_.get_spec().cluster.window_slices);
  const auto is_selected = [&](SessionAssignment session) { return strategies.contains(session.strategy_index); };
  if (!std::ranges::all_of(slots_[kMainWindow].window->get_sessions(), is_selected))
    move_to_trailing_window(kMainWindow, strategies);
}

void WindowSet::move_to_trailing_window(WindowIndex source, const std::set<std::uint32_t>& strategies) {
  const WindowIndex target = find_free_index().value_or(kSharedWindow);
  if (strategies.empty() || target == source) return;
  if (slots_[target].window) {
    if (slots_[source].low < slots_[target].low) return;  // The target may have released slices that they need.
  } else {
    std::vector<SessionAssignment> sessions = pool_.list_sessions();
    if (target != kSharedWindow) {
      std::erase_if(sessions,
                    [&](const SessionAssignment& session) { return !strategies.contains(session.strategy_index); });
    } else if (source != kMainWindow) {
      return;  // Its slices lack instruments.
    }
    start_trailing_builder(target, open_window(target, std::move(sessions)).inherit_slices(*slots_[source].window));
  }
  move_sessions(source, target, [&](std::uint32_t strategy_index) { return strategies.contains(strategy_index); });
  ++get_counter("window_splits");
}

void WindowSet::move_sessions(WindowIndex source, WindowIndex target,
                              const std::function<bool(std::uint32_t)>& is_selected) {
  HostWindow& window = *slots_[source].window;
  pool_.move_sessions(source, target, is_selected, [&] { return window.list_slices(); });
  window.wake_workers();
  on_change_();
}

}  // namespace lomond
