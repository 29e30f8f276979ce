#include "venue/request_dispatcher.h"

#include "base/codec.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxCommandsPerRequest = 128;
constexpr std::size_t kMaxCommandsPerRound = 512;  // Bounds how long a burst keeps a gateway from other sessions.
constexpr std::size_t kMaxOverlayOrderCount = 32;  // An instrument with more orders gets an OrderStore.
constexpr std::size_t kMaxStaleDueCount = 16;
constexpr std::size_t kInitialFrontSize = 4;
constexpr std::size_t kFrontGrowthFactor = 4;

}  // namespace

RequestDispatcher::RequestDispatcher(std::vector<SessionInstrument> instruments) {
  for (SessionInstrument& instrument : instruments) {
    const InstrumentIndex index = find_or_add_instrument(instrument.locate);
    for (const OverlaySide& side : instrument.overlay.sides) {
      for (const RestingOrder& order : side.orders) routes_.emplace(order.token, index);
      for (const RestingOrder& order : side.held_orders) routes_.emplace(order.token, index);
    }
    for (const RestingOrder& order : instrument.overlay.cross_orders) routes_.emplace(order.token, index);
    instruments_[index].published_report_count = instrument.published_report_count;
    instruments_[index].overlay = std::move(instrument.overlay);
    set_due_time(index, instrument.due_time);
  }
}

void RequestDispatcher::save_instruments(Bytes& output) const {
  std::vector<SessionInstrument> instruments;
  for (const Instrument& instrument : instruments_) {
    if (instrument.overlay.is_empty() && !instrument.order_store) continue;
    Overlay& overlay = instruments.emplace_back(static_cast<const SessionInstrument&>(instrument)).overlay;
    if (instrument.order_store) instrument.order_store->copy_orders(overlay);
    for (ConsumedLevel& level : overlay.consumed_levels) level.next_order = {};
  }
  std::ranges::sort(instruments, {}, &SessionInstrument::locate);
  Encoder(output).write(instruments);
}

void RequestDispatcher::begin_slice() {
  due_heap_.clear();
  for (InstrumentIndex index = 0; index < instruments_.size(); ++index) {
    Overlay& overlay = instruments_[index].overlay;
    overlay.begin_slice();
    instruments_[index].forecast = {};
    if (overlay.get_order_count() != 0 || instruments_[index].order_store) set_due_time(index, 0);
  }
}

void RequestDispatcher::set_starting_position(Locate locate, Quantity position) {
  const InstrumentIndex index = find_or_add_instrument(locate);
  instruments_[index].overlay.position = position;
}

void RequestDispatcher::begin_round(const SliceInfo& slice, const VenueLimits& limits, bool marks_short_sales) {
  slice_ = slice;
  limits_ = limits;
  marks_short_sales_ = marks_short_sales;
  is_round_full_ = false;
  command_count_ = 0;
  front_size_ = kInitialFrontSize;
  replacement_tokens_.clear();
  rejects_.clear();
  merged_reports_.clear();
}

void RequestDispatcher::add_enter(const MatchCommand& command, Locate locate) {
  const InstrumentIndex index = find_or_add_instrument(locate);
  routes_.emplace(command.order.message.token, index);
  add_command(index, command);
}

void RequestDispatcher::add_amendment(const MatchCommand& command) {
  const OrderMessage& message = command.order.message;
  const auto route = routes_.find(command.get_amended_token());
  if (route == routes_.end()) return;
  const InstrumentIndex index = route->second;
  if (message.action == OrderAction::kReplace) {
    routes_.emplace(message.token, index);
    replacement_tokens_.push_back(message.token);
  }
  add_command(index, command);
}

void RequestDispatcher::add_reject(const MatchCommand& command, char reason) {
  rejects_.push_back({create_reject(command.order, reason), ReportPhase::kInbound, command.inbound_index});
}

void RequestDispatcher::add_due_requests(Timestamp target_time, ForecastLimits forecast_limits) {
  target_time_ = target_time;
  // An instrument's forecast outlasts the commands for other instruments.
  const Duration duration = forecast_limits.duration * std::max<Duration>(std::ssize(instruments_), 1);
  forecast_time_ = is_round_full_ ? target_time : std::min(target_time + duration, slice_.end_time - 1);
  max_forecast_size_ = std::min<std::size_t>(forecast_limits.report_count, kMaxInstrumentForecastSize);
  const bool is_slice_end = target_time >= slice_.end_time;
  while (find_next_due_time() <= target_time) {
    const InstrumentIndex index = due_heap_.front().index;
    Instrument& instrument = instruments_[index];
    instrument.due_time = kNever;
    if (is_slice_end || instrument.request_index || instrument.forecast.end_time <= target_time) {
      find_or_add_request(index);
    } else {
      publish_forecast(index);
    }
  }
  // The next slice's image cannot tell what became of a consumed order in this one.
  for (InstrumentIndex index = 0; is_slice_end && index < instruments_.size(); ++index) {
    if (instruments_[index].overlay.has_consumed_shares()) find_or_add_request(index);
  }
  for (std::size_t index = 0; index < requested_instruments_.size(); ++index) {
    complete_request(instruments_[requested_instruments_[index]], requests_[index]);
  }
}

