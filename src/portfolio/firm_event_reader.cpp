#include "portfolio/firm_event_reader.h"

#include "base/hash.h"
#include "parity/stored_run/session_coverage.h"

namespace lomond {

std::uint64_t FirmEvent::compute_hash(std::uint64_t seed) const {
  const auto add_fields = [&](auto... fields) { ((seed = mix_bits(seed + static_cast<std::uint64_t>(fields))), ...); };
  add_fields(time, arrival_time, client_order_id, report_sequence, symbol.get_bits(), limit_price, price, shares, kind,
             side, liquidity_flag, can_rest);
  return seed;
}

FirmEventReader::FirmEventReader(JournalStore& store, std::string stream, std::uint32_t strategy_index, bool is_running)
    : stream_(std::move(stream)),
      strategy_index_(strategy_index),
      is_running_(is_running),
      source_(store.open_source(stream_, 0, ReadMode::kCommitted)),
      reader_(*source_) {
  std::optional<SessionHeader> header = read_session_header(*source_);
  if (!header) throw Error("session {} has not started", stream_);
  header_ = std::move(*header);
}

void FirmEventReader::fill_buffer(const SharedSymbols& symbols, std::size_t min_count, Timestamp end_time) {
  while (needs_events(min_count, end_time)) read_entry(symbols);
}

void FirmEventReader::read_entry(const SharedSymbols& symbols) {
  const SessionEntry* entry = reader_.read_entry();
  if (entry == nullptr) {
    if (!get_session_coverage(header_).is_whole_without_seal || !source_->is_end_proven())
      throw Error("session {} has not ended", stream_);
    is_at_end_ = true;
  } else if (const auto* input = std::get_if<ReportInput>(entry)) {
    undelivered_reports_.push_back(*input);
  } else if (const auto* delivered = std::get_if<DeliveredReports>(entry)) {
    max_delivered_count_ = delivered->report_count;
  } else if (const auto* output = std::get_if<Output>(entry)) {
    if (std::holds_alternative<OrderOutput>(output->command)) max_delivered_count_ = UINT64_MAX;
  } else if (std::holds_alternative<Frontier>(*entry)) {
    deliver_reports(symbols, std::exchange(max_delivered_count_, UINT64_MAX));
  } else if (const auto* checkpoint = std::get_if<VenueCheckpoint>(entry); checkpoint != nullptr && is_running_) {
    // The venue is ahead of the strategy, which can still halt, by at most an order's delay.
    const Timestamp next_time = undelivered_reports_.empty() ? kNever : undelivered_reports_.front().report.timestamp;
    idle_horizon_ = std::max(idle_horizon_, std::min(next_time, checkpoint->watermark - kMaxDelay));
  } else if (const auto* end = std::get_if<SessionEnd>(entry)) {
    end_session(symbols, *end);
  }
}

void FirmEventReader::end_session(const SharedSymbols& symbols, const SessionEnd& end) {
  const SessionCoverage coverage = get_session_coverage(header_);
  deliver_reports(symbols, !end.halt || !coverage.is_replayable ? UINT64_MAX : end.halt->report_count.value_or(0));
  // A halt cancels the open orders.
  const Timestamp end_time = std::max(time_, end.mark.position.time);
  if (!open_orders_.empty() && end_time < idle_horizon_)
    throw Error("session {} halted long before its venue's time", stream_);
  for (const auto& [id, order] : open_orders_) remove_order(order, end_time);
  if (!end.halt && coverage.has_profit) profit_ = end.profit;
  is_at_end_ = true;
}

void FirmEventReader::deliver_reports(const SharedSymbols& symbols, std::uint64_t report_count) {
  for (; !undelivered_reports_.empty() && delivered_count_ < report_count; undelivered_reports_.pop_front()) {
    ++delivered_count_;
    add_report(symbols, undelivered_reports_.front());
  }
}

void FirmEventReader::add_report(const SharedSymbols& symbols, const ReportInput& input) {
  const Report& report = input.report;
  if (report.type == ReportType::kSystem || report.type == ReportType::kRejected) return;
  time_ = std::max(time_, report.timestamp);
  auto order = open_orders_.find(input.client_order_id);
  if (report.type == ReportType::kAccepted && symbols.has_symbol(input.symbol))
    order = open_orders_.try_emplace(input.client_order_id).first;
  FirmEvent event = order == open_orders_.end() ? FirmEvent() : order->second;
  event.time = time_;
  event.client_order_id = input.client_order_id;
  event.report_sequence = delivered_count_;
  event.symbol = input.symbol;
  event.strategy_index = strategy_index_;
  event.side = input.side;
  event.shares = report.shares;
  if (report.type == ReportType::kFilled) {
    event.kind = FirmEvent::Kind::kFill;
    event.price = report.price;
    event.liquidity_flag = report.code;
    events_.push_back(event);
  }
  if (order == open_orders_.end()) return;

  FirmEvent& entry = order->second;
  if (report.type == ReportType::kFilled || report.type == ReportType::kCanceled) {
    entry.shares -= std::min(entry.shares, report.shares);
  } else if (report.is_order_modified() && report.shares <= entry.shares) {
    entry.shares = report.shares;
  } else {
    remove_order(entry, time_);
    event.kind = FirmEvent::Kind::kEntry;
    event.arrival_time = time_;
    if (!report.is_order_modified()) {
      event.limit_price = report.price == kMarketPrice && input.side == Side::kSell ? 0 : report.price;
      event.can_rest = report.time_in_force != kImmediateOrCancel && !is_cross_only(report.time_in_force);
    }
    event.can_rest &= event.shares > 0;
    entry = event;
    // An on-open or on-close order meets no other order before its cross.
    if (event.shares > 0 &&
        (event.can_rest || (report.time_in_force == kImmediateOrCancel && !report.is_order_modified())))
      events_.push_back(event);
  }
  if (entry.shares > 0) return;
  remove_order(entry, time_);
  open_orders_.erase(order);
}

void FirmEventReader::remove_order(const FirmEvent& entry, Timestamp time) {
  if (!entry.can_rest) return;
  FirmEvent& removal = events_.emplace_back(entry);
  removal.kind = FirmEvent::Kind::kRemoval;
  removal.time = time;
}

}  // namespace lomond
