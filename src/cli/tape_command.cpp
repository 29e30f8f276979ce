// `lomond tape generate` and `lomond tape info`.
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/parallel.h"
#include "base/text/text.h"
#include "base/text/units.h"
#include "cli/command.h"
#include "protocol/itch.h"
#include "tape/generator/tape_generator.h"
#include "tape/tape_summary.h"

namespace lomond {
namespace {

constexpr std::size_t kPrintedSymbolCount = 10;

double parse_fraction(std::string_view text) { return static_cast<double>(parse_decimal(text, 6)) / 1e6; }

template <typename Value>
std::optional<Value> parse_option(const Arguments& arguments, const std::string& name,
                                  Value parse_text(std::string_view)) {
  if (!arguments.has_option(name)) return std::nullopt;
  try {
    return parse_text(arguments.get_text(name));
  } catch (const InputError& error) {
    throw InputError("{}: {}", name, error.what());
  }
}

std::vector<NewsEpisode> parse_news(const Arguments& arguments) {
  std::vector<NewsEpisode> news;
  for (const std::string_view text : arguments.values.at("--news")) {
    const std::size_t separator_index = text.find('=');
    if (separator_index == std::string_view::npos) {
      throw InputError("--news: {} is not SYMBOL=FRACTION, such as S0120=0.3", quote_text(text));
    }
    news.push_back({parse_symbol(text.substr(0, separator_index)), parse_fraction(text.substr(separator_index + 1))});
  }
  return news;
}

ExitStatus run_generate(const Arguments& arguments) {
  const std::uint64_t message_count = *arguments.get_integer("--messages");
  const auto default_instrument_count = std::clamp<std::uint64_t>(message_count / 400, 1, 2000);
  const TapeOptions options{
      .message_count = message_count,
      .instrument_count = static_cast<std::uint16_t>(
          arguments.get_integer("--instruments", 1, UINT16_MAX).value_or(default_instrument_count)),
      .seed = arguments.get_integer("--seed").value_or(0),
      .market_duration = parse_option(arguments, "--duration", parse_duration),
      .top_share = parse_option(arguments, "--top-share", parse_fraction),
      .live_order_count = arguments.get_integer("--live-orders"),
      .news = parse_news(arguments)};
  generate_tape_file(options, arguments.get_text("--output"),
                     arguments.get_integer("--threads", 1, 1024).value_or(get_core_count()));
  return ExitStatus::kSuccess;
}

void print_summary_json(const TapeSummary& summary) {
  using Json = nlohmann::ordered_json;
  const auto convert_codes = [](const auto& values_by_code) {
    Json object = Json::object();
    for (const auto& [code, value] : values_by_code) object[std::string(1, code)] = value;
    return object;
  };
  const auto convert_peak = [](PeakInterval peak) {
    return Json{{"timestamp", peak.start_time}, {"message_count", peak.message_count}};
  };
  Json symbols = Json::array();
  for (const auto& [symbol, message_count] : summary.symbols) {
    symbols.push_back({{"symbol", symbol.get_text()}, {"message_count", message_count}});
  }
  const Json document{{"message_count", summary.message_count},
                      {"byte_count", summary.byte_count},
                      {"first_timestamp", summary.first_timestamp},
                      {"last_timestamp", summary.last_timestamp},
                      {"raised_timestamp_count", summary.raised_timestamp_count},
                      {"max_timestamp_regression", summary.max_timestamp_regression},
                      {"peak_second", convert_peak(summary.peak_second)},
                      {"peak_millisecond", convert_peak(summary.peak_millisecond)},
                      {"system_events", convert_codes(summary.system_events)},
                      {"message_counts", convert_codes(summary.message_counts)},
                      {"symbols", symbols}};
  fmt::print("{}\n", document.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace));
}

void print_summary_text(const TapeSummary& summary) {
  const auto print_count = [&](auto label, std::uint64_t count) {
    fmt::print("{:<8} {:>12} {:>7.2f}%\n", label, count,
               100 * static_cast<double>(count) / static_cast<double>(summary.message_count));
  };
  fmt::print("Messages          {} ({} bytes uncompressed)\n", summary.message_count, summary.byte_count);
  fmt::print("Symbols           {}\n", summary.symbols.size());
  fmt::print("Time range        {} to {}\n", format_time_of_day(summary.first_timestamp),
             format_time_of_day(summary.last_timestamp));
  fmt::print("Raised timestamps {}{}\n", summary.raised_timestamp_count,
             summary.raised_timestamp_count == 0
                 ? ""
                 : fmt::format(", by at most {}", format_duration(summary.max_timestamp_regression)));
  fmt::print("Peak second       {} messages at {}\n", summary.peak_second.message_count,
             format_time_of_day(summary.peak_second.start_time));
  fmt::print("Peak millisecond  {} messages at {}\n", summary.peak_millisecond.message_count,
             format_time_of_day(summary.peak_millisecond.start_time));
  fmt::print("Complete day      {}\n",
             summary.system_events.contains(itch::kEndOfMessages) ? "yes" : "no: system event C is missing");
  fmt::print("\nType         Messages    Share\n");
  for (const auto& [type, count] : summary.message_counts) print_count(type, count);
  fmt::print("\nSymbol       Messages    Share\n");
  for (const auto& [symbol, count] :
       std::span(summary.symbols).first(std::min(summary.symbols.size(), kPrintedSymbolCount))) {
    print_count(symbol.get_text(), count);
  }
  if (summary.symbols.size() > kPrintedSymbolCount) fmt::print("(--json lists all symbols)\n");
}

ExitStatus run_info(const Arguments& arguments) {
  const TapeSummary summary = summarize_tape(arguments.get_text("FILE"));
  (arguments.has_option("--json") ? print_summary_json : print_summary_text)(summary);
  return ExitStatus::kSuccess;
}

const CommandRegistration kGenerateCommand({
    .name = "tape generate",
    .description = "Write a synthetic ITCH 5.0 trading day",
    .example = "lomond tape generate --messages 8_000_000 --instruments 2000 --seed 1 --output day.itch.zst",
    .options = {{"--messages", OptionKind::kRequired, "N", "Exact message count"},
                {"--output", OptionKind::kRequired, "FILE", "The extensions .gz and .zst select compression"},
                {"--instruments", OptionKind::kOptional, "N",
                 "S0001 is the busiest (default: messages / 400, at most 2000)"},
                {"--seed", OptionKind::kOptional, "N", "Random seed (default: 0)"},
                {"--duration", OptionKind::kOptional, "DURATION",
                 "Market hours, such as 30s (default: 23400s x messages / 800M, from 10s to 23400s)"},
                {"--top-share", OptionKind::kOptional, "FRACTION", "Share of the order flow in S0001, such as 0.5"},
                {"--news", OptionKind::kRepeated, "SYMBOL=FRACTION",
                 "Extra order flow for a symbol; repeated episodes divide market hours equally"},
                {"--live-orders", OptionKind::kOptional, "N", "Resting orders in all books (default: messages / 400)"},
                {"--threads", OptionKind::kOptional, "N", "Does not affect the output (default: all cores)"}},
    .run = run_generate,
});

const CommandRegistration kInfoCommand({
    .name = "tape info",
    .description = "Validate a tape's framing and timestamps, and print its message counts and rates",
    .example = "lomond tape info day.itch.zst --json",
    .options = {{"FILE", OptionKind::kRequired, "FILE", "ITCH 5.0 BinaryFILE: plain, gzip or zstd"},
                {"--json", OptionKind::kFlag, "", "Print JSON"}},
    .run = run_info,
});

}  // namespace
}  // namespace lomond
