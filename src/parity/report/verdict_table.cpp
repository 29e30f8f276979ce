#include "parity/report/verdict_table.h"

#include "base/text/units.h"
#include "parity/report/comparison_output.h"

namespace lomond {
namespace {

constexpr std::string_view kAuditScope =
    "Only the venue was checked: its reports must follow from the orders that it received. A client's code and market "
    "data are not recorded, so this is no parity verdict.";

// An audit that passes says nothing about the client, so `identical` would mislead.
std::string_view describe_verdict(const VerdictOutcome& verdict) {
  return verdict.key == kLiveVsAudit && verdict.verdict == Verdict::kIdentical ? "passed"
                                                                               : get_verdict_name(verdict.verdict);
}

std::string format_verdict_cells(const StrategyOutcome& strategy, bool is_heading) {
  std::string cells;
  for (const VerdictOutcome& verdict : strategy.verdicts) {
    const std::string_view heading = verdict.key == kLiveVsAudit ? "venue audit" : std::string_view(verdict.key);
    cells += fmt::format("{:{}}  ", is_heading ? heading : describe_verdict(verdict), heading.size());
  }
  std::ranges::replace(cells, '_', ' ');
  return cells;
}

std::string format_audit_counts(std::span<const Verdict> verdicts) {
  return fmt::format("{}\nVenue audit of {} {}: {} passed, {} failed, {} incomplete", kAuditScope, verdicts.size(),
                     verdicts.size() == 1 ? "client" : "clients", std::ranges::count(verdicts, Verdict::kIdentical),
                     std::ranges::count_if(verdicts, is_real_divergence),
                     std::ranges::count(verdicts, Verdict::kIncomplete));
}

}  // namespace

std::string format_verdict_table(const RunOutcome& outcome) {
  constexpr std::size_t kMaxRowCount = 20;
  const auto rows = std::span(outcome.strategies).first(std::min(outcome.strategies.size(), kMaxRowCount));
  std::size_t name_width = 8;
  for (const StrategyOutcome& row : rows) name_width = std::max(name_width, row.name.size());
  const bool has_differences = rows.front().verdicts.front().key == kSimVsLive;
  const bool is_served = rows.front().verdicts.front().key == kLiveVsAudit;
  std::string text;
  const auto append_row = [&](const auto& name, const std::string& verdicts, const auto&... differences) {
    text += fmt::format("{:{}}  {}{}\n", name, name_width, verdicts,
                        has_differences ? fmt::format("{:>14}  {:>24}{}", differences...) : "");
  };
  append_row(is_served ? "client" : "strategy", format_verdict_cells(rows.front(), true), "P&L difference",
             "peak position difference", "");
  for (const StrategyOutcome& row : rows) {
    std::string notes = row.has_failed_check() ? "  check failed" : "";
    if (row.is_limit_exceeded()) notes += "  limit exceeded";
    if (row.change) notes += fmt::format("  ({})", get_change_name(*row.change));
    append_row(row.name, format_verdict_cells(row, false), row.pnl_difference ? format_price(*row.pnl_difference) : "-",
               row.peak_position_difference ? std::to_string(*row.peak_position_difference) : "-", notes);
    for (const std::string& explanation : row.explanations)
      text += fmt::format("    {}\n", make_printable(explanation));
    for (const std::string& warning : row.warnings) text += fmt::format("    Warning: {}\n", make_printable(warning));
  }
  if (rows.size() < outcome.strategies.size())
    text += fmt::format("and {} more\n", outcome.strategies.size() - rows.size());
  if (outcome.previous != nullptr) {
    const auto count_changes = [&](Change change) {
      return std::ranges::count(outcome.strategies, std::optional(change), &StrategyOutcome::change);
    };
    text += fmt::format("Since {}: {} new, {} fixed, {} unchanged", outcome.previous->directory,
                        count_changes(Change::kNew), count_changes(Change::kFixed), count_changes(Change::kUnchanged));
    if (const auto count = count_changes(Change::kNotTriggered)) text += fmt::format(", {} not triggered", count);
    if (const auto count = count_changes(Change::kNotChecked)) text += fmt::format(", {} not checked", count);
    text += '\n';
  }
  if (!outcome.previous_error.empty())
    text += fmt::format("Warning: --previous was ignored: {}\n", make_printable(outcome.previous_error));
  for (const std::string& notice : outcome.firm.notices) text += make_printable(notice) + '\n';
  std::vector<Verdict> verdicts;
  std::ranges::transform(outcome.strategies, std::back_inserter(verdicts), &StrategyOutcome::get_severest_verdict);
  text += is_served ? format_audit_counts(verdicts) : format_verdict_counts(verdicts);
  if (const auto count = std::ranges::count_if(outcome.strategies, &StrategyOutcome::has_failed_check))
    text += fmt::format("; {} with a failed check", count);
  if (const auto count = std::ranges::count_if(outcome.strategies, &StrategyOutcome::is_limit_exceeded))
    text += fmt::format("; {} beyond a limit", count);
  if (outcome.firm.result == RunResult::kFailed) text += "; the firm is beyond a limit";
  if (const std::string warning = outcome.tape_end.format_warning(); !warning.empty()) text += ". Warning: " + warning;
  return text + '\n';
}

}  // namespace lomond
