#include "spec/strategy_spec.h"

#include <cmath>
#include <unordered_map>
#include <unordered_set>

#include "base/codec.h"
#include "base/hash.h"
#include "base/text/text.h"
#include "base/text/units.h"
#include "spec/environment_spec.h"
#include "spec/strategy_count.h"
#include "strategies/bundled.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxSymbolCount = kNoInstrument - 1;
constexpr std::size_t kMaxParameterCount = 100;
constexpr std::size_t kMaxNameLength = 64;
constexpr std::size_t kMaxParameterFileSize = 32 << 20;
constexpr std::size_t kMaxTotalConfigSize = 256 << 20;  // Encoded, over all strategies and both paths.
constexpr Quantity kMaxPosition = 1'000'000'000;

// Returns a number of dollars times `scale`.
std::int64_t parse_dollars(const TomlValue& value, double scale, double minimum, double maximum) {
  const double dollars = value.get_number(minimum, maximum);
  const double units = std::round(dollars * scale);
  if (units / scale != dollars) {
    throw value.make_error("'{}' must be a multiple of {}, not {}", value.get_key(), 1 / scale, dollars);
  }
  return static_cast<std::int64_t>(units);
}

// Returns the closest valid strategy name. A truncated name ends with a hash of the whole.
std::string sanitize_name(std::string name) {
  for (char& character : name) {
    if (!std::isalnum(static_cast<unsigned char>(character)) && character != '.' && character != '-') character = '_';
  }
  if (!std::isalnum(name[0])) name.insert(0, "strategy");
  if (name.size() <= kMaxNameLength) return name;
  return fmt::format("{}-{:08x}", name.substr(0, kMaxNameLength - 9), hash_bytes(to_bytes(name)) >> 32);
}

void parse_file_globs(const TomlValue& globs, StrategySpec& strategy) {
  for (const TomlValue& glob : globs.get_elements()) {
    const Path pattern = normalize_path(glob.get_path());
    if (expand_file_glob(pattern).empty())
      throw glob.make_error("'files': no file matches {}; a directory stands for all files below it", pattern.string());
    strategy.loaded_paths.push_back(make_trace_entry(TraceKind::kDeclared, pattern));
  }
}

// Sets the kind, the name, and the build as far as it is known before the constructor has run.
void parse_identity(const TomlValue& entry, StrategySpec& strategy) {
  StrategyConfig& config = strategy.sim.strategy;
  const TomlValue& source = entry.get_exclusive_value({"type", "library", "python"});
  if (source.get_key() == "type") {
    const std::vector<std::string> types = get_bundled_types();
    config.name = config.build = types[source.get_choice(types)];
  } else {
    const Path path = source.get_file_path();
    config.kind = source.get_key() == "library" ? StrategyKind::kLibrary : StrategyKind::kPython;
    config.name = path.stem().string();
    config.build = format_build_name(path, source.get_file_content(kMaxBuildSize));
    strategy.build_path = path.string();
    if (const TomlValue* files = entry.find_value("files")) parse_file_globs(*files, strategy);
    const bool is_python = config.kind == StrategyKind::kPython;
    if (const TomlValue* executable = is_python ? entry.find_value("python_executable") : nullptr)
      config.python_executable = executable->get_file_path();
  }
  if (const TomlValue* name = entry.find_value("name")) {
    config.name = name->get_string();
    if (config.name != sanitize_name(config.name)) {
      throw name->make_error(
          "'name' must have 1 to {} letters, digits, '_', '.' or '-', and start with a letter or digit; try '{}'",
          kMaxNameLength, sanitize_name(config.name));
    }
  }
}

SymbolSelection parse_symbols(const TomlValue& value) {
  if (!value.is_array() && to_lowercase(value.get_string()) == "all") return {.is_all = true};
  const std::size_t count = value.get_elements().size();
  if (count == 0 || count > kMaxSymbolCount) {
    throw value.make_error("'symbols' has {} symbols; list 1 to {}, or write \"all\"", count, kMaxSymbolCount);
  }
  SymbolSelection selection;
  std::unordered_set<std::uint64_t> seen_symbols;
  for (const TomlValue& element : value.get_elements()) {
    const std::string& text = element.get_string();
    if (text == "all") throw element.make_error("write symbols = \"all\" without brackets, or \"ALL\" for the ticker");
    const Symbol symbol = element.locate_errors([&] { return parse_symbol(text); });
    if (!seen_symbols.insert(symbol.get_bits()).second) throw element.make_error("'symbols' lists '{}' twice", text);
    selection.symbols.push_back(symbol);
  }
  return selection;
}