void RequestDispatcher::check_results() {
  front_size_ *= kFrontGrowthFactor;
  for (std::size_t index = checked_count_; index < requested_instruments_.size(); ++index) {
    Instrument& instrument = instruments_[requested_instruments_[index]];
    if (instrument.order_store && !instrument.order_store->is_selection_sufficient(results_[index])) {
      complete_request(instrument, requests_[index]);
      continue;
    }
    if (index != checked_count_) {
      std::swap(requested_instruments_[index], requested_instruments_[checked_count_]);
      std::swap(requests_[index], requests_[checked_count_]);
      std::swap(results_[index], results_[checked_count_]);
    }
    ++checked_count_;
  }
}

std::span<const MergedReport> RequestDispatcher::finish_round() {
  // An ineffective Replace has no report that would remove its route. An effective one's report restores it.
  for (const Token token : replacement_tokens_) routes_.erase(token);
  for (std::size_t request_index = 0; request_index < requested_instruments_.size(); ++request_index) {
    const InstrumentIndex index = requested_instruments_[request_index];
    Instrument& instrument = instruments_[index];
    instrument.request_index.reset();
    MatchResult& result = results_[request_index];
    take_overlay(instrument, requests_[request_index], result);
    LOMOND_CHECK(result.next_report_time > target_time_, "locate={} has next_report_time={} <= target_time={}",
                 instrument.locate, result.next_report_time, target_time_);
    std::swap(instrument.forecast, result.forecast);
    set_due_time(index, result.next_report_time);
    for (const MatchReport& entry : result.reports) {
      update_routes(index, entry);
      if (instrument.published_report_count == 0) {
        merge_report(entry, instrument.locate);
      } else {
        --instrument.published_report_count;
      }
    }
    LOMOND_CHECK(instrument.published_report_count == 0, "the result for locate={} lacks {} reports of its forecast",
                 instrument.locate, instrument.published_report_count);
  }
  requested_instruments_.clear();
  checked_count_ = 0;
  for (const MatchReport& entry : rejects_) merge_report(entry, 0);
  if (!std::ranges::is_sorted(merged_reports_)) std::ranges::sort(merged_reports_);
  return merged_reports_;
}

Timestamp RequestDispatcher::find_next_due_time() {
  for (; !due_heap_.empty(); due_heap_.pop_back()) {
    const auto [time, index] = due_heap_.front();
    if (time == instruments_[index].due_time) return time;
    std::ranges::pop_heap(due_heap_, std::greater());
  }
  return kNever;
}

std::span<const MergedReport> RequestDispatcher::merge_forecasts(Timestamp& end_time) {
  merged_reports_.clear();
  collect_forecasts(0, end_time);
  std::erase_if(merged_reports_, [&](const MergedReport& entry) { return entry.timestamp >= end_time; });
  std::ranges::sort(merged_reports_);
  // An instrument is in the heap twice if its due_time has returned to an earlier value.
  merged_reports_.erase(std::unique(merged_reports_.begin(), merged_reports_.end()), merged_reports_.end());
  return merged_reports_;
}

// Visits the instruments that are due before end_time in one subtree of the heap.
void RequestDispatcher::collect_forecasts(std::size_t heap_index, Timestamp& end_time) {
  if (heap_index >= due_heap_.size() || due_heap_[heap_index].time >= end_time) return;
  const Instrument& instrument = instruments_[due_heap_[heap_index].index];
  if (instrument.due_time == due_heap_[heap_index].time) {
    const auto& [reports, forecast_end_time] = instrument.forecast;
    // A restored instrument has no forecast.
    end_time = std::min(end_time, std::max(instrument.due_time, forecast_end_time));
    for (std::size_t index = instrument.published_report_count;
         index < reports.size() && reports[index].report.timestamp < end_time; ++index) {
      merge_report(reports[index], instrument.locate);
    }
  }
  collect_forecasts(2 * heap_index + 1, end_time);
  collect_forecasts(2 * heap_index + 2, end_time);
}

