#include "parity/compare/report_cause.h"

#include "base/text/units.h"
#include "parity/compare/changed_settings.h"
#include "parity/compare/halt_cause.h"
#include "parity/source/trading_reader.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// How far a repeated or reordered report is searched for, in each direction.
constexpr std::size_t kSearchDistance = ReportMismatch::kMaxReportCount;

// A session's reports around the first that can differ.
struct ReportExcerpt {
  std::vector<Report> delivered;
  std::vector<Report> upcoming;
  std::optional<SessionEvent> next_event;  // upcoming[0].
  bool is_altered_by_host = false;         // `upcoming` is not what the venue sent.

  bool has_upcoming(const Report& report) const { return std::ranges::count(upcoming, report) > 0; }
};

ReportExcerpt read_excerpt(const SessionScan& session, std::uint64_t report_count) {
  ReportExcerpt excerpt;
  if (const Halt* halt = session.get_halt()) {
    excerpt.is_altered_by_host = has_altered_reply(*halt) && halt->report_count <= report_count;
  }
  const auto source = session.open_records();
  SessionReader reader(*source);
  const std::uint64_t end_count = std::min(session.report_count, report_count + kSearchDistance);
  for (std::uint64_t count = 0; count < end_count;) {
    const SessionEntry* entry = reader.read_entry();
    if (entry == nullptr) throw Error("the journal of {} lost records while it was read", session.label);
    const auto* input = std::get_if<ReportInput>(entry);
    if (input == nullptr) continue;
    if (count++ < report_count) {
      if (report_count - count < kSearchDistance) excerpt.delivered.push_back(input->report);
      continue;
    }
    if (excerpt.upcoming.empty()) excerpt.next_event = {*input, input->get_delivery_time(), std::nullopt, count};
    excerpt.upcoming.push_back(input->report);
  }
  return excerpt;
}

// Returns whether `excerpt` is the other sequence with its next report left out, as far as that report's time.
bool lacks_next_report(const ReportExcerpt& excerpt, const ReportExcerpt& other) {
  return other.next_event && !excerpt.has_upcoming(other.upcoming[0]) &&
         std::ranges::all_of(excerpt.upcoming, [&](const Report& report) {
           return report.timestamp > other.upcoming[0].timestamp || other.has_upcoming(report);
         });
}

Finding explain_excerpts(const Sides<ReportExcerpt>& excerpts, const Sides<std::string>& labels) {
  const auto describe_next = [&](std::size_t side) {
    return fmt::format("The report \"{}\"", describe_event(*excerpts[side].next_event));
  };
  const auto& [left, right] = excerpts;
  if (left.next_event && right.next_event && left.upcoming[0] == right.upcoming[0]) {
    const Duration lateness = right.next_event->time - left.next_event->time;
    const std::size_t late = lateness > 0 ? 1 : 0;
    return {Verdict::kAdapter,
            fmt::format("{} was delivered {} later in {} than in {}, although the environment is the same.",
                        describe_next(0), format_duration(std::abs(lateness)), labels[late], labels[1 - late])};
  }
  // A session halts before delivery if the connection or its host changes a reply. Its other reports are the venue's.
  const Verdict cause = left.is_altered_by_host || right.is_altered_by_host ? Verdict::kAdapter : Verdict::kVenue;
  for (const std::size_t side : {0, 1}) {
    if (excerpts[side].next_event && std::ranges::count(excerpts[side].delivered, excerpts[side].upcoming[0]) > 0) {
      return {cause, fmt::format("{} was delivered twice in {}.", describe_next(side), labels[side])};
    }
  }
  if (left.next_event && right.next_event && left.has_upcoming(right.upcoming[0]) &&
      right.has_upcoming(left.upcoming[0])) {
    return {cause, "The same reports were delivered in different orders."};
  }
  for (const std::size_t side : {0, 1}) {
    if (lacks_next_report(excerpts[side], excerpts[1 - side])) {
      return {cause, fmt::format("{} is missing in {}, although equal orders arrived at equal times.",
                                 describe_next(1 - side), labels[side])};
    }
  }
  return {cause, "Equal orders at equal arrival times produced different reports."};
}