Parameter parse_parameter(const TomlValue& value) {
  Parameter parameter{value.get_key(), value.get_scalar()};
  if (parameter.name.ends_with("_file")) parameter.file_content = value.get_file_content(kMaxParameterFileSize);
  share_large_inputs(parameter);
  return parameter;
}

// TOML reads an unquoted BRK.B as the table BRK with the key B.
Symbol parse_symbol_key(const TomlValue& entry) {
  if (entry.is_table() && !entry.get_entries().empty()) {
    throw entry.make_error("a symbol with a dot needs quotes; write \"{}.{}\"", entry.get_key(),
                           entry.get_entries().front().get_key());
  }
  return entry.locate_errors([&] { return parse_symbol(entry.get_key()); });
}

std::vector<StartingPosition> parse_starting_positions(const TomlValue& table, const SymbolSelection& selection) {
  std::unordered_set<std::uint64_t> selected_symbols;
  std::unordered_set<std::uint64_t> seen_symbols;
  for (const Symbol symbol : selection.symbols) selected_symbols.insert(symbol.get_bits());
  // At any price, the value of this many shares fits into Money.
  constexpr Quantity kMaxTotalShares = 2'000'000'000;
  Quantity total_shares = 0;
  std::vector<StartingPosition> positions;
  for (const TomlValue& entry : table.get_entries()) {
    const Symbol symbol = parse_symbol_key(entry);
    if (!selection.is_all && !selected_symbols.contains(symbol.get_bits())) {
      throw entry.make_error("'starting_positions' has '{}'; add it to 'symbols'", symbol.get_text());
    }
    if (!seen_symbols.insert(symbol.get_bits()).second) {
      throw entry.make_error("'starting_positions' lists '{}' twice", symbol.get_text());
    }
    positions.push_back({symbol, entry.get_integer(-kMaxPosition, kMaxPosition)});
    total_shares += std::abs(positions.back().quantity);
    if (total_shares > kMaxTotalShares)
      throw entry.make_error("'starting_positions' has more than {} shares in total", kMaxTotalShares);
  }
  return positions;
}

