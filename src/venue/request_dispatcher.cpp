#include "venue/request_dispatcher.h"

#include "base/codec.h"

namespace lomond {

RequestDispatcher::RequestDispatcher(std::vector<SessionInstrument> instruments) {
  for (SessionInstrument& instrument : instruments) {
    const InstrumentIndex index = find_or_add_instrument(instrument.locate);
    for (const OverlaySide& side : instrument.overlay.sides) {
      for (const RestingOrder& order : side.orders) routes_.emplace(order.token, index);
    }
    instruments_[index].overlay = std::move(instrument.overlay);
    set_due_time(index, instrument.due_time);
  }
}

void RequestDispatcher::save_instruments(Bytes& output) const {
  std::vector<std::pair<Locate, const SessionInstrument*>> instruments;
  for (const SessionInstrument& instrument : instruments_) {
    if (!instrument.overlay.is_empty()) instruments.emplace_back(instrument.locate, &instrument);
  }
  std::ranges::sort(instruments);
  Encoder encoder(output);
  encoder.write(instruments.size());
  for (const auto& [locate, instrument] : instruments) encoder.write(*instrument);
}

void RequestDispatcher::begin_slice() {
  due_heap_.clear();
  for (InstrumentIndex index = 0; index < instruments_.size(); ++index) {
    Overlay& overlay = instruments_[index].overlay;
    overlay.begin_slice();
    instruments_[index].forecast = {};
    if (overlay.get_order_count() != 0) set_due_time(index, 0);
  }
}

void RequestDispatcher::begin_round(const SliceInfo& slice, const VenueLimits& limits, Timestamp target_time,
                                    Duration forecast_duration) {
  slice_ = slice;
  limits_ = limits;
  target_time_ = target_time;
  // An instrument's forecast outlasts the commands for other instruments.
  const Duration duration = forecast_duration * std::max<Duration>(std::ssize(instruments_), 1);
  forecast_time_ = std::min(target_time + duration, slice.end_time - 1);
  replacement_tokens_.clear();
  rejects_.clear();
  merged_reports_.clear();
}

void RequestDispatcher::add_enter(const MatchCommand& command, Locate locate) {
  const InstrumentIndex index = find_or_add_instrument(locate);
  routes_.emplace(command.order.message.token, index);
  find_or_add_request(index).commands.push_back(command);
}

void RequestDispatcher::add_amendment(const MatchCommand& command) {
  const OrderMessage& message = command.order.message;
  const bool is_replace = message.action == OrderAction::kReplace;
  const auto route = routes_.find(is_replace ? message.existing_token : message.token);
  if (route == routes_.end()) return;
  const InstrumentIndex index = route->second;
  if (is_replace) {
    routes_.emplace(message.token, index);
    replacement_tokens_.push_back(message.token);
  }
  find_or_add_request(index).commands.push_back(command);
}

void RequestDispatcher::add_reject(const MatchCommand& command, char reason) {
  rejects_.push_back({create_reject(command.order, reason), ReportPhase::kInbound, command.inbound_index});
}

void RequestDispatcher::add_due_requests() {
  while (find_next_due_time() <= target_time_) {
    const InstrumentIndex index = due_heap_.front().index;
    instruments_[index].due_time = kNever;
    find_or_add_request(index);
  }
  if (target_time_ < slice_.end_time) return;
  // The next slice's image cannot tell what became of a consumed order in this one.
  for (InstrumentIndex index = 0; index < instruments_.size(); ++index) {
    if (!instruments_[index].overlay.consumed_orders.empty()) find_or_add_request(index);
  }
}

std::span<const MergedReport> RequestDispatcher::finish_round() {
  // An ineffective Replace has no report that would remove its route. An effective one's report restores it.
  for (const Token token : replacement_tokens_) routes_.erase(token);
  for (const InstrumentIndex index : requested_instruments_) {
    Instrument& instrument = instruments_[index];
    MatchResult& result = results_[*std::exchange(instrument.request_index, std::nullopt)];
    LOMOND_CHECK(result.next_report_time > target_time_, "locate={} has next_report_time={} <= target_time={}",
                 instrument.locate, result.next_report_time, target_time_);
    instrument.overlay.take_state(result.overlay);
    std::swap(instrument.forecast, result.forecast);
    set_due_time(index, result.next_report_time);
    for (const MatchReport& entry : result.reports) {
      update_routes(index, entry);
      merge_report(entry, instrument.locate);
    }
  }
  requested_instruments_.clear();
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
  for (const Instrument& instrument : instruments_) {
    // A restored instrument has no forecast.
    end_time = std::min(end_time, std::max(instrument.due_time, instrument.forecast.end_time));
    for (const MatchReport& entry : instrument.forecast.reports) merge_report(entry, instrument.locate);
  }
  std::erase_if(merged_reports_, [&](const MergedReport& entry) { return entry.timestamp >= end_time; });
  std::ranges::sort(merged_reports_);
  return merged_reports_;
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
  request.slice_index = slice_.index;
  request.locate = instrument.locate;
  request.target_time = target_time_;
  request.forecast_time = forecast_time_;
  request.end_time = slice_.end_time;
  request.market_close_key = slice_.market_close_key;
  request.system_close_key = slice_.system_close_key;
  request.is_last_slice = slice_.is_last;
  request.max_open_orders = limits_.max_open_orders;
  request.max_position = limits_.max_position;
  request.overlay.take_state(instrument.overlay);
  request.commands.clear();
  return request;
}

void RequestDispatcher::set_due_time(InstrumentIndex index, Timestamp time) {
  if (std::exchange(instruments_[index].due_time, time) == time || time == kNever) return;
  due_heap_.push_back({time, index});
  std::ranges::push_heap(due_heap_, std::greater());
}

void RequestDispatcher::update_routes(InstrumentIndex index, const MatchReport& entry) {
  if (entry.report.type == ReportType::kReplaced) {
    routes_.erase(entry.report.previous_token);
    routes_.emplace(entry.report.token, index);
  }
  if (entry.is_final) routes_.erase(entry.report.token);
}

void RequestDispatcher::merge_report(const MatchReport& entry, Locate locate) {
  const std::uint64_t cause =
      static_cast<std::uint64_t>(entry.phase) << 48 | std::uint64_t{entry.sequence} << 16 | locate;
  merged_reports_.push_back({entry.report.timestamp, cause, &entry.report});
}

}  // namespace lomond
