#include "production/import_outcome.h"

#include "base/embedded_file.h"
#include "base/text/units.h"
#include "parity/report/comparison_output.h"
#include "parity/report/run_outcome.h"
#include "parity/report/template.h"

namespace lomond {

LOMOND_EMBED_FILE(kImportPage, "src/production/page/import.html");
LOMOND_EMBED_FILE(kImportScript, "src/production/page/import.js");

namespace {

constexpr std::array<std::string_view, 2> kImportedPaths{"production", "sim"};
constexpr std::size_t kMaxSeriesSize = 200;

std::string_view trim_token(const ouch::WireToken& token) { return wire::trim_padding({token.data(), token.size()}); }

void write_totals(JsonWriter& json, const FillTotals& totals) {
  json.write_value("order_count", totals.order_count);
  json.write_value("excluded_order_count", totals.excluded_count);
  json.write_value("unfilled_order_count", totals.unfilled_count);
  json.write_value("equal_order_count", totals.equal_count);
  json.write_value("retimed_order_count", totals.retimed_count);
  json.write_value("generous_order_count", totals.generous_count);
  json.write_value("strict_order_count", totals.strict_count);
  json.write_value("production_shares", totals.production_shares);
  json.write_value("sim_shares", totals.simulated_shares);
  json.write_value("excluded_shares", totals.excluded_shares);
  json.write_value("generous_shares", totals.generous_shares);
  json.write_value("strict_shares", totals.strict_shares);
}

std::string describe_order(const DifferingOrder& order) {
  const OrderMessage& message = order.enter.message;
  return fmt::format("{} {} {} at {}", message.side == 'B' ? "buy" : "sell", message.shares, message.symbol.get_text(),
                     message.price == kMarketPrice ? "market" : format_price(message.price));
}

void write_differing_order(JsonWriter& json, const DifferingOrder& order) {
  json.write_value("client_order_id", order.enter.client_order_id);
  json.write_value("client_token", trim_token(order.token));
  json.write_value("description", describe_order(order));
  json.write_value("arrival_timestamp", order.arrival_time);
  json.write_value("timestamp", order.get_time());
  json.write_value("result", order.is_generous ? "generous" : "strict");
  for (const std::size_t side : {0, 1}) {
    json.write_object(kImportedPaths[side], [&] {
      json.write_value("filled_shares", order.filled_shares[side]);
      const std::optional<ComparedFill>& fill = order.fills[side];
      if (!fill) return;
      json.write_value("exchange_timestamp", fill->time);
      json.write_dollars("price", fill->price);
      json.write_count("quantity", fill->shares);
    });
  }
}

// Each point is the time in milliseconds and both cumulative sums.
void write_share_series(JsonWriter& json, const FillDifferences& differences) {
  const std::size_t count = differences.shares_by_second.size();
  std::vector<std::array<std::int64_t, 3>> points;
  std::array<Quantity, 2> sums{};
  for (std::size_t index = 0; const auto& [second, shares] : differences.shares_by_second) {
    sums = {sums[0] + shares[0], sums[1] + shares[1]};
    if (points.size() > index++ * kMaxSeriesSize / count) points.pop_back();
    points.push_back({(second + 1) * 1000, sums[0], sums[1]});
  }
  json.write_array("share_series", points, [&](const auto& point) {
    json.write_array({}, point, [&](std::int64_t value) { json.write_value({}, value); });
  });
}

void write_login(JsonWriter& json, const ProductionSession& session, const FillDifferences& differences) {
  json.write_value("name", session.login.name);
  json.write_value("protocol", get_codec(session.login.version).protocol);
  json.write_value("connection_count", session.login.connection_count);
  json.write_value("order_message_count", session.order_message_count);
  json.write_value("report_count", session.report_count);
  json.write_value("repeated_report_count", session.login.repeated_report_count);
  json.write_value("repeated_order_message_count", session.duplicate_count);
  json.write_value("omitted_order_message_count", session.lost_count);
  write_totals(json, differences.sum_totals());
  json.write_objects("unmodelled", session.unmodelled_uses, [&](const auto& entry) {
    json.write_value("name", entry.first);
    json.write_value("count", entry.second.count);
    json.write_value("first_timestamp", entry.second.first_time);
  });
  json.write_objects("first_differences", differences.first_orders,
                     [&](const DifferingOrder& order) { write_differing_order(json, order); });
  json.write_objects("symbols", differences.totals_by_symbol, [&](const auto& entry) {
    json.write_value("symbol", entry.first);
    write_totals(json, entry.second);
  });
  write_share_series(json, differences);
}

std::vector<Duration> sort_delays(std::span<const TimedDelay> samples) {
  std::vector<Duration> delays(samples.size());
  std::ranges::transform(samples, delays.begin(), &TimedDelay::delay);
  std::ranges::sort(delays);
  return delays;
}

Duration get_percentile(std::span<const Duration> delays, std::size_t percent) {
  return delays[(delays.size() - 1) * percent / 100];
}

void write_delays(JsonWriter& json, std::string_view key, std::span<const TimedDelay> samples) {
  const std::vector<Duration> delays = sort_delays(samples);
  json.write_object(key, [&] {
    json.write_value("sample_count", delays.size());
    if (delays.empty()) return;
    json.write_value("p50", get_percentile(delays, 50));
    json.write_value("p99", get_percentile(delays, 99));
    json.write_value("max", delays.back());
    const auto get_bucket = [](Duration delay) { return std::bit_width(static_cast<std::uint64_t>(delay)); };
    std::vector<std::uint64_t> counts(get_bucket(delays.back()) + 1);
    for (const Duration delay : delays) ++counts[get_bucket(delay)];
    json.write_array("histogram", counts, [&](std::uint64_t count) { json.write_value({}, count); });
  });
}

std::string describe_fill(const std::optional<ComparedFill>& fill) {
  if (!fill) return "no further fill";
  return fmt::format("{} at {} at {}", fill->shares, format_price(fill->price), format_time_of_day(fill->time));
}

}  // namespace

std::string format_import_summary(const ImportOutcome& outcome, const RunRecord& record, const Path& directory) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_value("format_version", kSummaryFormatVersion);
    json.write_value("result", get_result_name(RunResult::kPassed));
    json.write_value("directory", directory.string());
    json.write_value("run_id", fmt::format("{:016x}", record.run_id));
    json.write_object("run", [&] {
      json.write_value("capture", outcome.capture_path.filename().string());
      json.write_value("tape", outcome.tape_path.filename().string());
      json.write_value("build", fmt::format("{:016x}", record.program_hash));
      json.write_value("is_final", true);
    });
    json.write_array("warnings", outcome.warnings, [&](const std::string& warning) { json.write_value({}, warning); });
    FillTotals totals;
    for (const FillDifferences& differences : outcome.differences) totals += differences.sum_totals();
    json.write_object("totals", [&] { write_totals(json, totals); });
    json.write_object("cleaned_tape", [&] {
      json.write_value("removed_order_count", outcome.cleaning.removed_order_count);
      json.write_value("kept_trade_count", outcome.cleaning.kept_trade_count);
      json.write_value("restored_trade_count", outcome.cleaning.restored_trade_count);
      json.write_value("missing_count", outcome.cleaning.missing_count);
    });
    json.write_value("are_clocks_synchronized", outcome.clock.is_synchronized);
    write_delays(json, "order_delay", outcome.delays.orders);
    write_delays(json, "report_delay", outcome.delays.reports);
    // A login has no verdict.
    json.write_json("strategies", "[]");
    auto differences = outcome.differences.begin();
    json.write_objects("logins", outcome.sessions,
                       [&](const ProductionSession& session) { write_login(json, session, *differences++); });
  });
  return text + '\n';
}