void parse_starting_prices(const TomlValue& table, std::vector<StartingPosition>& positions) {
  for (const TomlValue& entry : table.get_entries()) {
    const Symbol symbol = parse_symbol_key(entry);
    const auto position = std::ranges::find(positions, symbol, &StartingPosition::symbol);
    if (position == positions.end()) {
      throw entry.make_error("'starting_prices' has '{}'; add it to 'starting_positions'", symbol.get_text());
    }
    if (position->price != 0) throw entry.make_error("'starting_prices' lists '{}' twice", symbol.get_text());
    position->price = parse_dollars(entry, kDollar, 0.0001, 200'000);
  }
}

// A number replaces every inherited limit, and a table only those that it names.
void apply_position_limits(const TomlValue& value, DivergenceLimits& limits) {
  if (!value.is_table()) {
    limits.max_peak_position = value.get_integer(0, kMaxPosition);
    limits.max_peak_positions.clear();
    return;
  }
  std::unordered_set<std::uint64_t> seen_symbols;
  std::vector<SymbolLimit> symbol_limits;
  for (const TomlValue& entry : value.get_entries()) {
    if (entry.get_key() == "*") {
      limits.max_peak_position = entry.get_integer(0, kMaxPosition);
      continue;
    }
    const Symbol symbol = parse_symbol_key(entry);
    if (!seen_symbols.insert(symbol.get_bits()).second)
      throw entry.make_error("'max_peak_position' lists '{}' twice", symbol.get_text());
    symbol_limits.push_back({symbol, entry.get_integer(0, kMaxPosition)});
  }
  std::ranges::copy_if(limits.max_peak_positions, std::back_inserter(symbol_limits), [&](const SymbolLimit& inherited) {
    return !seen_symbols.contains(inherited.symbol.get_bits());
  });
  limits.max_peak_positions = std::move(symbol_limits);
}

void apply_limits(const TomlValue& table, DivergenceLimits& limits) {
  table.read_integer("max_position_difference", limits.max_position_difference, 0, kMaxPosition);
  table.read_integer("max_peak_open_orders", limits.max_peak_open_orders, 0, kMaxPosition);
  table.read_integer("max_peak_position_difference", limits.max_peak_position_difference, 0, kMaxPosition);
  table.read_integer("max_rejects", limits.max_rejects, 0, kMaxPosition);
  table.read_integer("min_order_messages", limits.min_order_messages, 0, kMaxPosition);
  if (const TomlValue* value = table.find_value("max_peak_position")) apply_position_limits(*value, limits);
  const auto read_dollars = [&](std::string_view key, std::optional<Money>& limit) {
    if (const TomlValue* value = table.find_value(key)) limit = parse_dollars(*value, kDollar, 0, 1e11);
  };
  read_dollars("max_pnl_difference", limits.max_pnl_difference);
  read_dollars("max_peak_notional", limits.max_peak_notional);
}

// Until its first fill, only starting_prices gives a position a notional value.
void check_notional_prices(const TomlValue& entry, const StrategySpec& strategy) {
  for (const StartingPosition& position : strategy.sim.strategy.starting_positions) {
    if (position.quantity == 0 || position.price != 0) continue;
    throw entry.make_error(
        "'max_peak_notional' needs the price of the starting position in '{}'; add it to 'starting_prices'",
        position.symbol.get_text());
  }
}

// A misspelled symbol would otherwise leave the intended one without a limit.
void check_limited_symbols(std::span<const StrategySpec> strategies) {
  std::unordered_set<std::uint64_t> selected_symbols;
  for (const StrategySpec& strategy : strategies) {
    if (strategy.sim.strategy.symbols.is_all) return;
    for (const Symbol symbol : strategy.sim.strategy.symbols.symbols) selected_symbols.insert(symbol.get_bits());
  }
  for (const StrategySpec& strategy : strategies) {
    for (const auto& [symbol, limit] : strategy.limits.max_peak_positions) {
      if (selected_symbols.contains(symbol.get_bits())) continue;
      throw InputError(
          R"({}: 'max_peak_position' has '{}', which is in no strategy's 'symbols'; "*" stands for all others)",
          strategy.location, symbol.get_text());
    }
  }
}

// A setting with one or more alternative values. An entry expands to the Cartesian product of its dimensions.
struct Dimension {
  const TomlValue* value;
  bool is_list;
  void (*apply_value)(const TomlValue& value, StrategyConfig& config);

  std::span<const TomlValue> get_alternatives() const { return is_list ? value->get_elements() : std::span(value, 1); }
};

std::vector<Dimension> find_dimensions(const TomlValue& entry) {
  std::vector<Dimension> dimensions;
  if (const TomlValue* symbols = entry.find_value("symbols")) {
    const bool is_list = symbols->is_array() && std::ranges::any_of(symbols->get_elements(), &TomlValue::is_array);
    dimensions.push_back({symbols, is_list, [](auto& value, auto& config) { config.symbols = parse_symbols(value); }});
  }
  if (const TomlValue* parameters = entry.find_value("parameters")) {
    if (parameters->get_entries().size() > kMaxParameterCount) {
      throw parameters->make_error("'parameters' exceeds the limit of {} keys", kMaxParameterCount);
    }
    const auto add_parameter = [](auto& value, auto& config) { config.parameters.push_back(parse_parameter(value)); };
    for (const TomlValue& value : parameters->get_entries()) {
      dimensions.push_back({&value, value.is_array(), add_parameter});
    }
  }
  if (entry.find_value("seed") || entry.find_value("seeds")) {
    const TomlValue& seeds = entry.get_exclusive_value({"seed", "seeds"});
    const auto set_seed = [](auto& value, auto& config) { config.seed = value.get_integer(0, INT64_MAX); };
    dimensions.push_back({&seeds, seeds.is_array(), set_seed});
  }
  return dimensions;
}

// Names depend on values and not on list positions, because a strategy's name selects its random numbers.
std::string format_name_suffix(const TomlValue& value, const StrategyConfig& config) {
  if (value.is_array()) {
    std::string suffix;
    for (const Symbol& symbol : config.symbols.symbols) suffix += fmt::format("-{}", symbol.get_text());
    return suffix;
  }
  const std::string key = value.get_key() == "seeds" ? "seed" : value.get_key();
  return std::visit([&](const auto& scalar) { return fmt::format("-{}_{}", key, scalar); }, value.get_scalar());
}

bool parse_share_delays(const TomlValue& entry) {
  const TomlValue* value = entry.find_value("share_delays");
  if (value == nullptr) return false;
  if (const auto* is_enabled = std::get_if<bool>(&value->get_scalar())) return *is_enabled;
  throw value->make_error("'share_delays' must be true or false, without quotes");
}

// Collects expanded strategies, and enforces unique names and the limits on their total count and size.
class StrategyExpander {
 public:
  void expand_entry(const TomlValue& entry, const StrategyTemplate& base, std::span<const Dimension> dimensions) {
    const bool shares_delays = parse_share_delays(entry);
    std::size_t combination_count = 1;
    const auto count_alternatives = [&](const TomlValue& list, std::size_t count) {
      if (count == 0) throw list.make_error("the list '{}' is empty", list.get_key());
      combination_count = std::min(combination_count * count, kMaxStrategyCount + 1);
    };
    for (const Dimension& dimension : dimensions)
      count_alternatives(*dimension.value, dimension.get_alternatives().size());
    for (const EnvironmentList& list : base.environment_lists)
      count_alternatives(*list.values, list.alternatives.size());
    if (strategies_.size() + combination_count > kMaxStrategyCount) {
      throw entry.make_error("the spec exceeds the limit of {} strategies; shorten its lists", kMaxStrategyCount);
    }
    for (std::size_t index = 0; index < combination_count; ++index) {
      StrategySpec strategy = base.strategy;
      StrategyConfig& config = strategy.sim.strategy;
      std::size_t stride = combination_count;
      for (const Dimension& dimension : dimensions) {
        const std::span alternatives = dimension.get_alternatives();
        stride /= alternatives.size();
        const TomlValue& value = alternatives[index / stride % alternatives.size()];
        dimension.apply_value(value, config);
        if (dimension.is_list) config.name += format_name_suffix(value, config);
        if (value.get_key().ends_with("_file")) compute_total_size(entry, strategy);
      }
      // The points of an environment list always share their random numbers, so only the listed value differs.
      if (!base.environment_lists.empty()) config.random_name = sanitize_name(config.name);
      strategy.sim.delay_name = strategy.live.delay_name = shares_delays ? strategy.base_name : config.random_name;
      for (const EnvironmentList& list : base.environment_lists) {
        stride /= list.alternatives.size();
        const EnvironmentList::Alternative& alternative = list.alternatives[index / stride % list.alternatives.size()];
        if (list.applies_to_sim) alternative.apply_value(strategy.sim.environment);
        if (list.applies_to_live) alternative.apply_value(strategy.live.environment);
        config.name += alternative.name_suffix;
      }
      add_strategy(entry, std::move(strategy));
    }
  }

  std::vector<StrategySpec> take_strategies() { return std::move(strategies_); }

 private:
  // Returns the size of `strategy` and all earlier ones. Throws if that exceeds the limit.
  std::size_t compute_total_size(const TomlValue& entry, const StrategySpec& strategy) const {
    const std::size_t size = total_size_ + encode_value(strategy.sim, strategy.live, strategy.limits).size();
    if (size <= kMaxTotalConfigSize) return size;
    throw entry.make_error("the strategies' symbols, parameter files and delay samples exceed the limit of {} MiB",
                           kMaxTotalConfigSize >> 20);
  }

  void add_strategy(const TomlValue& entry, StrategySpec strategy) {
    StrategyConfig& config = strategy.sim.strategy;
    config.name = sanitize_name(config.name);
    const auto [previous, is_new] = locations_by_name_.emplace(config.name, strategy.location);
    if (!is_new) {
      throw entry.make_error(
          "the strategy name '{}' is already used at {}; {}", config.name, previous->second,
          previous->second == strategy.location ? "remove the duplicate value" : "set another 'name'");
    }
    if (const TomlValue* positions = entry.find_value("starting_positions")) {
      config.starting_positions = parse_starting_positions(*positions, config.symbols);
    }
    if (const TomlValue* prices = entry.find_value("starting_prices")) {
      parse_starting_prices(*prices, config.starting_positions);
    }
    if (strategy.limits.max_peak_notional) check_notional_prices(entry, strategy);
    strategy.live.strategy = config;
    total_size_ = compute_total_size(entry, strategy);
    strategies_.push_back(std::move(strategy));
  }

  std::vector<StrategySpec> strategies_;
  std::unordered_map<std::string, std::string> locations_by_name_;
  std::size_t total_size_ = 0;
};

}  // namespace

