#include "portfolio/portfolio_output.h"

#include "base/text/units.h"
#include "parity/report/comparison_output.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxJsonPairCount = 1'000;
constexpr std::size_t kMaxTextRowCount = 10;
constexpr std::string_view kEstimateLabel = "an estimate in which no strategy reacts";

// Both sort by descending importance, and do not depend on the order of the hash tables.
std::vector<const StrategyPairTotals*> sort_pairs(const FirmPortfolio& portfolio, std::size_t max_count) {
  std::vector<const StrategyPairTotals*> pairs;
  for (const auto& [indices, totals] : portfolio.pairs) pairs.push_back(&totals);
  std::ranges::sort(pairs, {}, [](const StrategyPairTotals* pair) {
    const FirmEvent& event = pair->first.incoming;
    return std::tuple(-pair->self_cross_count, event.time, event.strategy_index, event.report_sequence);
  });
  pairs.resize(std::min(pairs.size(), max_count));
  return pairs;
}

std::vector<std::pair<Symbol, FirmSymbolTotals>> sort_symbols(const FirmPortfolio& portfolio) {
  std::vector<std::pair<Symbol, FirmSymbolTotals>> symbols;
  for (const auto& [bits, totals] : portfolio.symbols) symbols.emplace_back(std::bit_cast<Symbol>(bits), totals);
  std::ranges::sort(symbols, {}, [](const auto& entry) {
    return std::pair(-entry.second.peak_position.value, entry.first.characters);
  });
  return symbols;
}

// Omits the strategies without a P&L.
std::optional<Money> sum_profits(const FirmPortfolio& portfolio, std::optional<Money> FirmStrategyTotals::* member) {
  std::optional<__int128_t> sum;
  for (const FirmStrategyTotals& strategy : portfolio.strategies) {
    if (strategy.*member) sum = sum.value_or(0) + *(strategy.*member);
  }
  if (!sum) return std::nullopt;
  return static_cast<Money>(std::clamp<__int128_t>(*sum, -INT64_MAX, INT64_MAX));
}

std::string describe_firm_event(const FirmPortfolio& portfolio, const FirmEvent& event) {
  const bool is_fill = event.kind == FirmEvent::Kind::kFill;
  return fmt::format("{}'s {}order {}: {} {} {} at {}", portfolio.strategies[event.strategy_index].name,
                     is_fill ? "fill of " : "", event.client_order_id, event.side == Side::kBuy ? "buy" : "sell",
                     event.shares, event.symbol.get_text(), format_price(is_fill ? event.price : event.limit_price));
}

std::int64_t get_final_value(const FirmPortfolio& portfolio, const FirmBreach& breach) {
  if (breach.key == "max_self_crosses") return portfolio.self_cross_count;
  return (breach.key == "max_peak_position" ? portfolio.peak_position : portfolio.peak_notional).value;
}

bool is_in_dollars(const FirmBreach& breach) { return breach.key == "max_peak_notional"; }

std::string describe_firm_breach(const FirmPortfolio& portfolio, const FirmBreach& breach) {
  const auto format_amount = [&](std::int64_t amount) {
    return is_in_dollars(breach) ? format_price(amount) : std::to_string(amount);
  };
  const std::string event_description =
      breach.event
          ? fmt::format("at {}, with {} (report {} of {})", format_time_of_day(breach.event->time),
                        describe_firm_event(portfolio, *breach.event), breach.event->report_sequence, portfolio.path)
          : fmt::format("at the start, with the positions in {}", breach.symbol.get_text());
  return fmt::format("The firm exceeded {} = {} {}. The value was then {}, and reached {}.", breach.key,
                     format_amount(breach.limit), event_description, format_amount(breach.first_value),
                     format_amount(get_final_value(portfolio, breach)));
}