RequestDispatcher::InstrumentIndex RequestDispatcher::find_or_add_instrument(Locate locate) {
  const auto [entry, is_new] = indices_by_locate_.try_emplace(locate, instruments_.size());
  if (is_new) instruments_.emplace_back().locate = locate;
  return entry->second;
}

MatchRequest& RequestDispatcher::find_or_add_request(InstrumentIndex index) {
  Instrument& instrument = instruments_[index];
  if (instrument.request_index) return requests_[*instrument.request_index];
  instrument.request_index = static_cast<std::uint16_t>(requested_instruments_.size());
  requested_instruments_.push_back(index);
  if (requests_.size() < requested_instruments_.size()) {
    requests_.emplace_back();
    results_.emplace_back();
  }
  MatchRequest& request = requests_[*instrument.request_index];
  request.commands.clear();
  return request;
}

void RequestDispatcher::add_command(InstrumentIndex index, const MatchCommand& command) {
  std::vector<MatchCommand>& commands = find_or_add_request(index).commands;
  commands.push_back(command);
  is_round_full_ = ++command_count_ == kMaxCommandsPerRound || commands.size() == kMaxCommandsPerRequest;
}

// Sets everything but the commands.
void RequestDispatcher::complete_request(Instrument& instrument, MatchRequest& request) const {
  request.slice_index = slice_.index;
  request.locate = instrument.locate;
  request.target_time = target_time_;
  request.forecast_time = forecast_time_;
  request.max_forecast_size = max_forecast_size_;
  request.end_time = slice_.end_time;
  request.market_open_key = slice_.market_open_key;
  request.market_close_key = slice_.market_close_key;
  request.system_close_key = slice_.system_close_key;
  request.is_last_slice = slice_.is_last;
  request.marks_short_sales = marks_short_sales_;
  request.max_open_orders = limits_.max_open_orders;
  request.max_position = limits_.max_position;
  request.omitted_shares = {};
  if (!instrument.order_store) return request.overlay.take_state(instrument.overlay);
  request.overlay = instrument.overlay;
  instrument.order_store->select_orders(request, front_size_);
}

// Serves the round from the instrument's forecast. Its overlay catches up in its next request, which must be in this
// slice even without a report, because a hold may have begun or ended.
void RequestDispatcher::publish_forecast(InstrumentIndex index) {
  Instrument& instrument = instruments_[index];
  const auto& [reports, end_time] = instrument.forecast;
  std::uint32_t& count = instrument.published_report_count;
  for (; count < reports.size() && reports[count].report.timestamp <= target_time_; ++count) {
    update_routes(index, reports[count]);
    merge_report(reports[count], instrument.locate);
  }
  const Timestamp report_time = count < reports.size() ? reports[count].report.timestamp : kNever;
  set_due_time(index, std::min({report_time, end_time, slice_.end_time}));
}

void RequestDispatcher::take_overlay(Instrument& instrument, const MatchRequest& request, MatchResult& result) {
  std::unique_ptr<OrderStore>& store = instrument.order_store;
  if (store) store->apply_result(request, result);
  instrument.overlay.take_state(result.overlay);
  if (instrument.overlay.get_queued_count() > kMaxOverlayOrderCount) {
    store = std::make_unique<OrderStore>();
    store->take_orders(instrument.overlay);
  } else if (store && store->get_order_count() <= kMaxOverlayOrderCount / 2) {
    store->copy_orders(instrument.overlay);
    store.reset();
  }
}

void RequestDispatcher::set_due_time(InstrumentIndex index, Timestamp time) {
  if (std::exchange(instruments_[index].due_time, time) == time || time == kNever) return;
  due_heap_.push_back({time, index});
  std::ranges::push_heap(due_heap_, std::greater());
  if (due_heap_.size() <= 2 * instruments_.size() + kMaxStaleDueCount) return;
  std::erase_if(due_heap_, [this](const DueEntry& entry) { return entry.time != instruments_[entry.index].due_time; });
  std::ranges::sort(due_heap_);
  due_heap_.erase(std::unique(due_heap_.begin(), due_heap_.end()), due_heap_.end());
}

void RequestDispatcher::update_routes(InstrumentIndex index, const MatchReport& entry) {
  if (entry.report.type == ReportType::kReplaced) {
    routes_.erase(entry.report.previous_token);
    routes_.emplace(entry.report.token, index);
  }
  if (entry.is_final) routes_.erase(entry.report.token);
}

void RequestDispatcher::merge_report(const MatchReport& entry, Locate locate) {
  const std::uint64_t cause = MergedReport::make_cause(entry.phase, entry.sequence, locate);
  merged_reports_.push_back({entry.report.timestamp, cause, &entry.report});
}

}  // namespace lomond
