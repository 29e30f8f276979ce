#include "parity/source/trading_reader.h"

namespace lomond {

TradingReader::TradingReader(const SessionScan& session)
    : timing_(session.get_config()), source_(session.open_records()), reader_(*source_) {
  if (session.get_config().has_stamps()) {
    stamps_.emplace(session);
  } else if (session.get_config().environment.has_compute_delay()) {
    inputs_ = std::make_unique<EventReader>(session);
  }
}

const SessionEvent* TradingReader::read_event() {
  while (!is_at_end_ && !is_next_event_known()) read_entry();
  if (reports_.empty() && outputs_.empty()) return nullptr;
  const bool is_report_next =
      outputs_.empty() || (!reports_.empty() && reports_.front().get_delivery_time() <= outputs_.front().time);
  return is_report_next ? take_report() : take_output();
}

// The order in which a stream holds a report and an output with the same time depends on how exchanges were batched.
bool TradingReader::is_next_event_known() const {
  return !outputs_.empty() && (!reports_.empty() || outputs_.back().time > outputs_.front().time);
}

void TradingReader::read_entry() {
  const SessionEntry* entry = reader_.read_entry();
  is_at_end_ = entry == nullptr;
  if (const auto* output = std::get_if<Output>(entry)) outputs_.push_back(*output);
  if (const auto* token = std::get_if<ClientToken>(entry)) attributions_.push_back({token->firm, token->capacity});
  const auto* report = std::get_if<ReportInput>(entry);
  if (report == nullptr || report_count_ + reports_.size() >= max_report_count_) return;
  reports_.push_back(*report);
  if (inputs_) reports_.back().delay = read_delivery_time(*report) - report->report.timestamp;
}

// A report that was never delivered follows the last input.
Timestamp TradingReader::read_delivery_time(const ReportInput& report) {
  const auto skip_feed_input = [&](const Input& input) {
    last_input_time_ = input.delivery_time;
    return true;
  };
  while (const SessionEvent* event = inputs_->read_event(skip_feed_input)) {
    last_input_time_ = event->time;
    if (event->get_report() != nullptr) return event->time;
  }
  return std::max(report.get_delivery_time(), last_input_time_ + 1);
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
  const Output& output = outputs_.front();
  event_ = {output, output.time, get_event_index(output)};
  if (const OrderOutput* order = event_.get_order()) {
    event_.terms = ledger_.apply_order(*order);
    if (order->message.has_new_token() && !attributions_.empty()) {
      event_.attribution = attributions_.front();
      attributions_.pop_front();
    }
    Timestamp time = timing_.get_arrival_time(order_count_++, output.time, last_arrival_time_);
    if (stamps_) time = std::max(last_arrival_time_, stamps_->read_arrival_time(output.time, time));
    event_.arrival_time = last_arrival_time_ = time;
  }
  outputs_.pop_front();
  return &event_;
}

}  // namespace lomond
