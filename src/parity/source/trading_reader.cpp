#include "parity/source/trading_reader.h"

namespace lomond {

TradingReader::TradingReader(const SessionScan& session)
    : stamps_(read_stamps(session)),
      timing_(session.get_config(), stamps_ ? &*stamps_ : nullptr),
      source_(session.open_records()),
      reader_(*source_) {}

const SessionEvent* TradingReader::read_event() {
  while (next_output_ == nullptr && !is_at_end_) {
    const SessionEntry* entry = reader_.read_entry();
    is_at_end_ = entry == nullptr;
    next_output_ = std::get_if<Output>(entry);
    if (const auto* report = std::get_if<ReportInput>(entry)) reports_.push_back(*report);
  }
  if (!reports_.empty() && (is_at_end_ || reports_.front().get_delivery_time() <= next_output_->time)) {
    return take_report();
  }
  return is_at_end_ ? nullptr : take_output();
}

std::size_t TradingReader::add_halt_reports() {
  std::ranges::copy(ledger_.make_halt_reports(event_.time), std::back_inserter(reports_));
  return reports_.size();
}

const SessionEvent* TradingReader::take_report() {
  const ReportInput& report = reports_.front();
  event_ = {.content = report,
            .time = report.get_delivery_time(),
            .report_sequence = ++report_count_,
            .terms = ledger_.apply_report(report)};
  reports_.pop_front();
  return &event_;
}

const SessionEvent* TradingReader::take_output() {
  const Output& output = *std::exchange(next_output_, nullptr);
  event_ = {output, output.time, get_event_index(output)};
  if (const OrderOutput* order = event_.get_order()) {
    event_.terms = ledger_.apply_order(*order);
    event_.arrival_time = last_arrival_time_ =
        timing_.get_arrival_time(order_count_++, output.time, last_arrival_time_);
  }
  return &event_;
}

}  // namespace lomond
