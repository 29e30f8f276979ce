#include "roles/host/hosted_session.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "cluster/supervisor/strategy_limits.h"
#include "cluster/supervisor/supervised_node.h"
#include "roles/host/predictor.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// A day has fewer of the shortest ticks.
constexpr SliceIndex kMaxTickCount = SliceIndex{1} << 30;

// Checks count as replays.
std::string format_usage_counter_name(std::string_view resource, const WorkerLaunch& launch) {
  return fmt::format("{}.{}_worker", resource, get_name(launch.get_main_path()));
}

bool has_valid_words(const WorkerPage& page) {
  return std::ranges::none_of(
      std::array{&page.low, &page.end, &page.predictor_low, &page.predictor_end, &page.needs_prediction,
                 &page.venue_slice, &page.recovery_slice, &page.is_ready, &page.has_waived_index, &page.session_mode,
                 &page.handover_state, &page.handover_record_count},
      [](const CheckedWord* word) { return *word == CheckedWord::kInvalid; });
}

SliceDemand read_slice_demand(const WorkerPage& page) {
  const SliceDemand demand{page.low, page.end};
  const SliceDemand predictor{page.predictor_low, page.predictor_end};
  if (predictor.low == kMaxSliceCount) return demand;
  // A predictor that has not started may still skip to a late start_time.
  if (predictor.end == 0 && predictor.low < demand.low) return predictor;
  return {std::min(demand.low, page.predictor_low.load()),
          std::max(demand.end, page.needs_prediction ? predictor.end : 0)};
}

}  // namespace

HostedSession::HostedSession(EventLoop& loop, WorkerLaunch launch, StrategyProcess::WarningHandler on_warning,
                             EventLoop::Callback on_wakeup)
    : loop_(loop),
      launch_(std::move(launch)),
      stream_(get_session_stream(get_name(launch_.assignment.path), launch_.config.strategy.name)),
      wakeup_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      process_(
          loop, page_->monitor, get_strategy_limits(launch_.shape, launch_.config.strategy),
          [this, on_warning = std::move(on_warning)](const std::string& text) { on_warning(stream_ + ": " + text); }),
      failures_(stream_, page_->monitor),
      worker_counters_(kHostCountersDescriptor, launch_.session_index, CounterWriter::kWorker),
      host_counters_(kHostCountersDescriptor, launch_.session_index, CounterWriter::kHost),
      cpu_milliseconds_(host_counters_->get_counter(format_usage_counter_name("cpu_ms", launch_))),
      peak_memory_kib_(host_counters_->get_counter(format_usage_counter_name("peak_memory_kib", launch_))) {
  process_.set_memory_check([this] { return read_demand(); });
  loop_.watch_descriptor(wakeup_.get(), EPOLLIN | EPOLLET,
                         [on_wakeup = std::move(on_wakeup)](std::uint32_t) { on_wakeup(); });
}

HostedSession::~HostedSession() { loop_.unwatch_descriptor(wakeup_.get()); }

std::uint64_t HostedSession::read_step_count() const {
  const std::vector<CounterValue> values = worker_counters_->read_counters();
  const auto counter = std::ranges::find(values, "dependent_commits", &CounterValue::name);
  return counter == values.end() ? 0 : counter->value;
}

void HostedSession::start_worker(ChildOptions options, std::function<void(const ProcessExit&)> on_exit) {
  options.arguments = {"internal-worker", stream_};
  options.input = encode_value(launch_);
  const int staged_records = staged_record_file_.is_open() ? staged_record_file_.get() : kHostStagedRecordsDescriptor;
  options.descriptors.insert(options.descriptors.end(),
                             {page_.get_descriptor(), wakeup_.get(), kHostCountersDescriptor, staged_records});
  process_.start_process(std::move(options), [this, on_exit = std::move(on_exit)](const ProcessExit& process_exit) {
    update_usage_counters();
    pinned_slices_.clear();
    call_wait_.end_wait();
    std::error_code ignored;
    std::filesystem::remove_all(get_predictor_directory(launch_), ignored);
    on_exit(process_exit);
  });
}

void HostedSession::record_failure(const ProcessExit& process_exit) {
  page_.reset();
  page_->low = demand_.slices.low;
  page_->end = demand_.slices.end;
  page_->venue_slice = demand_.venue_slice;
  page_->recovery_slice = demand_.recovery_slice;
  page_->is_ready = demand_.is_ready;
  page_->window_index = window_index_;
  page_->move_count = move_count_;
  set_mode(mode_);
  failures_.record_exit(process_exit, launch_.has_ticks() ? demand_.venue_slice : demand_.slices.low);
  if (!get_suspension() && process_exit.kind != ProcessExit::Kind::kShiftedClock)
    ++host_counters_->get_counter("worker_restarts");
}

void HostedSession::enforce_limits() {
  process_.enforce_limits();
  process_.is_in_long_call() ? call_wait_.begin_wait() : call_wait_.end_wait();
  update_usage_counters();
}

bool HostedSession::read_demand() {
  const bool is_ready = page_->is_ready;  // It makes recovery_slice valid.
  const SessionDemand demand{read_slice_demand(*page_), page_->venue_slice, page_->recovery_slice, is_ready};
  const SliceIndex slice_limit = launch_.has_ticks() ? kMaxTickCount : kMaxSliceCount;
  const bool is_valid = demand.slices.low >= demand_.slices.low && demand.venue_slice >= demand_.venue_slice &&
                        std::max(demand.slices.low, demand.slices.end) <= slice_limit &&
                        std::max(demand.venue_slice, demand.recovery_slice) <= kMaxSliceCount &&
                        page_->window_index == window_index_ && page_->move_count == move_count_ &&
                        has_valid_words(*page_) && page_.is_intact();
  if (!is_valid) return false;
  demand_ = demand;
  std::erase_if(pinned_slices_, [&](const RingSlice& slice) { return slice.index < demand.slices.low; });
  return true;
}

void HostedSession::set_mode(SessionMode mode) {
  mode_ = mode;
  page_->session_mode = static_cast<std::uint64_t>(mode);
}

HandoverStatus HostedSession::read_handover() const {
  const HandoverState expected = is_follower() ? HandoverState::kCaughtUp : HandoverState::kPaused;
  if (page_->handover_state != static_cast<std::uint64_t>(expected)) return {launch_.assignment};
  return {launch_.assignment, expected, page_->handover_record_count};
}

void HostedSession::move_to_window(WindowIndex index,
                                   const std::function<std::vector<RingSlice>()>& list_source_slices) {
  page_->window_index = window_index_ = index;
  page_->move_count = ++move_count_;
  // Only now is the list sure to have every slice that the worker has read.
  std::ranges::move(list_source_slices(), std::back_inserter(pinned_slices_));
}

void HostedSession::update_usage_counters() {
  cpu_milliseconds_ += process_.take_cpu_milliseconds();
  peak_memory_kib_ = std::max<std::uint64_t>(peak_memory_kib_, process_.get_peak_memory_size() >> 10);
}

}  // namespace lomond