BuildSources get_build_sources(const StrategySpec& strategy) {
  return {strategy.build_path, strategy.sim.strategy.kind == StrategyKind::kPython, strategy.loaded_paths};
}

std::string read_strategy_build(const StrategySpec& strategy) {
  const std::string& name = strategy.sim.strategy.build;
  if (std::string content = read_file(strategy.build_path); format_build_name(strategy.build_path, content) == name) {
    return content;
  }
  CollectedBuild build = collect_build(get_build_sources(strategy));
  if (build.name != name) throw InputError("the build {} changed while the run was starting", strategy.build_path);
  return std::move(build.content);
}

void apply_inherited_tables(const TomlValue& parent, StrategyTemplate& base) {
  StrategySpec& strategy = base.strategy;
  if (const TomlValue* table = parent.find_value("environment")) {
    apply_environment(*table, strategy.sim.environment, strategy.live.environment, base.environment_lists);
  }
  if (const TomlValue* table = parent.find_value("venue")) {
    VenueLimits& limits = strategy.sim.limits;
    table->read_integer("throttle_rate", limits.throttle_rate, 1, 1'000'000'000);
    table->read_integer("throttle_burst", limits.throttle_burst, 1, 1'000'000'000);
    table->read_integer("max_order_quantity", limits.max_order_quantity, 1, 999'999);
    table->read_integer("max_open_orders", limits.max_open_orders, 1, 1'000'000);
    table->read_integer("max_position", limits.max_position, 0, kMaxPosition);
    strategy.live.limits = limits;
  }
  if (const TomlValue* table = parent.find_value("limits")) apply_limits(*table, strategy.limits);
}

std::vector<StrategySpec> parse_strategies(const TomlValue& entries, const StrategyTemplate& defaults) {
  StrategyExpander expander;
  for (const TomlValue& entry : entries.get_elements()) {
    StrategyTemplate base = defaults;
    StrategySpec& strategy = base.strategy;
    strategy.location = entry.get_location();
    parse_identity(entry, strategy);
    apply_inherited_tables(entry, base);
    StrategyConfig& config = strategy.sim.strategy;
    strategy.base_name = sanitize_name(config.name);
    entry.read_time_of_day("start_time", config.start_time);
    config.start_time = std::max(config.start_time, defaults.strategy.sim.strategy.start_time);
    if (const TomlValue* fee = entry.find_value("maker_fee")) config.maker_fee = parse_dollars(*fee, 1e6, -1, 1);
    if (const TomlValue* fee = entry.find_value("taker_fee")) config.taker_fee = parse_dollars(*fee, 1e6, -1, 1);
    expander.expand_entry(entry, base, find_dimensions(entry));
    entry.check_unknown_keys();
  }
  std::vector<StrategySpec> strategies = expander.take_strategies();
  check_limited_symbols(strategies);
  return strategies;
}

FirmLimits parse_firm_limits(const TomlValue& table, std::span<const StrategySpec> strategies) {
  constexpr std::int64_t kMaxFirmCount = 1'000'000'000'000;
  FirmLimits limits;
  table.read_integer("max_peak_position", limits.max_peak_position, 0, kMaxFirmCount);
  table.read_integer("max_self_crosses", limits.max_self_crosses, 0, kMaxFirmCount);
  if (const TomlValue* value = table.find_value("max_peak_notional")) {
    limits.max_peak_notional = parse_dollars(*value, kDollar, 0, 1e11);
    for (const StrategySpec& strategy : strategies) check_notional_prices(*value, strategy);
  }
  return limits;
}

}  // namespace lomond
