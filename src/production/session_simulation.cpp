#include "production/session_simulation.h"

#include "adapters/session/client_tokens.h"
#include "feed/storage/journal_slice_source.h"
#include "parity/stored_run/run_reader.h"
#include "production/imported_stream.h"
#include "venue/session_venue.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxSimulatedBatchSize = 1 << 13;
// The real venue has applied its own limits.
constexpr VenueLimits kNoVenueLimits{.throttle_rate = 1'000'000'000,
                                     .throttle_burst = 1'000'000'000,
                                     .max_order_quantity = 1'000'000'000,
                                     .max_open_orders = 1'000'000'000};
// The simulator must find these reasons by itself: the remainder of an order, its expiry, and the end of its cross.
constexpr std::string_view kSimulatedCancelReasons = "ITC";

class SessionSimulation {
 public:
  SessionSimulation(const ProductionSession& session, JournalStore& store)
      : config_(make_client_config(session.login.name, session.login.version, kNoVenueLimits, 0)),
        production_(store, kProductionPath, config_),
        simulation_(store, "sim", config_),
        slices_(store, ReadMode::kCommitted, {.symbols = session.symbols}, true),
        venue_(kNoVenueLimits, 0, 0, {.marks_short_sales = true}) {}

  void add_event(const ProductionEvent& event) {
    advance_slices(event.time);
    if (const auto* order = std::get_if<ProductionOrder>(&event.content)) add_order(event.time, *order);
    if (const auto* report = std::get_if<ProductionReport>(&event.content)) add_report(*report);
    if (++batch_event_count_ >= kMaxSimulatedBatchSize) run_exchange(event.time);
  }

  FillDifferences finish_simulation(Timestamp end_time) {
    advance_slices(end_time);
    run_exchange(end_time);
    production_.seal_stream();
    simulation_.seal_stream();
    return comparison_.finish_comparison();
  }

 private:
  struct OpenOrder {
    ClientOrderId client_order_id = 0;
    Symbol symbol;
    Side side = Side::kBuy;
    Quantity open_shares = 0;
  };

  void add_order(Timestamp time, const ProductionOrder& order) {
    production_.add_order(time, order);
    comparison_.add_order(time, order);
    batch_orders_.emplace_back(time, order);
    OrderMessage& message = venue_orders_.emplace_back(time, order.output.message).message;
    if (message.action != OrderAction::kEnter) return;
    open_orders_[message.token] = {message.token, message.symbol, message.side == 'B' ? Side::kBuy : Side::kSell};
    if (!order.reject_reason) return;
    // The desk never cancels such an order, so it would trade all day.
    ouch::mark_as_overload(message);
    imposed_reasons_[message.token] = *order.reject_reason;
  }

  void add_report(const ProductionReport& production_report) {
    const auto& [input, receive_time, login_time, is_final, is_unsolicited] = production_report;
    production_.add_report(input);
    comparison_.add_report(kProductionSide, input, is_final);
    const Report& report = input.report;
    if (!is_unsolicited || !is_final || kSimulatedCancelReasons.find(report.code) != std::string_view::npos) return;
    // Likewise after a cancel on disconnect, or by a supervisor.
    venue_orders_.push_back({report.timestamp, {.action = OrderAction::kCancel, .token = report.token}});
    imposed_reasons_[report.token] = report.code;
  }

  // One exchange per slice keeps a single slice in memory.
  void advance_slices(Timestamp time) {
    while (time >= slice_end_time_) {
      if (slice_end_time_ >= 0) run_exchange(slice_end_time_);
      const SliceInfo& info = slices_.get_slice(venue_.get_slice_index()).info;
      slice_end_time_ = info.is_last ? kNever : info.end_time;
    }
  }

  void run_exchange(Timestamp watermark) {
    venue_.run_exchange(venue_orders_, watermark, slices_);
    slices_.release_slices(venue_.get_slice_index());
    auto order = batch_orders_.begin();
    const auto write_orders_until = [&](Timestamp time) {
      for (; order != batch_orders_.end() && order->first <= time; ++order)
        simulation_.add_order(order->first, order->second);
    };
    for (const Report& report : venue_.get_reports()) {
      write_orders_until(report.timestamp);
      if (report.type != ReportType::kSystem) add_simulated_report(report);
    }
    write_orders_until(kNever);
    venue_orders_.clear();
    batch_orders_.clear();
    imposed_reasons_.clear();
    batch_event_count_ = 0;
  }

  void add_simulated_report(Report report) {
    const auto entry = open_orders_.find(report.type == ReportType::kReplaced ? report.previous_token : report.token);
    LOMOND_CHECK(entry != open_orders_.end(), "token {} has a report after its final state", report.token);
    OpenOrder order = entry->second;
    open_orders_.erase(entry);
    const bool removes_shares = report.type == ReportType::kFilled || report.type == ReportType::kCanceled;
    order.open_shares = removes_shares ? order.open_shares - report.shares : report.shares;
    if (order.open_shares > 0) open_orders_[report.token] = order;

    const bool may_be_imposed = report.type == ReportType::kRejected ||
                                (report.type == ReportType::kCanceled && report.code == cancel_reason::kUserRequest);
    if (const auto reason = imposed_reasons_.find(report.token);
        may_be_imposed && order.open_shares == 0 && reason != imposed_reasons_.end()) {
      report.code = reason->second;
    }
    const ReportInput input{report, ClientDigests::kReportDelay, order.client_order_id, order.symbol, order.side};
    simulation_.add_report(input);
    comparison_.add_report(kSimulatedSide, input, order.open_shares == 0);
  }

  SessionConfig config_;
  ImportedStream production_;
  ImportedStream simulation_;
  FillComparison comparison_;
  JournalSliceSource slices_;
  SessionVenue venue_;
  Timestamp slice_end_time_ = -1;
  boost::unordered_flat_map<Token, OpenOrder> open_orders_;  // In the simulation, by their current tokens.

  // Of the next exchange.
  std::vector<std::pair<Timestamp, ProductionOrder>> batch_orders_;
  std::vector<TimedOrder> venue_orders_;
  boost::unordered_flat_map<Token, char> imposed_reasons_;  // With which the real venue has ended an order.
  std::size_t batch_event_count_ = 0;
};

}  // namespace

FillDifferences simulate_session(const ProductionSession& session, Timestamp end_time, JournalStore& store) {
  SessionSimulation simulation(session, store);
  for (SpoolReader<ProductionEvent> events(session.events_path); events.get_value() != nullptr; events.advance_value())
    simulation.add_event(*events.get_value());
  return simulation.finish_simulation(std::max(end_time, session.last_event_time));
}

}  // namespace lomond
