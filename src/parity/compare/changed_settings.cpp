#include "parity/compare/changed_settings.h"

#include <boost/pfr/tuple_size.hpp>
#include <map>
#include <set>

#include "strategy_package/build_change.h"
#include "strategy_package/installed_packages.h"

namespace lomond {
namespace {

static_assert(boost::pfr::tuple_size_v<SessionConfig> == 6 && boost::pfr::tuple_size_v<StrategyConfig> == 13 &&
                  boost::pfr::tuple_size_v<VenueLimits> == 5 && boost::pfr::tuple_size_v<EnvironmentConfig> == 8 &&
                  boost::pfr::tuple_size_v<StartingPosition> == 3,
              "a new setting needs its key in one of the lists below");

void append_key_if(bool is_changed, std::string_view key, std::string& keys) {
  if (is_changed) keys += fmt::format("{}{}", keys.empty() ? "" : ", ", key);
}

bool have_same_symbols(const SessionPair& sessions) {
  const auto collect_symbols = [](const SessionScan* session) {
    const SymbolSelection& selection = session->get_config().strategy.symbols;
    std::set<std::uint64_t> symbols;
    for (const Symbol symbol : selection.symbols) symbols.insert(symbol.get_bits());
    return std::pair(selection.is_all, symbols);
  };
  return collect_symbols(sessions[0]) == collect_symbols(sessions[1]);
}

bool have_same_starting_values(const SessionPair& sessions, std::int64_t StartingPosition::* member) {
  const auto collect_values = [&](const SessionScan* session) {
    std::map<std::uint64_t, std::int64_t> values;
    for (const StartingPosition& position : session->get_config().strategy.starting_positions) {
      if (position.*member != 0) values[position.symbol.get_bits()] = position.*member;
    }
    return values;
  };
  return collect_values(sessions[0]) == collect_values(sessions[1]);
}

Path locate_build(const SessionScan& session) {
  return session.run->get_location().builds_directory / session.get_config().strategy.build;
}

}  // namespace

std::string list_strategy_changes(const SessionPair& sessions) {
  const StrategyConfig& left = sessions[0]->get_config().strategy;
  const StrategyConfig& right = sessions[1]->get_config().strategy;
  std::string keys;
  append_key_if(left.kind != right.kind || left.build != right.build, "build", keys);
  append_key_if(left.build == right.build && sessions[0]->run != sessions[1]->run &&
                    has_reordered_data_files(locate_build(*sessions[0]), locate_build(*sessions[1])),
                "the times of the build's data files", keys);
  append_key_if(left.python_executable != right.python_executable, "python_executable", keys);
  append_key_if(!have_same_program(sessions), "build of lomond", keys);
  // Earlier builds of lomond hashed only a package's code, so their hashes can differ for an unchanged package.
  for (const std::string& name : list_changed_packages(left, right))
    append_key_if(true, fmt::format("{}installed package '{}'", have_same_program(sessions) ? "" : "possibly ", name),
                  keys);
  for (const Parameter& parameter : left.parameters) {
    append_key_if(std::ranges::count(right.parameters, parameter) == 0, "parameter '" + parameter.name + "'", keys);
  }
  for (const Parameter& parameter : right.parameters) {
    append_key_if(std::ranges::count(left.parameters, parameter.name, &Parameter::name) == 0,
                  "parameter '" + parameter.name + "'", keys);
  }
  // The order assigns the instrument identifiers.
  append_key_if(left.symbols != right.symbols, have_same_symbols(sessions) ? "order of symbols" : "symbols", keys);
  append_key_if(left.start_time != right.start_time, "start_time", keys);
  const bool is_same_order = std::ranges::equal(left.starting_positions, right.starting_positions, {},
                                                &StartingPosition::symbol, &StartingPosition::symbol);
  append_key_if(!is_same_order || !have_same_starting_positions(sessions), "starting_positions", keys);
  append_key_if(!have_same_starting_values(sessions, &StartingPosition::price), "starting_prices", keys);
  append_key_if(left.maker_fee != right.maker_fee, "maker_fee", keys);
  append_key_if(left.taker_fee != right.taker_fee, "taker_fee", keys);
  append_key_if(left.seed != right.seed, "seed", keys);
  append_key_if(left.random_name != right.random_name, "the numbers of draw_random", keys);
  return keys;
}

std::string list_venue_changes(const SessionPair& sessions) {
  const VenueLimits& left = sessions[0]->get_config().limits;
  const VenueLimits& right = sessions[1]->get_config().limits;
  std::string keys;
  append_key_if(left.throttle_rate != right.throttle_rate, "throttle_rate", keys);
  append_key_if(left.throttle_burst != right.throttle_burst, "throttle_burst", keys);
  append_key_if(left.max_order_quantity != right.max_order_quantity, "max_order_quantity", keys);
  append_key_if(left.max_open_orders != right.max_open_orders, "max_open_orders", keys);
  append_key_if(left.max_position != right.max_position, "max_position", keys);
  const bool is_position_limited = left.max_position != 0 || right.max_position != 0;
  append_key_if(is_position_limited && !have_same_starting_positions(sessions),
                "the starting_positions that max_position counts", keys);
  return keys;
}

std::string list_environment_changes(const SessionPair& sessions) {
  const Sides<const SessionConfig*> configs{&sessions[0]->get_config(), &sessions[1]->get_config()};
  const EnvironmentConfig& left = configs[0]->environment;
  const EnvironmentConfig& right = configs[1]->environment;
  std::string keys;
  if (configs[0]->clock != configs[1]->clock) {
    keys = "clock";
  } else if (configs[0]->has_stamps()) {
    // Within one run, a replay inherits the stamps of the live session.
    append_key_if(sessions[0]->run != sessions[1]->run, "the recorded delays, which depend on speed and tick", keys);
  } else {
    append_key_if(left.order_delay != right.order_delay, "order_delay", keys);
    append_key_if(left.report_delay != right.report_delay, "report_delay", keys);
    append_key_if(left.feed_delay != right.feed_delay, "feed_delay", keys);
    append_key_if(left.feed_loss != right.feed_loss, "feed_loss", keys);
    append_key_if(left.recovery_delay != right.recovery_delay, "recovery_delay", keys);
    append_key_if(left.timer_delay != right.timer_delay, "timer_delay", keys);
    append_key_if(left.compute_delay != right.compute_delay, "compute_delay", keys);
    append_key_if(configs[0]->environment_seed != configs[1]->environment_seed, "seed", keys);
    append_key_if(configs[0]->get_delay_name() != configs[1]->get_delay_name(), "share_delays", keys);
  }
  append_key_if(left.clock_offset != right.clock_offset, "clock_offset", keys);
  return keys;
}

bool have_same_subscription(const SessionPair& sessions) {
  return have_same_symbols(sessions) &&
         sessions[0]->get_config().strategy.start_time == sessions[1]->get_config().strategy.start_time;
}

bool have_same_starting_positions(const SessionPair& sessions) {
  return have_same_starting_values(sessions, &StartingPosition::quantity);
}

bool has_upgraded_random_key(const SessionPair& sessions) {
  return !have_same_program(sessions) && sessions[0]->get_config().strategy.random_name.empty() !=
                                             sessions[1]->get_config().strategy.random_name.empty();
}

bool have_different_build_copies(const SessionPair& sessions) {
  const Path left = locate_build(*sessions[0]);
  const Path right = locate_build(*sessions[1]);
  try {
    return left.filename() == right.filename() && have_different_file_metadata(left, right);
  } catch (const std::exception&) {
    return false;
  }
}

bool have_same_environment(const SessionPair& sessions) { return list_environment_changes(sessions).empty(); }

}  // namespace lomond
