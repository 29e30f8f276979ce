#include "spec/tape_check.h"

#include <map>

#include "base/error.h"
#include "base/text/suggestion.h"
#include "base/text/units.h"
#include "feed/storage/journal_chunk_source.h"
#include "protocol/itch.h"
#include "strategies/order_script.h"
#include "tape/tape_reader.h"

namespace lomond {
namespace {

// Scanning a whole day for a time would delay the run by as long as decompressing the tape takes.
constexpr std::uint64_t kMaxTimeScanSize = 256 << 20;

struct TapeExtent {
  std::set<std::string> missing_symbols;
  std::vector<std::string> listed_symbols;
  Timestamp end_time = kNever;  // Unless the tape was read to its end.
};

// Reads the tape until it has listed `symbols` and reached latest_time. As in the feed, only the first listing of a
// locate counts, and none from end_time on.
TapeExtent scan_tape_extent(const Path& path, Timestamp end_time, std::set<std::string> symbols,
                            Timestamp latest_time) {
  TapeExtent extent{std::move(symbols)};
  Timestamp tape_time = 0;
  std::set<Locate> known_locates{0};
  TapeReader reader(path);
  while (const auto block = reader.read_block()) {
    for (const itch::MessageView message : itch::MessageRange(block->bytes)) {
      if (itch::get_expected_length(message.get_type()) == 0) continue;
      tape_time = std::max(tape_time, message.get_timestamp());
      if (message.get_type() != itch::kStockDirectory || tape_time >= end_time) continue;
      if (!known_locates.insert(message.get_stock_locate()).second) continue;
      extent.missing_symbols.erase(extent.listed_symbols.emplace_back(message.get_symbol().get_text()));
    }
    const bool is_time_scan_complete = tape_time >= latest_time || block->position.byte_offset >= kMaxTimeScanSize;
    if ((extent.missing_symbols.empty() || tape_time >= end_time) && is_time_scan_complete) return extent;
  }
  extent.end_time = tape_time;
  return extent;
}

TapeExtent scan_journal_extent(JournalStore& store, std::set<std::string> symbols, Timestamp latest_time) {
  TapeExtent extent{std::move(symbols)};
  JournalChunkSource source(store, ReadMode::kCommitted);
  for (Timestamp tape_time = 0; tape_time < latest_time || !extent.missing_symbols.empty();) {
    const SliceManifest* manifest = source.read_manifest();
    if (manifest == nullptr) break;
    for (const Listing& listing : manifest->new_listings) {
      extent.missing_symbols.erase(extent.listed_symbols.emplace_back(listing.symbol.get_text()));
    }
    tape_time = get_key_time(manifest->last_key);
    if (manifest->info.is_last) extent.end_time = tape_time;
  }
  return extent;
}

class TapeRequirements {
 public:
  // Those of the run itself.
  explicit TapeRequirements(const RunSpec& spec) : end_time_(spec.get_clock_config().end_time) {
    require_time(spec.get_clock_config().start_time, "[wall] 'start_time'");
  }

  // Throws InputError for settings that no tape can satisfy.
  TapeRequirements(const RunSpec& spec, const StrategySpec& strategy) : end_time_(spec.get_clock_config().end_time) {
    const StrategyConfig& config = strategy.sim.strategy;
    const std::string origin = fmt::format("{}: strategy '{}'", strategy.location, config.name);
    for (const Symbol symbol : config.symbols.symbols) require_symbol(symbol, origin);
    for (const StartingPosition& position : config.starting_positions) {
      require_symbol(position.symbol, origin + ": 'starting_positions'");
    }
    require_time(config.start_time, origin + ": 'start_time'");
    if (config.kind == StrategyKind::kBundled && config.build == "scripted") add_order_script(config, origin);
  }

  Timestamp get_latest_time() const { return latest_time_; }

  void insert_symbols(std::set<std::string>& symbols) const {
    for (const auto& [symbol, origin] : origins_by_symbol_) symbols.insert(symbol);
  }

  // Returns an empty string if the tape meets the requirements.
  std::string find_error(const TapeExtent& tape) const {
    for (const auto& [symbol, origin] : origins_by_symbol_) {
      if (!tape.missing_symbols.contains(symbol)) continue;
      const std::string suggestion = suggest_name(symbol, tape.listed_symbols);
      return fmt::format("{}: the tape does not list the symbol '{}'{}{}", origin, symbol,
                         end_time_ == kNever ? "" : " before [wall] 'end_time'",
                         suggestion.empty() ? "; `lomond tape info` shows its symbols" : suggestion);
    }
    if (latest_time_ <= tape.end_time) return "";
    return fmt::format("{} is {}, but {} at {}", latest_time_origin_, format_time_of_day(latest_time_),
                       end_time_ == kNever ? "the tape ends" : "the tape's last message before [wall] 'end_time' is",
                       format_time_of_day(tape.end_time));
  }

