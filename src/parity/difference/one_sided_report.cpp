#include "parity/difference/one_sided_report.h"

#include <map>

#include "parity/difference/first_difference.h"
#include "parity/source/event_reader.h"

namespace lomond {
namespace {

// The greatest order delay plus the greatest report delay.
constexpr Duration kMaxAnswerDelay = 120 * kSecond;

// Once the orders differ, a token alone can name another order in each session. A fill's identity omits the token,
// because it can precede a replace in one session and follow it in the other.
using ReportIdentity = std::tuple<ClientOrderId, Token, std::uint64_t, Side, ReportType, Price, Quantity, char>;
using OneSidedReports = std::multimap<ReportIdentity, OneSidedReport>;

ReportIdentity get_report_identity(const SessionEvent& event) {
  const ReportInput& input = *event.get_report();
  const Report& report = input.report;
  const Token token = report.type == ReportType::kFilled ? 0 : report.token;
  const std::uint64_t symbol_bits = input.symbol.get_bits();
  return {input.client_order_id, token, symbol_bits, input.side, report.type, report.price, report.shares, report.code};
}

// Reports with one identity are all of one side, because each cancels the other side's oldest.
void add_received_report(OneSidedReports& reports, std::size_t side, const SessionEvent& event) {
  const ReportIdentity identity = get_report_identity(event);
  if (const auto [first, end] = reports.equal_range(identity); first != end && first->second.side != side) {
    reports.erase(first);
  } else {
    reports.emplace(identity, OneSidedReport{side, event});
  }
}

void add_later_report(OneSidedReports& reports, std::size_t side, const SessionEvent& event) {
  const auto [first, end] = reports.equal_range(get_report_identity(event));
  const auto entry = std::find_if(
      first, end, [&](const auto& other) { return other.second.side != side && !other.second.other_report; });
  if (entry != end) entry->second.other_report = event;
}

std::uint64_t count_reports_before(const SessionScan& session, const Output& output) {
  EventReader reader(session, find_mark_before(session, &QueuePosition::input_count, output.input_count));
  while (reader.get_input_count() < output.input_count && reader.read_event() != nullptr) {
  }
  return reader.get_report_count();
}

std::vector<OneSidedReport> list_one_sided_reports(const SessionPair& sessions, const UnequalPair& orders) {
  const Output& decision = *orders.get_earlier_event().get_output();
  const Timestamp time = decision.time;
  std::optional<std::uint64_t> received_count;
  const auto is_received = [&](std::size_t side, const SessionEvent& report) {
    if (side != orders.get_earlier_side() || report.time != time) return report.time <= time;
    // A report can follow the decision's input although it has the same time.
    if (!received_count) received_count = count_reports_before(*sessions[side], decision);
    return report.report_sequence <= *received_count;
  };
  const auto is_report = [](const SessionEvent& event) { return event.get_report() != nullptr; };
  Sides<DeliveredTradingReader> readers{DeliveredTradingReader(*sessions[0]), DeliveredTradingReader(*sessions[1])};
  Sides<const SessionEvent*> events{readers[0].find_event(is_report), readers[1].find_event(is_report)};
  const auto get_time = [&](std::size_t side) { return events[side] != nullptr ? events[side]->time : kNever; };
  OneSidedReports reports;
  for (;;) {
    const std::size_t side = get_time(1) < get_time(0) ? 1 : 0;
    if (get_time(side) > time + kMaxAnswerDelay) break;
    (is_received(side, *events[side]) ? add_received_report : add_later_report)(reports, side, *events[side]);
    events[side] = readers[side].find_event(is_report);
  }
  std::vector<OneSidedReport> result;
  for (const auto& [identity, report] : reports) result.push_back(report);
  return result;
}

}  // namespace

std::optional<OneSidedReport> find_one_sided_report(const SessionPair& sessions, const UnequalPair& orders) {
  const SessionEvent& decision = orders.get_earlier_event();
  std::vector<OneSidedReport> reports = list_one_sided_reports(sessions, orders);
  std::ranges::sort(reports, std::greater(), [&](const OneSidedReport& entry) {
    const SessionEvent& report = entry.report;
    return std::tuple(entry.other_report.has_value(), report.get_symbol() == decision.get_symbol(), report.time,
                      -static_cast<std::int64_t>(report.report_sequence), entry.side == orders.get_earlier_side());
  });
  return reports.empty() ? std::nullopt : std::optional(reports.front());
}

}  // namespace lomond