void write_firm_event(JsonWriter& json, std::string_view key, const FirmPortfolio& portfolio, const FirmEvent& event) {
  json.write_object(key, [&] {
    json.write_value("strategy", portfolio.strategies[event.strategy_index].name);
    json.write_value("sequence", event.report_sequence);
    json.write_value("exchange_timestamp", event.time);
    json.write_value("client_order_id", event.client_order_id);
    json.write_value("symbol", event.symbol.get_text());
    json.write_value("description", describe_firm_event(portfolio, event));
  });
}

void write_firm_shares(JsonWriter& json, const FirmShares& shares, std::int64_t self_cross_count) {
  json.write_value("filled_shares", shares.filled);
  json.write_value("overallocated_shares", shares.overallocated);
  json.write_value("self_cross_count", self_cross_count);
}

void write_firm_totals(JsonWriter& json, const FirmPortfolio& portfolio) {
  json.write_value("path", portfolio.path);
  write_firm_shares(json, portfolio.shares, portfolio.self_cross_count);
  json.write_value("self_cross_pair_count", portfolio.pairs.size());
  json.write_value("peak_position", portfolio.peak_position.value);
  json.write_value("peak_position_symbol", portfolio.peak_position.symbol.get_text());
  json.write_value("peak_position_timestamp", portfolio.peak_position.time);
  json.write_dollars("peak_notional", portfolio.peak_notional.value);
  json.write_value("peak_notional_timestamp", portfolio.peak_notional.time);
  json.write_dollars("pnl", sum_profits(portfolio, &FirmStrategyTotals::profit));
  json.write_dollars("estimated_shared_pnl", sum_profits(portfolio, &FirmStrategyTotals::shared_profit));
  json.write_object("limits", [&] {
    json.write_count("max_peak_position", portfolio.limits.max_peak_position);
    json.write_dollars("max_peak_notional", portfolio.limits.max_peak_notional);
    json.write_count("max_self_crosses", portfolio.limits.max_self_crosses);
  });
  json.write_objects("limit_breaches", portfolio.breaches, [&](const FirmBreach& breach) {
    const auto make_cell = [&](std::int64_t amount) {
      return is_in_dollars(breach) ? Cell(Dollars{amount}) : Cell(amount);
    };
    json.write_value("key", breach.key);
    json.write_value("limit", make_cell(breach.limit));
    json.write_value("value", make_cell(get_final_value(portfolio, breach)));
    json.write_value("description", describe_firm_breach(portfolio, breach));
    if (breach.event) write_firm_event(json, "event", portfolio, *breach.event);
  });
}

void write_firm_details(JsonWriter& json, const FirmPortfolio& portfolio) {
  json.write_objects("strategies", portfolio.strategies, [&](const FirmStrategyTotals& strategy) {
    json.write_value("name", strategy.name);
    write_firm_shares(json, strategy.shares, strategy.self_cross_count);
    json.write_dollars("pnl", strategy.profit);
    json.write_dollars("estimated_shared_pnl", strategy.shared_profit);
  });
  json.write_objects("symbols", sort_symbols(portfolio), [&](const auto& entry) {
    const auto& [symbol, totals] = entry;
    json.write_value("symbol", symbol.get_text());
    write_firm_shares(json, totals.shares, totals.self_cross_count);
    json.write_value("peak_position", totals.peak_position.value);
    json.write_value("peak_position_timestamp", totals.peak_position.time);
    json.write_value("final_position", totals.position);
  });
  json.write_objects("self_crosses", sort_pairs(portfolio, kMaxJsonPairCount), [&](const StrategyPairTotals* pair) {
    json.write_value("count", pair->self_cross_count);
    write_firm_event(json, "incoming", portfolio, pair->first.incoming);
    write_firm_event(json, "resting", portfolio, pair->first.resting);
  });
  json.write_objects("series", portfolio.samples, [&](const FirmSample& sample) {
    json.write_value("timestamp", sample.time);
    json.write_dollars("max_notional", sample.max_notional);
    json.write_dollars("net_notional", sample.net_notional);
    json.write_value("lowest_position", sample.lowest_position);
    json.write_value("highest_position", sample.highest_position);
    json.write_value("filled_shares", sample.shares.filled);
    json.write_value("overallocated_shares", sample.shares.overallocated);
  });
}

