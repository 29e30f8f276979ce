#include "parity/report/limit_breach.h"

#include "base/units.h"
#include "parity/report/comparison_output.h"

namespace lomond {
namespace {

void add_peak_breach(std::string_view key, const std::string& subject, const Peak& peak, const SessionScan& session,
                     std::vector<LimitBreach>& breaches) {
  Peak::Breach first = *peak.first_breach;
  std::string occasion = "at the start";
  if (auto& event = first.event) {
    if (!event->event_index) event->event_index = find_report_event_index(session, event->report_sequence);
    occasion = fmt::format("at {} with \"{}\"", format_time_of_day(event->time), describe_event(*event));
    if (event->event_index) occasion += fmt::format(" (event {} of {})", *event->event_index, first.path);
  }
  std::string description =
      fmt::format("{} exceeded {} = {} {}, and peaked at {}.", subject, key, *peak.limit, occasion, peak.magnitude);
  breaches.push_back({key, *peak.limit, peak.magnitude, std::move(first), std::move(description)});
}

}  // namespace

void find_session_breaches(const SessionScan& session, std::vector<LimitBreach>& breaches) {
  if (const auto& first = session.peak_position.first_breach) {
    add_peak_breach("max_peak_position",
                    fmt::format("The position of {} in {}", session.path, first->symbol.get_text()),
                    session.peak_position, session, breaches);
  }
  if (session.peak_open_orders.first_breach) {
    add_peak_breach("max_peak_open_orders", "The open orders of " + session.path, session.peak_open_orders, session,
                    breaches);
  }
}

void find_peak_difference_breach(const PairScan& scans, std::vector<LimitBreach>& breaches) {
  const auto& first = scans.peak_position_difference.first_breach;
  if (!first) return;
  add_peak_breach("max_peak_position_difference",
                  fmt::format("The difference between the positions of live and sim in {}", first->symbol.get_text()),
                  scans.peak_position_difference, *std::ranges::find(scans.sessions, first->path, &SessionScan::path),
                  breaches);
}

void find_result_breaches(const Comparison& sim_vs_live, const DivergenceLimits& limits,
                          std::vector<LimitBreach>& breaches) {
  if (sim_vs_live.verdict != Verdict::kEnvironment) return;
  const auto& [symbol, quantity] = *sim_vs_live.trading.position;
  if (const auto limit = limits.max_position_difference; limit && std::abs(quantity) > *limit) {
    breaches.push_back(
        {"max_position_difference", *limit, std::abs(quantity), std::nullopt,
         fmt::format("The final positions in {} differ by {}, which exceeds max_position_difference = {}.",
                     symbol.get_text(), std::abs(quantity), *limit)});
  }
  const Money profit = std::abs(*sim_vs_live.trading.profit);
  if (const auto limit = limits.max_pnl_difference; limit && profit > *limit) {
    breaches.push_back({"max_pnl_difference", Dollars{*limit}, Dollars{profit}, std::nullopt,
                        fmt::format("The P&L differs by {}, which exceeds max_pnl_difference = {}.",
                                    format_price(profit), format_price(*limit))});
  }
}

BreachOutcome make_breach_outcome(std::string_view key, const std::string& path) {
  return {std::string(key), key.ends_with("_difference") ? "" : path};
}

std::vector<BreachOutcome> list_breach_outcomes(std::span<const LimitBreach> breaches) {
  std::vector<BreachOutcome> outcomes;
  for (const LimitBreach& breach : breaches)
    outcomes.push_back(make_breach_outcome(breach.key, breach.first_breach ? breach.first_breach->path : ""));
  return outcomes;
}

void write_breach_members(JsonWriter& json, std::span<const LimitBreach> breaches, const StrategyOutcome& strategy) {
  if (strategy.change) {
    json.write_objects("fixed_limit_breaches", strategy.fixed_breaches, [&](const BreachOutcome& breach) {
      if (!breach.key.empty()) json.write_value("key", breach.key);
      if (!breach.path.empty()) json.write_value("path", breach.path);
      json.write_value("change", get_change_name(*breach.change));
    });
  }
  auto outcome = strategy.breaches.begin();
  json.write_value("is_limit_exceeded", !breaches.empty());
  json.write_objects("limit_breaches", breaches, [&](const LimitBreach& breach) {
    json.write_value("key", breach.key);
    if (const auto change = outcome++->change) json.write_value("change", get_change_name(*change));
    json.write_value("limit", breach.limit);
    json.write_value("value", breach.value);
    json.write_value("description", breach.description);
    if (!breach.first_breach) return;
    json.write_value("path", breach.first_breach->path);
    if (const auto& event = breach.first_breach->event)
      json.write_object("first_event", [&] { write_event_members(json, *event); });
  });
}

}  // namespace lomond
