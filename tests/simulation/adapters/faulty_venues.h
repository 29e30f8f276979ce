#pragma once

#include "adapters/session/local_venue.h"
#include "adapters/session/watermark_protocol.h"
#include "tests/simulation/adapters/crashing_store.h"

namespace lomond {

// Passes exchanges through their wire form, and sometimes loses the reply.
class UnreliableVenue final : public VenueLink {
 public:
  UnreliableVenue(const SessionConfig& config, SliceSource& slices, Random& random)
      : venue_(config, slices), random_(random) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    RequestParser received;
    append_request(wire_, request);
    parse_wire(received);
    const ExchangeReply& reply = *venue_.exchange_orders(received.get_request());
    if (random_.draw_boolean(0.02)) return nullptr;
    reply_.clear_reply();
    append_reports(wire_, reply.reports);
    append_reply_end(wire_, reply, digest_reply(digest_orders(received.orders), reply));
    parse_wire(reply_);
    EXPECT_TRUE(reply_.matches_request(request));
    return &reply_.reply;
  }

 private:
  void parse_wire(auto& parser) {
    for (ByteSpan input = wire_; !parser.parse_packet(soupbintcp::take_packet(input).value());) {
    }
    wire_.clear();
  }

  LocalVenue venue_;
  Random& random_;
  Bytes wire_;
  ReplyParser reply_;
};

// Forecasts other prices than it reports later.
class WrongForecastVenue final : public VenueLink {
 public:
  WrongForecastVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    reply_ = *venue_.exchange_orders(request);
    for (Report& report : reply_.forecast.reports) report.price += kCent;
    return &reply_;
  }

 private:
  LocalVenue venue_;
  ExchangeReply reply_;
};

// Changes, drops or repeats a report in some of its replies.
class WrongPredictor final : public VenueLink {
 public:
  WrongPredictor(VenueLink& venue, Random& random) : venue_(venue), random_(random) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    reply_ = *venue_.exchange_orders(request);
    std::vector<Report>& reports = random_.draw_boolean(0.5) ? reply_.reports : reply_.forecast.reports;
    if (reports.empty()) return &reply_;
    const std::uint64_t defect_index = random_.draw_below(10);
    if (defect_index == 0) reports.back().price += kCent;
    if (defect_index == 1) reports.pop_back();
    if (defect_index == 2) reports.push_back(reports.back());
    return &reply_;
  }

 private:
  VenueLink& venue_;
  Random& random_;
  ExchangeReply reply_;
};

// Answers each order a nanosecond later than the venue that an earlier worker used.
class ChangedVenue final : public VenueLink {
 public:
  ChangedVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    reply_ = *venue_.exchange_orders(request);
    for (Report& report : reply_.reports) report.timestamp += report.type == ReportType::kSystem ? 0 : 1;
    return &reply_;
  }

 private:
  LocalVenue venue_;
  ExchangeReply reply_;
};

// Records the number of orders in each request, and adds timestamp_error to the reports.
class RecordingVenue final : public VenueLink {
 public:
  RecordingVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    order_counts.push_back(request.orders.size());
    reply_ = *venue_.exchange_orders(request);
    for (Report& report : reply_.reports) report.timestamp += timestamp_error;
    return &reply_;
  }

  std::vector<std::size_t> order_counts;
  Duration timestamp_error = 0;

 private:
  LocalVenue venue_;
  ExchangeReply reply_;
};

// Crashes after the prediction of the first orders has committed, when their reports could have been delivered.
class CrashingVenue final : public VenueLink {
 public:
  CrashingVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  void start_exchange(const ExchangeRequest& /*request*/) override { commit_count_ = get_counter("dependent_commits"); }
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    if (request.has_prediction()) prediction_end_time_ = request.prediction_end_time;
    if (request.orders.empty()) return venue_.exchange_orders(request);
    is_prediction_saved = get_counter("dependent_commits") > commit_count_ || request.watermark < prediction_end_time_;
    throw SimulatedCrash{};
  }

  bool is_prediction_saved = false;

 private:
  LocalVenue venue_;
  std::uint64_t commit_count_ = 0;
  Timestamp prediction_end_time_ = 0;
};

// Crashes the worker between two records, where a step with predicted orders writes none.
class RandomCrashVenue final : public VenueLink {
 public:
  RandomCrashVenue(VenueLink& venue, Random& random, double crash_probability)
      : venue_(venue), random_(random), crash_probability_(crash_probability) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    if (random_.draw_boolean(crash_probability_)) throw SimulatedCrash{};
    if (request.checkpoint != nullptr && request.has_prediction()) ++get_counter("predictions_restored");
    return venue_.exchange_orders(request);
  }

 private:
  VenueLink& venue_;
  Random& random_;
  double crash_probability_;
};

}  // namespace lomond
