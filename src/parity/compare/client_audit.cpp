#include "parity/compare/client_audit.h"

#include <set>

#include "adapters/checks/venue_audit.h"
#include "parity/compare/check_cause.h"
#include "parity/compare/divergence_context.h"
#include "parity/source/trading_reader.h"

namespace lomond {
namespace {

// A client may trade every symbol, but the audit needs only the books of those that it did.
SymbolSelection list_ordered_symbols(const SessionScan& session) {
  SymbolSelection selection;
  std::set<std::uint64_t> seen_symbols;
  TradingReader reader(session);
  while (const SessionEvent* event = reader.read_event()) {
    const OrderOutput* order = event->get_order();
    if (order == nullptr || order->message.action != OrderAction::kEnter) continue;
    if (seen_symbols.insert(order->message.symbol.get_bits()).second)
      selection.symbols.push_back(order->message.symbol);
    if (selection.symbols.size() == kNoInstrument) return {.is_all = true};
  }
  return selection;
}

void add_audit_result(const SessionScan& session, Comparison& comparison) {
  SessionConfig config = session.get_config();
  config.strategy.symbols = list_ordered_symbols(session);
  const CheckResult result =
      run_venue_audit({config}, *session.open_records(0), *session.run->open_slices(config.strategy.symbols, true));
  if (const std::optional<Finding> finding = explain_check({session, 0, comparison.labels}, session, result)) {
    comparison.explanation = finding->explanation;
    if (session.run->is_from_this_build()) {
      comparison.verdict = finding->verdict;
    } else {
      comparison.explanation += " Another build of lomond served some of the session, which can be the cause.";
    }
    comparison.divergence = finding->difference;
    comparison.agreed_event_count = finding->difference.event_index;
    comparison.book = read_book_at(*session.run, finding->difference);
  } else if (const auto* aborted = std::get_if<CheckAborted>(&result)) {
    comparison.explanation = fmt::format("The audit stopped: {}.", aborted->reason);
  } else if (std::holds_alternative<CheckPassed>(result)) {
    comparison.agreed_event_count = session.input_count;
    comparison.explanation =
        fmt::format("An audit of the venue on the client's orders reproduces all {} reports.", session.report_count);
    if (session.is_complete()) {
      comparison.verdict = Verdict::kIdentical;
    } else {
      comparison.explanation += " " + session.explain_incompleteness();
    }
  } else {
    comparison.explanation = "The audit has reports that the session lacks. " + session.explain_incompleteness();
  }
}

}  // namespace

Comparison audit_client(const SessionScan& session) {
  Comparison comparison{.explanation = session.explain_incompleteness(), .labels = {"live", "audit"}};
  comparison.has_read_error = !session.is_sealed;
  try {
    if (session.header) add_audit_result(session, comparison);
  } catch (const Error& error) {
    comparison.has_read_error = true;
    if (comparison.divergence) {
      comparison.context_error = error.what();
    } else {
      comparison.explanation = fmt::format("The audit failed: {}.", error.what());
    }
  }
  return comparison;
}

}  // namespace lomond
