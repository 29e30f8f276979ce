#include "spec/tape_check.h"

#include <map>

#include "base/error.h"
#include "base/suggestion.h"
#include "base/units.h"
#include "feed/journal_chunk_source.h"
#include "protocol/itch.h"
#include "strategies/order_script.h"
#include "tape/tape_reader.h"

namespace lomond {
namespace {

// Scanning a whole day for a time would delay the run by as long as decompressing the tape takes.
constexpr std::uint64_t kMaxTimeScanSize = 256 << 20;

// The symbols and the time range that the tape must have. An `origin` locates a setting, and starts its error message.
class TapeRequirements {
 public:
  explicit TapeRequirements(const RunSpec& spec) {
    end_time_ = spec.get_clock_config().end_time;
    require_time(spec.get_clock_config().start_time, "[wall] 'start_time'");
    for (const StrategySpec& strategy : spec.strategies) {
      const StrategyConfig& config = strategy.sim.strategy;
      const std::string origin = fmt::format("{}: strategy '{}'", strategy.location, config.name);
      for (const Symbol symbol : config.symbols.symbols) require_symbol(symbol, origin);
      for (const StartingPosition& position : config.starting_positions) {
        require_symbol(position.symbol, origin + ": 'starting_positions'");
      }
      require_time(config.start_time, origin + ": 'start_time'");
      if (config.kind == StrategyKind::kBundled && config.build == "scripted") add_order_script(config, origin);
    }
  }

  void check_tape(const Path& path) {
    std::vector<std::string> listed_symbols;
    Timestamp tape_time = 0;
    TapeReader reader(path);
    while (const auto block = reader.read_block()) {
      for (const itch::MessageView message : itch::MessageRange(block->bytes)) {
        if (itch::get_expected_length(message.get_type()) == 0) continue;
        tape_time = std::max(tape_time, message.get_timestamp());
        if (message.get_type() != itch::kStockDirectory) continue;
        origins_by_missing_symbol_.erase(listed_symbols.emplace_back(message.get_symbol().get_text()));
      }
      const bool is_time_scan_complete = tape_time >= latest_time_ || block->position.byte_offset >= kMaxTimeScanSize;
      if (origins_by_missing_symbol_.empty() && is_time_scan_complete) return;
    }
    if (origins_by_missing_symbol_.empty()) throw make_time_error(tape_time);
    const auto& [symbol, origin] = *origins_by_missing_symbol_.begin();
    const std::string suggestion = suggest_name(symbol, listed_symbols);
    throw InputError("{}: the tape does not list the symbol '{}'{}", origin, symbol,
                     suggestion.empty() ? "; `lomond tape info` shows its symbols" : suggestion);
  }

  void check_journal(JournalStore& store) const {
    JournalChunkSource source(store, ReadMode::kCommitted);
    for (Timestamp tape_time = 0; tape_time < latest_time_;) {
      const SliceManifest* manifest = source.read_manifest();
      if (manifest == nullptr) return;
      tape_time = get_key_time(manifest->last_key);
      if (manifest->info.is_last && tape_time < latest_time_) throw make_time_error(tape_time);
    }
  }

 private:
  InputError make_time_error(Timestamp tape_end_time) const {
    return InputError("{} is {}, but the tape ends at {}", latest_time_origin_, format_time_of_day(latest_time_),
                      format_time_of_day(tape_end_time));
  }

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
    origins_by_missing_symbol_.try_emplace(std::string(symbol.get_text()), origin);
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
  std::map<std::string, std::string> origins_by_missing_symbol_;
};

}  // namespace

void check_against_tape(const RunSpec& spec) { TapeRequirements(spec).check_tape(spec.tape_path); }

void check_against_journalled_tape(const RunSpec& spec, JournalStore& store) {
  TapeRequirements(spec).check_journal(store);
}

}  // namespace lomond
