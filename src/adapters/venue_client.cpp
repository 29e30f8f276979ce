#include "adapters/venue_client.h"

#include "adapters/promise_protocol.h"
#include "runtime/halt_error.h"

namespace lomond {

VenueClient::VenueClient(const SessionConfig& config, VenueLink& link)
    : position_{.promise = config.strategy.start_time}, next_report_time_(config.strategy.start_time), link_(link) {}

void VenueClient::attach_session(Session& session) {
  session_ = &session;
  position_.slice_index = get_first_slice();
  set_checkpoint(position_);
}

void VenueClient::recover_entry(const SessionEntry& entry) {
  std::visit(Overloaded{[&](const Output& output) {
                          const auto* order = std::get_if<OrderOutput>(&output.command);
                          if (order != nullptr) handle_order(output.time, order->message);
                        },
                        [&](const ReportInput& input) { count_report(input); },
                        [&](const ArrivalStamp& stamp) { stamp_next_order(stamp.time); },
                        [&](const VenueCheckpoint& checkpoint) { set_checkpoint(checkpoint); }, [](const auto&) {}},
             entry);
}

void VenueClient::handle_order(Timestamp send_time, const OrderMessage& message) {
  orders_.push_back({get_arrival_time(send_time), message});
  ++position_.order_count;
  if (orders_.back().arrival_time != kNever) position_.last_arrival_time = orders_.back().arrival_time;
}

void VenueClient::exchange_orders(Timestamp promise) {
  promise = std::max({promise, position_.promise, position_.last_arrival_time});
  const ExchangeReply* reply =
      is_synchronized_ ? link_.exchange_orders({nullptr, std::span(orders_).subspan(answered_count_), promise})
                       : nullptr;
  const bool is_resent = reply == nullptr;
  while (reply == nullptr) reply = link_.exchange_orders({&checkpoint_, orders_, promise});
  is_synchronized_ = true;

  while (answered_count_ < orders_.size() && orders_[answered_count_].arrival_time == kNever) {
    session_->add_entry(ArrivalStamp{reply->promise});
    stamp_next_order(reply->promise);
  }
  answered_count_ = orders_.size();
  for (const Report& report : is_resent ? skip_repeated_reports(reply->reports) : reply->reports) {
    const ReportInput input = session_->get_orders().identify_report(report, get_delivery_time(report.timestamp));
    session_->add_entry(input);
    count_report(input);
  }
  position_.promise = reply->promise;
  next_report_time_ = reply->next_report_time;
  if (reply->state.empty()) return;

  SessionEntry entry = position_;
  auto& checkpoint = std::get<VenueCheckpoint>(entry);
  checkpoint.slice_index = reply->slice_index;
  checkpoint.state = reply->state;
  session_->add_entry(entry);
  // The previous checkpoint's slice may be released only when no recovery can return to it.
  session_->commit_entries();
  session_->write_checkpoint_if_due(entry);
  set_checkpoint(std::move(checkpoint));
}

void VenueClient::count_report(const ReportInput& input) {
  ++position_.report_count;
  position_.last_delivery_time = input.get_delivery_time();
  position_.promise = std::max(position_.promise, input.report.timestamp);
  report_digest_ = extend_digest(report_digest_, input.report);
}

void VenueClient::stamp_next_order(Timestamp arrival_time) {
  orders_.at(answered_count_++).arrival_time = position_.last_arrival_time = arrival_time;
}

void VenueClient::set_checkpoint(VenueCheckpoint checkpoint) {
  Bytes state = std::exchange(checkpoint.state, {});
  checkpoint_ = position_ = checkpoint;
  checkpoint_.state = std::move(state);
  orders_.clear();
  answered_count_ = 0;
  report_digest_ = 0;
  retain_slices(checkpoint_.slice_index);
}

std::span<const Report> VenueClient::skip_repeated_reports(std::span<const Report> reports) const {
  const std::size_t count = std::min(position_.report_count - checkpoint_.report_count, reports.size());
  if (digest_reports(0, reports.first(count)) != report_digest_) {
    throw HaltError(HaltCause::kVenue, "after a reconnect, the same orders did not reproduce reports {} to {}",
                    checkpoint_.report_count + 1, position_.report_count);
  }
  return reports.subspan(count);
}

}  // namespace lomond
