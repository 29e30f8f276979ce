#include "parity/report/limit_breach.h"

#include "base/text/units.h"
#include "parity/report/comparison_output.h"
#include "parity/source/trading_reader.h"

namespace lomond {
namespace {

// Locating a breach's event reads the feed, and a strategy can exceed one limit in thousands of symbols.
constexpr std::size_t kMaxListedSymbolCount = 5;
constexpr std::size_t kMaxContextCount = 4;

Cell make_amount_cell(const LimitId& id, std::int64_t amount) {
  return id.is_in_dollars() ? Cell(Dollars{amount}) : Cell(amount);
}

std::string format_amount(const LimitId& id, std::int64_t amount) {
  return id.is_in_dollars() ? format_price(amount) : std::to_string(amount);
}

// An outside client's send times are unknown, and its stream gives an order the time of the preceding report.
// Returns nullopt if damage hides the stamp, which the session's verdict reports.
std::optional<Timestamp> find_arrival_time(const SessionScan& session, const SessionEvent& order) {
  try {
    TradingReader reader(session);
    const SessionEvent* event = reader.find_event([&](const SessionEvent& other) { return other == order; });
    return event != nullptr ? event->arrival_time : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Also completes the event's index and time.
std::string describe_event_time(Peak::Breach& breach, std::span<const SessionScan> sessions) {
  auto& event = breach.event;
  if (!event) return "at the start";
  const SessionScan& session = *std::ranges::find(sessions, breach.path, &SessionScan::path);
  if (!event->event_index) event->event_index = find_report_event_index(session, event->report_sequence);
  const bool is_client_order = event->get_order() != nullptr && !session.coverage.is_replayable;
  const std::optional<Timestamp> time = is_client_order ? find_arrival_time(session, *event) : event->time;
  event->time = time.value_or(event->time);
  std::string text =
      fmt::format("{} {} with \"{}\"", time ? "at" : "after", format_time_of_day(event->time), describe_event(*event));
  if (event->event_index) text += fmt::format(" (event {} of {})", *event->event_index, breach.path);
  return text;
}

// Applies limits to one session, or to the differences between two.
class LimitChecker {
 public:
  LimitChecker(std::span<const SessionScan> sessions, LimitResults& results)
      : sessions_(sessions), path_(sessions.size() == 1 ? sessions[0].path : ""), results_(results) {}

  void check_peak(const char* key, const std::string& subject, const Peak& peak) {
    if (add_measurement({key, path_}, peak.limit, peak.magnitude)) add_peak_breach({key, path_}, subject, peak);
  }

  // Lists the symbol that exceeded its limit first, and those that exceeded theirs by the most.
  void check_symbol_peaks(const char* key, const std::string& subject, const SymbolPeaks& symbols,
                          std::optional<Quantity> common_limit, std::span<const SymbolLimit> symbol_limits = {}) {
    // A symbol without a fill has no peak.
    add_measurement({key, path_}, common_limit, 0);
    for (const auto& [symbol, limit] : symbol_limits) add_measurement(make_id(key, symbol), limit, 0);
    std::vector<std::pair<LimitId, const Peak*>> breached;
    for (const auto& [bits, peak] : symbols.peaks) {
      const LimitId id = make_id(key, std::bit_cast<Symbol>(bits));
      if (add_measurement(id, peak.limit, peak.magnitude)) breached.emplace_back(id, &peak);
    }
    if (breached.empty()) return;
    std::ranges::sort(breached, {}, [](const auto& entry) {
      const auto& event = entry.second->first_breach->event;
      return std::tuple(event ? event->time : -1, event ? event->report_sequence : 0, entry.first.symbol);
    });
    std::ranges::stable_sort(std::span(breached).subspan(1), {},
                             [](const auto& entry) { return *entry.second->limit - entry.second->magnitude; });
    for (const auto& [id, peak] : std::span(breached).first(std::min(breached.size(), kMaxListedSymbolCount)))
      add_peak_breach(id, fmt::format("{} in {}", subject, id.symbol), *peak);
    if (breached.size() <= kMaxListedSymbolCount) return;
    LimitBreach& last = results_.breaches.back();
    last.description += fmt::format(" In all, {} symbols exceeded this limit.", breached.size());
    for (const auto& [id, peak] : std::span(breached).subspan(kMaxListedSymbolCount))
      last.outcome.unlisted_symbols->push_back(id.symbol);
  }

  // `value` is absent if it is unknown or has no meaning. `statement` precedes it in the description.
  void check_total(const char* key, const std::string& statement, std::optional<std::int64_t> limit,
                   std::optional<std::int64_t> value) {
    const LimitId id{key, path_};
    if (!add_measurement(id, limit, value)) return;
    results_.breaches.push_back(
        {{id, *limit, *value},
         std::nullopt,
         fmt::format("{} {}, which {} {} = {}.", statement, format_amount(id, *value),
                     *value < *limit ? "is below" : "exceeds", key, format_amount(id, *limit))});
  }

  void add_strategy_checks() {
    const SessionScan& session = sessions_[0];
    const CheckTotals totals = session.end ? session.end->checks : CheckTotals();
    const std::int64_t failure_count = session.count_failed_checks();
    for (const auto& [key, call_count] : {std::pair(kPositionCheckKey, totals.position_checks),
                                          std::pair(kInvariantCheckKey, totals.invariant_checks)}) {
      if (call_count == 0 && session.is_finished()) continue;
      add_measurement({std::string(key), path_}, 0, failure_count);
      results_.measurements.back().check_subjects = totals.subjects;
    }
    if (!session.first_failed_check) return;
    const SessionEvent& event = *session.first_failed_check;
    const FailedCheck& check = *event.get_failed_check();
    const std::string key(check.is_position_check() ? kPositionCheckKey : kInvariantCheckKey);
    const std::string finding =
        check.is_position_check()
            ? fmt::format("the strategy believed its position in {} was {}, but its fills gave {}",
                          check.symbol.get_text(), check.believed_position, check.actual_position)
            : fmt::format("\"{}\" did not hold", check.name);
    const auto end_of_checks = std::ranges::find_if(
        results_.breaches, [](const LimitBreach& breach) { return !breach.outcome.id.is_check(); });
    results_.breaches.insert(end_of_checks,
                             {{{key, path_, std::string(check.symbol.get_text()), check.name}, 0, failure_count},
                              Peak::Breach{check.symbol, event, path_},
                              fmt::format("{} failed at {} (event {} of {}): {}.", key, format_time_of_day(event.time),
                                          *event.event_index, path_, finding)});
  }

 private:
  LimitId make_id(const char* key, Symbol symbol) const { return {key, path_, std::string(symbol.get_text())}; }

  // Returns whether `value` breaches `limit`.
  bool add_measurement(const LimitId& id, std::optional<std::int64_t> limit, std::optional<std::int64_t> value) {
    if (!limit) return false;
    const bool is_breached = value && id.is_breached(*limit, *value);
    // A session that stopped early might have breached the limit later.
    const bool has_held = !is_breached && std::ranges::all_of(sessions_, &SessionScan::is_finished);
    results_.measurements.push_back({id, has_held ? value : std::nullopt});
    return is_breached;
  }

  void add_peak_breach(const LimitId& id, const std::string& subject, const Peak& peak) {
    LimitBreach breach{{id, *peak.limit, peak.magnitude}, peak.first_breach};
    breach.description =
        fmt::format("{} exceeded {} = {} {}, and peaked at {}{}.", subject, id.key, format_amount(id, *peak.limit),
                    describe_event_time(*breach.first_breach, sessions_), format_amount(id, peak.magnitude),
                    peak.magnitude == FillSeries::kMaxNotional ? " or more" : "");
    results_.breaches.push_back(std::move(breach));
  }

  std::span<const SessionScan> sessions_;
  std::string path_;
  LimitResults& results_;
};

void add_session_warnings(const SessionScan& session, const DivergenceLimits& limits,
                          std::vector<std::string>& warnings) {
  if (session.first_reject && session.accepted_order_count == 0) {
    warnings.push_back(fmt::format("Every order of {} was rejected, {} in all. The first was \"{}\".", session.path,
                                   session.rejects.magnitude, describe_event(*session.first_reject)));
  }
  if (!session.is_sealed || !session.get_config().strategy.symbols.is_all) return;
  for (const auto& [symbol, limit] : limits.max_peak_positions) {
    if (std::ranges::count(session.run->get_catalog().get_listings(), symbol, &Listing::symbol) > 0) continue;
    const std::string warning =
        fmt::format("max_peak_position has {}, which the tape does not list.", symbol.get_text());
    if (std::ranges::count(warnings, warning) == 0) warnings.push_back(warning);
  }
}

void write_limit_members(JsonWriter& json, const BreachOutcome& breach, const std::string& path) {
  if (!breach.id.key.empty()) json.write_value("key", breach.id.key);
  if (!path.empty()) json.write_value("path", path);
  if (!breach.id.symbol.empty()) json.write_value("symbol", breach.id.symbol);
  if (breach.id.key == kInvariantCheckKey) json.write_value("name", breach.id.name);
  if (breach.change) json.write_value("change", get_change_name(*breach.change));
}

void write_check_members(JsonWriter& json, const FailedCheck& check) {
  if (!check.is_position_check()) return;
  json.write_value("believed_position", check.believed_position);
  json.write_value("actual_position", check.actual_position);
}

void write_breach(JsonWriter& json, const LimitBreach& breach, const BreachOutcome& outcome) {
  write_limit_members(json, outcome, breach.first_breach ? breach.first_breach->path : outcome.id.path);
  json.write_value("limit", make_amount_cell(outcome.id, outcome.limit));
  json.write_value("value", make_amount_cell(outcome.id, outcome.value));
  if (outcome.previous_value) json.write_value("previous_value", make_amount_cell(outcome.id, *outcome.previous_value));
  json.write_value("description", breach.description);
  if (const auto& symbols = *outcome.unlisted_symbols; !symbols.empty())
    json.write_array("unlisted_symbols", symbols, [&](const std::string& symbol) { json.write_value({}, symbol); });
  if (!breach.first_breach || !breach.first_breach->event) return;
  const SessionEvent& event = *breach.first_breach->event;
  if (const FailedCheck* check = event.get_failed_check()) write_check_members(json, *check);
  if (breach.context.race) json.write_value("race", breach.context.race->description);
  json.write_object("first_event", [&] { write_event_members(json, event); });
}

}  // namespace

void LimitResults::add_session(const SessionScan& session, const DivergenceLimits& limits) {
  const std::string& path = session.path;
  LimitChecker checker({&session, 1}, *this);
  checker.add_strategy_checks();
  checker.check_symbol_peaks("max_peak_position", "The position of " + path, session.exposure.position,
                             limits.max_peak_position, limits.max_peak_positions);
  checker.check_peak("max_peak_notional", "The notional value of " + path, session.exposure.notional);
  checker.check_peak("max_peak_open_orders", "The open orders of " + path, session.exposure.open_orders);
  checker.check_peak("max_rejects", "The rejected orders of " + path, session.rejects);
  checker.check_total(
      "min_order_messages", fmt::format("The order messages of {} total", path), limits.min_order_messages,
      session.is_finished() ? std::optional<std::int64_t>(session.end->totals.order_messages) : std::nullopt);
  add_session_warnings(session, limits, warnings);
}

void LimitResults::add_differences(const PairScan& scans, const Comparison& sim_vs_live,
                                   const DivergenceLimits& limits) {
  LimitChecker checker(scans.sessions, *this);
  checker.check_symbol_peaks("max_peak_position_difference", "The difference between the positions of live and sim",
                             scans.peak_position_difference, limits.max_peak_position_difference);
  // The limits on the end of the day bound the effect of the environment, so no more severe verdict measures them.
  Symbol symbol;
  std::optional<Quantity> position;
  std::optional<Money> profit;
  if (sim_vs_live.verdict == Verdict::kIdentical) position = profit = 0;
  if (sim_vs_live.verdict == Verdict::kEnvironment) {
    const auto& [position_symbol, quantity] = *sim_vs_live.trading.position;
    symbol = position_symbol;
    position = std::abs(quantity);
    profit = std::abs(*sim_vs_live.trading.profit);
  }
  checker.check_total("max_position_difference", fmt::format("The final positions in {} differ by", symbol.get_text()),
                      limits.max_position_difference, position);
  checker.check_total("max_pnl_difference", "The P&L differs by", limits.max_pnl_difference, profit);
}

void LimitResults::add_contexts(std::span<const SessionScan> sessions) {
  for (LimitBreach& breach : std::span(breaches).first(std::min(breaches.size(), kMaxContextCount))) {
    if (!breach.first_breach || !breach.first_breach->event) continue;
    const auto& [symbol, event, path] = *breach.first_breach;
    breach.context = read_event_context(*std::ranges::find(sessions, path, &SessionScan::path), *event, symbol);
  }
}

std::vector<BreachOutcome> LimitResults::list_outcomes() const {
  std::vector<BreachOutcome> outcomes;
  std::ranges::transform(breaches, std::back_inserter(outcomes), &LimitBreach::outcome);
  return outcomes;
}

void write_breach_members(JsonWriter& json, std::span<const LimitBreach> breaches, const StrategyOutcome& strategy) {
  if (strategy.change) {
    std::array<std::vector<BreachOutcome>, 2> former_breaches;
    for (const BreachOutcome& breach : strategy.former_breaches)
      former_breaches[breach.change != Change::kFixed].push_back(breach);
    const auto write_former = [&](const BreachOutcome& breach) { write_limit_members(json, breach, breach.id.path); };
    json.write_objects("fixed_limit_breaches", former_breaches[0], write_former);
    json.write_objects("absent_limit_breaches", former_breaches[1], write_former);
  }
  json.write_value("is_limit_exceeded", strategy.is_limit_exceeded());
  json.write_value("has_failed_check", strategy.has_failed_check());
  auto outcome = strategy.breaches.begin();
  json.write_objects("limit_breaches", breaches,
                     [&](const LimitBreach& breach) { write_breach(json, breach, *outcome++); });
  json.write_array("warnings", strategy.warnings, [&](const std::string& text) { json.write_value({}, text); });
}

}  // namespace lomond