std::string format_optional_money(std::optional<Money> amount) { return amount ? format_price(*amount) : "-"; }

std::string describe_peak_position(const FirmPeak& peak) {
  if (peak.value == 0) return "0";
  return fmt::format("{} shares of {} at {}", peak.value, peak.symbol.get_text(), format_time_of_day(peak.time));
}

std::string format_strategy_rows(const FirmPortfolio& portfolio) {
  std::vector<FirmStrategyTotals> strategies = portfolio.strategies;
  std::ranges::stable_sort(strategies, std::greater(), [](const FirmStrategyTotals& strategy) {
    return std::pair(strategy.shares.overallocated, strategy.self_cross_count);
  });
  strategies.resize(std::min(strategies.size(), kMaxTextRowCount));
  std::size_t name_width = 8;
  for (const FirmStrategyTotals& strategy : strategies) name_width = std::max(name_width, strategy.name.size());
  std::string text;
  const auto append_row = [&](std::string_view name, const auto&... cells) {
    text += fmt::format("{:{}}", name, name_width) + fmt::format("{:>15}{:>15}{:>14}{:>15}{:>15}\n", cells...);
  };
  append_row("strategy", "filled shares", "overallocated", "self-crosses", "P&L", "shared P&L");
  for (const FirmStrategyTotals& strategy : strategies) {
    append_row(strategy.name, strategy.shares.filled, strategy.shares.overallocated, strategy.self_cross_count,
               format_optional_money(strategy.profit), format_optional_money(strategy.shared_profit));
  }
  return text;
}

}  // namespace

std::string format_portfolio_json(const FirmPortfolio& portfolio, bool has_details) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    write_firm_totals(json, portfolio);
    if (has_details) write_firm_details(json, portfolio);
  });
  return text;
}

std::string format_portfolio_text(const FirmPortfolio& portfolio) {
  std::string text = fmt::format(
      "Filled shares    {}, of which {} are beyond what the tape offered\n"
      "Self-crosses     {}\n"
      "Peak position    {}\n"
      "Peak notional    {}\n"
      "P&L              {}; with shared liquidity {}, {}\n\n",
      portfolio.shares.filled, portfolio.shares.overallocated, portfolio.self_cross_count,
      describe_peak_position(portfolio.peak_position), format_price(portfolio.peak_notional.value),
      format_optional_money(sum_profits(portfolio, &FirmStrategyTotals::profit)),
      format_optional_money(sum_profits(portfolio, &FirmStrategyTotals::shared_profit)), kEstimateLabel);
  text += format_strategy_rows(portfolio);
  if (!portfolio.pairs.empty()) text += "\nself-crosses  the first of this pair of strategies\n";
  for (const StrategyPairTotals* pair : sort_pairs(portfolio, kMaxTextRowCount)) {
    text += fmt::format(
        "{:>12}  {} {} meets {}\n", pair->self_cross_count, format_time_of_day(pair->first.incoming.time),
        describe_firm_event(portfolio, pair->first.incoming), describe_firm_event(portfolio, pair->first.resting));
  }
  if (std::max(portfolio.strategies.size(), portfolio.pairs.size()) > kMaxTextRowCount) text += "(--json lists more)\n";
  for (const FirmBreach& breach : portfolio.breaches) text += describe_firm_breach(portfolio, breach) + '\n';
  return make_printable(text);
}

std::vector<std::string> describe_firm_breaches(const FirmPortfolio& portfolio) {
  std::vector<std::string> sentences;
  for (const FirmBreach& breach : portfolio.breaches) sentences.push_back(describe_firm_breach(portfolio, breach));
  return sentences;
}

}  // namespace lomond