 private:
  void add_order_script(const StrategyConfig& config, const std::string& origin) {
    for (const Parameter& parameter : config.parameters) {
      const auto content = read_parameter_file(parameter);
      if (!content) continue;
      const auto& file_name = std::get<std::string>(parameter.value);
      for (const ScriptRow& row : parse_order_script(*content, file_name)) {
        add_script_row(row, config, fmt::format("{}: {}:{}", origin, file_name, row.line_number));
      }
    }
  }

  void add_script_row(const ScriptRow& row, const StrategyConfig& config, const std::string& origin) {
    if (row.time < config.start_time) {
      throw InputError("{}: 'time' is {}, but the strategy starts at {}", origin, format_time_of_day(row.time),
                       format_time_of_day(config.start_time));
    }
    require_time(row.time, origin + ": 'time'");
    if (row.action != ScriptAction::kSubmit) return;
    if (!config.symbols.is_all && std::ranges::count(config.symbols.symbols, row.symbol) == 0) {
      throw InputError("{}: '{}' is not among the strategy's symbols", origin, row.symbol.get_text());
    }
    require_symbol(row.symbol, origin);
  }

  void require_symbol(Symbol symbol, const std::string& origin) {
    origins_by_symbol_.try_emplace(std::string(symbol.get_text()), origin);
  }

  void require_time(Timestamp time, const std::string& origin) {
    if (time >= end_time_) {
      throw InputError("{} is {}, but [wall] 'end_time' is {}", origin, format_time_of_day(time),
                       format_time_of_day(end_time_));
    }
    if (time <= latest_time_) return;
    latest_time_ = time;
    latest_time_origin_ = origin;
  }

  Timestamp end_time_ = kNever;
  Timestamp latest_time_ = 0;
  std::string latest_time_origin_;
  std::map<std::string, std::string> origins_by_symbol_;
};

// scan_extent(symbols, latest_time) returns the TapeExtent.
StrategyErrors find_unmet_requirements(const RunSpec& spec, const auto& scan_extent) {
  const TapeRequirements run_requirements(spec);
  StrategyErrors errors(spec.strategies.size());
  std::map<std::size_t, TapeRequirements> requirements_by_index;
  std::set<std::string> symbols;
  Timestamp latest_time = run_requirements.get_latest_time();
  for (std::size_t index = 0; index < errors.size(); ++index) {
    if (!spec.strategies[index].rejection.empty()) continue;
    try {
      const auto& requirements = requirements_by_index.try_emplace(index, spec, spec.strategies[index]).first->second;
      requirements.insert_symbols(symbols);
      latest_time = std::max(latest_time, requirements.get_latest_time());
    } catch (const InputError& error) {
      errors[index] = error.what();
    }
  }
  const TapeExtent extent = scan_extent(std::move(symbols), latest_time);
  if (const std::string error = run_requirements.find_error(extent); !error.empty()) throw InputError("{}", error);
  for (const auto& [index, requirements] : requirements_by_index) errors[index] = requirements.find_error(extent);
  return errors;
}

}  // namespace

StrategyErrors find_tape_errors(const RunSpec& spec) {
  return find_unmet_requirements(spec,
                                 std::bind_front(scan_tape_extent, spec.tape_path, spec.get_clock_config().end_time));
}

StrategyErrors find_feed_errors(const RunSpec& spec, JournalStore& store) {
  return find_unmet_requirements(spec, std::bind_front(scan_journal_extent, std::ref(store)));
}

std::string check_against_journalled_tape(const RunSpec& spec, JournalStore& store) {
  const auto scan_extent = [&](const auto&, Timestamp latest_time) {
    return scan_journal_extent(store, {}, latest_time);
  };
  StrategyErrors errors = find_unmet_requirements(spec, scan_extent);
  std::erase(errors, "");
  if (!errors.empty() && std::ssize(errors) == std::ranges::count(spec.strategies, "", &StrategySpec::rejection)) {
    throw InputError("{}", errors.front());
  }
  std::string text;
  for (const std::string& error : errors) text += (text.empty() ? "" : "; ") + error;
  return text;
}

}  // namespace lomond
