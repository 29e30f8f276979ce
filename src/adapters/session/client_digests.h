// The counts and digests of an outside client's stream, whose only inputs are its reports.
#pragma once

#include "base/codec.h"
#include "base/hash.h"
#include "runtime/delivery/input.h"

namespace lomond {

class ClientDigests {
 public:
  // Nothing measures when a client receives a report, so the stream records the minimum.
  static constexpr Duration kReportDelay = 1;

  explicit ClientDigests(Timestamp start_time) { mark_.position.time = start_time; }

  void add_order(const Output& output) {
    encoding_.clear();
    Encoder(encoding_).write(output);
    mark_.output_digest = mix_bits(mark_.output_digest ^ hash_bytes(encoding_));
    ++totals_.order_messages;
  }

  void add_report(const ReportInput& input) {
    QueuePosition& position = mark_.position;
    position.time = input.get_delivery_time();
    position.report_count = ++position.input_count;
    mark_.input_digest = extend_digest(mark_.input_digest, Input{InputSource::kReport, position.time, nullptr, &input});
    totals_.fills += input.report.type == ReportType::kFilled ? 1 : 0;
  }

  std::uint64_t get_report_count() const { return mark_.position.report_count; }
  // The stream attributes an order to the last report before it.
  Output make_output(const OrderOutput& order) const { return {get_report_count(), mark_.position.time, order}; }
  // A mark follows the outputs of its last input, so it is written only before the next report.
  bool is_mark_due() const { return get_report_count() > 0 && get_report_count() % kMarkInterval == 0; }
  const Mark& get_mark() const { return mark_; }
  SessionEnd make_end() const { return {std::nullopt, mark_, totals_}; }

 private:
  Mark mark_;
  TradingTotals totals_;
  Bytes encoding_;
};

}  // namespace lomond