// `sessions` supplies the two venues' settings.
Finding explain_excerpts_and_limits(const Sides<ReportExcerpt>& excerpts, const Sides<std::string>& labels,
                                    const SessionPair& sessions) {
  Finding finding = explain_excerpts(excerpts, labels);
  const bool is_same_report =
      excerpts[0].next_event && excerpts[1].next_event && excerpts[0].upcoming[0] == excerpts[1].upcoming[0];
  finding.rules = {Rule::kDelay};
  if (is_same_report) return finding;
  finding.rules = {Rule::kMatching, Rule::kNormalization, Rule::kDelay};
  if (const std::string keys = list_venue_changes(sessions); !keys.empty()) {
    // An order that one venue rejects also lacks its later answers there.
    finding.verdict = Verdict::kVenue;
    finding.explanation += fmt::format(" The venue limits differ: {}.", keys);
  }
  return finding;
}

// An audit knows a report's token, but not the strategy's order.
ReportInput identify_audit_report(const SessionScan& session, ReportInput input) {
  if (input.report.type == ReportType::kSystem) return input;
  TradingReader reader(session);
  const SessionEvent* event = reader.find_event([&](const SessionEvent& candidate) {
    return candidate.get_order() != nullptr && candidate.get_order()->message.token == input.report.token;
  });
  if (event == nullptr) return input;
  input.client_order_id = event->get_order()->client_order_id;
  input.symbol = event->get_symbol();
  input.side = event->get_order_side();
  return input;
}

ReportExcerpt make_audit_excerpt(const SessionScan& session, const ReportMismatch& mismatch,
                                 const ReportExcerpt& saved) {
  ReportExcerpt excerpt{.delivered = saved.delivered};
  std::ranges::transform(mismatch.reports, std::back_inserter(excerpt.upcoming), &ReportInput::report);
  if (mismatch.reports.empty()) return excerpt;
  ReportInput next = identify_audit_report(session, mismatch.reports[0]);
  if (session.get_config().has_stamps() && saved.next_event)
    next.delay = std::max<Duration>(1, saved.next_event->time - next.report.timestamp);
  excerpt.next_event = {next, next.get_delivery_time(), std::nullopt, mismatch.report_count + 1};
  return excerpt;
}

}  // namespace

std::optional<Finding> explain_reports(const SessionPair& sessions, std::uint64_t report_count, bool is_report_due) {
  const Sides<ReportExcerpt> excerpts{read_excerpt(*sessions[0], report_count),
                                      read_excerpt(*sessions[1], report_count)};
  const auto& left = excerpts[0].next_event;
  const auto& right = excerpts[1].next_event;
  if (left == right || (!is_report_due && !(left && right))) return std::nullopt;
  const Sides<std::string> labels{sessions[0]->label, sessions[1]->label};
  Finding finding = explain_excerpts_and_limits(excerpts, labels, sessions);
  finding.difference = {.time = std::min(left ? left->time : kNever, right ? right->time : kNever),
                        .labels = labels,
                        .events = {left, right}};
  return finding;
}

std::optional<Finding> explain_audit(const ComparedSession& checked, const SessionScan& settings_owner,
                                     const ReportMismatch& mismatch) {
  const SessionScan& session = checked.session;
  const ReportExcerpt saved = read_excerpt(session, mismatch.report_count);
  const ReportExcerpt expected = make_audit_excerpt(session, mismatch, saved);
  const bool may_be_in_flight = !saved.next_event && !session.is_finished();
  // On the wall clock no delay is too long.
  if (may_be_in_flight && session.get_config().has_stamps()) return std::nullopt;

  const Mark start = find_mark_before(session, &QueuePosition::report_count, mismatch.report_count + 1);
  Difference difference = locate_event(checked, start, [&](const SessionEvent& event) {
    if (event.get_output() != nullptr) return false;
    return event.report_sequence > mismatch.report_count ||
           (expected.next_event && event.get_input_key() > expected.next_event->get_input_key());
  });
  if (!difference.events[checked.side]) {
    if (may_be_in_flight) return std::nullopt;
    // The report on which a session halts is saved, but it is not one of the delivered events.
    difference.events[checked.side] = saved.next_event;
    difference.time = saved.next_event ? saved.next_event->time : kNever;
  }
  if (expected.next_event) {
    difference.events[1 - checked.side].emplace(*expected.next_event).event_index = difference.event_index;
    difference.time = std::min(difference.time, expected.next_event->time);
  }
  const SessionPair settings{&session, &settings_owner};
  Finding finding = explain_excerpts_and_limits(arrange_sides(checked.side, saved, expected), checked.labels, settings);
  if (&settings_owner != &session && list_venue_changes(settings).empty())
    finding.explanation += have_same_program(settings) ? " The tapes differ." : " The builds of lomond differ.";
  finding.difference = std::move(difference);
  return finding;
}

}  // namespace lomond
