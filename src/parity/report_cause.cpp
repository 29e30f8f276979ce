#include "parity/report_cause.h"

#include "base/units.h"
#include "runtime/session_reader.h"
#include "venue/report_codes.h"

namespace lomond {
namespace {

// How far a repeated or reordered report is searched for, in each direction.
constexpr std::size_t kSearchDistance = 1024;

// A session's reports around the first that can differ.
struct ReportWindow {
  std::vector<Report> delivered;
  std::vector<Report> upcoming;
  std::optional<SessionEvent> next_event;  // upcoming[0].

  bool has_upcoming(const Report& report) const { return std::ranges::count(upcoming, report) > 0; }
};

ReportWindow read_window(const SessionScan& session, std::uint64_t report_count) {
  ReportWindow window;
  const auto source = session.open_records();
  SessionReader reader(*source);
  const std::uint64_t end_count = std::min(session.report_count, report_count + kSearchDistance);
  for (std::uint64_t count = 0; count < end_count;) {
    const SessionEntry* entry = reader.read_entry();
    if (entry == nullptr) throw Error("the journal of {} lost records while it was read", session.label);
    const auto* input = std::get_if<ReportInput>(entry);
    if (input == nullptr) continue;
    if (count++ < report_count) {
      if (report_count - count < kSearchDistance) window.delivered.push_back(input->report);
      continue;
    }
    if (window.upcoming.empty()) window.next_event = {*input, input->get_delivery_time(), std::nullopt, count};
    window.upcoming.push_back(input->report);
  }
  return window;
}

// Returns the cause of a missing or repeated report. The protocol fixes the number of answers to an order, whereas
// the number of fills and expiries is the venue's decision. A report that a connection loses or repeats never reaches
// the journal, because the host checks each exchange against the gateway's digest and halts.
Verdict attribute_miscount(const Report& report) {
  const bool is_answer = report.type <= ReportType::kReplaced ||
                         (report.type == ReportType::kCanceled && report.code == cancel_reason::kUserRequest);
  return is_answer ? Verdict::kAdapter : Verdict::kVenue;
}

// Returns whether `window` is the other sequence with its next report left out, as far as that report's time.
bool lacks_next_report(const ReportWindow& window, const ReportWindow& other) {
  return other.next_event && !window.has_upcoming(other.upcoming[0]) &&
         std::ranges::all_of(window.upcoming, [&](const Report& report) {
           return report.timestamp > other.upcoming[0].timestamp || other.has_upcoming(report);
         });
}

Finding explain_windows(const Sides<ReportWindow>& windows, const Sides<std::string>& labels) {
  const auto describe_next = [&](std::size_t side) {
    return fmt::format("The report \"{}\"", describe_event(*windows[side].next_event));
  };
  const auto& [left, right] = windows;
  if (left.next_event && right.next_event && left.upcoming[0] == right.upcoming[0]) {
    const Duration lateness = right.next_event->time - left.next_event->time;
    const std::size_t late = lateness > 0 ? 1 : 0;
    return {Verdict::kAdapter,
            fmt::format("{} was delivered {} later in {} than in {}, although the environment is the same.",
                        describe_next(0), format_duration(std::abs(lateness)), labels[late], labels[1 - late])};
  }
  for (const std::size_t side : {0, 1}) {
    if (windows[side].next_event && std::ranges::count(windows[side].delivered, windows[side].upcoming[0]) > 0) {
      return {attribute_miscount(windows[side].upcoming[0]),
              fmt::format("{} was delivered twice in {}.", describe_next(side), labels[side])};
    }
  }
  if (left.next_event && right.next_event && left.has_upcoming(right.upcoming[0]) &&
      right.has_upcoming(left.upcoming[0])) {
    return {Verdict::kAdapter, "The same reports were delivered in different orders."};
  }
  for (const std::size_t side : {0, 1}) {
    if (lacks_next_report(windows[side], windows[1 - side])) {
      return {attribute_miscount(windows[1 - side].upcoming[0]),
              fmt::format("{} is missing in {}, although equal orders arrived at equal times.", describe_next(1 - side),
                          labels[side])};
    }
  }
  return {Verdict::kVenue, "Equal orders at equal arrival times produced different reports."};
}

}  // namespace

std::optional<Finding> explain_reports(const SessionPair& sessions, std::uint64_t report_count, bool is_report_due) {
  const Sides<ReportWindow> windows{read_window(*sessions[0], report_count), read_window(*sessions[1], report_count)};
  const auto& left = windows[0].next_event;
  const auto& right = windows[1].next_event;
  if (left == right || (!is_report_due && !(left && right))) return std::nullopt;
  const Sides<std::string> labels{sessions[0]->label, sessions[1]->label};
  Finding finding = explain_windows(windows, labels);
  if (sessions[0]->get_config().limits != sessions[1]->get_config().limits)
    finding.explanation += " The venue limits differ.";
  finding.difference = {.time = std::min(left ? left->time : kNever, right ? right->time : kNever),
                        .labels = labels,
                        .events = {left, right}};
  return finding;
}

}  // namespace lomond