std::string format_import_table(const ImportOutcome& outcome) {
  constexpr std::string_view kRow = "{:<10}{:>10}{:>19}{:>12}{:>14}{:>12}{:>10}\n";
  std::string text =
      fmt::format(kRow, "login", "orders", "production shares", "sim shares", "too generous", "too strict", "excluded");
  for (std::size_t index = 0; index < outcome.sessions.size(); ++index) {
    const FillDifferences& differences = outcome.differences[index];
    const FillTotals totals = differences.sum_totals();
    text += fmt::format(kRow, outcome.sessions[index].login.name, totals.order_count, totals.production_shares,
                        totals.simulated_shares, totals.generous_count, totals.strict_count, totals.excluded_count);
    if (!differences.first_orders.empty()) {
      const DifferingOrder& order = differences.first_orders[0];
      text += fmt::format("    First differing fill: token {}, {}. production: {}; sim: {}\n", trim_token(order.token),
                          describe_order(order), describe_fill(order.fills[0]), describe_fill(order.fills[1]));
    }
    for (const auto& [name, use] : outcome.sessions[index].unmodelled_uses)
      text += fmt::format("    Not modelled: {} ({}, the first at {})\n", name, use.count,
                          format_time_of_day(use.first_time));
  }
  for (const auto& [name, samples] :
       {std::pair("Order", &outcome.delays.orders), {"Report", &outcome.delays.reports}}) {
    const std::vector<Duration> delays = sort_delays(*samples);
    if (delays.empty()) continue;
    text += fmt::format("{} delay: median {}, p99 {}\n", name, format_duration(get_percentile(delays, 50)),
                        format_duration(get_percentile(delays, 99)));
  }
  for (const std::string& warning : outcome.warnings) text += fmt::format("Warning: {}\n", warning);
  return make_printable(text);
}

std::string format_import_page(std::string_view summary) {
  return fill_page_template(kImportPage, format_data_element("run", std::string(summary)), kImportScript);
}

}  // namespace lomond
