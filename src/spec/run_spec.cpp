#include "spec/run_spec.h"

#include <set>

#include "base/text/suggestion.h"
#include "base/text/text.h"
#include "base/text/units.h"
#include "spec/strategy_selection.h"
#include "spec/strategy_spec.h"

namespace lomond {
namespace {

constexpr std::int64_t kMaxNodeCount = 1'000;  // Per role.
constexpr std::size_t kMaxFaultEventCount = 10'000;
constexpr std::size_t kMaxSessionCount = 1'000;
constexpr std::size_t kMaxUsernameLength = 6;  // The width of the SoupBinTCP field.
constexpr Duration kMaxWallDuration = 3'600 * kSecond;

std::span<const TomlValue> get_limited_elements(const TomlValue& parent, std::string_view key, std::size_t max_count) {
  const TomlValue* list = parent.find_value(key);
  if (list == nullptr) return {};
  if (list->get_elements().size() <= max_count) return list->get_elements();
  throw list->make_error("'{}' exceeds the limit of {} entries", key, max_count);
}

std::string resolve_tape_path(const TomlValue& root, const SpecOverrides& overrides) {
  if (!overrides.tape) {
    const TomlValue& tape = root.get_value("tape");
    return overrides.is_local_tape_required ? tape.get_file_path() : tape.get_path();
  }
  root.find_value("tape");  // Makes the key known.
  return std::filesystem::absolute(*overrides.tape);
}

ClusterShape parse_cluster(const TomlValue& table) {
  ClusterShape shape;
  table.read_integer("engines", shape.engines, 1, kMaxNodeCount);
  table.read_integer("gateways", shape.gateways, 1, kMaxNodeCount);
  table.read_integer("hosts", shape.hosts, 1, kMaxNodeCount);
  table.read_integer("batch_size", shape.batch_size, 1, 1'000'000);
  table.read_integer("journal_groups", shape.journal_groups, 1, kMaxNodeCount / 3);
  table.read_integer("slice_messages", shape.slice_messages, 1, 16'000'000);
  table.read_integer("window_slices", shape.window_slices, 1, 1'000'000);
  table.read_integer("checkpoint_slices", shape.checkpoint_slices, 1, 1'000'000'000);
  if (const TomlValue* feed = table.find_value("feed")) shape.is_unicast = feed->get_choice({"multicast", "unicast"});
  table.read_duration("failure_timeout", shape.failure_timeout, 10 * kMillisecond, kMaxWallDuration);
  table.read_duration("callback_timeout", shape.callback_timeout, 10 * kMillisecond, kMaxWallDuration);
  table.read_integer("strategy_memory_mib", shape.strategy_memory_mib, 64, 100'000'000);
  table.read_integer("strategy_log_mib", shape.strategy_log_mib, 1, 100'000'000);
  if (const TomlValue* predictor = table.find_value("predictor")) shape.has_predictors = predictor->get_boolean();
  return shape;
}

WallClockConfig parse_wall_clock(const TomlValue& table) {
  WallClockConfig wall;
  table.read_number("speed", wall.speed, 0.001, 1'000'000);
  table.read_duration("tick", wall.tick, 100 * kMicrosecond, kSecond);
  table.read_time_of_day("start_time", wall.start_time);
  table.read_time_of_day("end_time", wall.end_time);
  if (wall.end_time > wall.start_time) return wall;
  throw table.get_value("end_time").make_error("'end_time' must be after {}", format_time_of_day(wall.start_time));
}

// Checks the role in a node name. Whether the node exists is known only when the cluster's shape is.
std::string parse_fault_node(const TomlValue& node, FaultAction action) {
  std::vector<std::string> roles = {"sequencer", "journal", "engine", "gateway", "host", "coordinator", "publisher"};
  if (action == FaultAction::kKillWorker) roles = {"host"};
  if (action >= FaultAction::kWipeDisk) roles = {"journal"};
  const std::string name = to_lowercase(node.get_string());
  if (std::ranges::any_of(roles, [&](const std::string& role) { return name.find(role) != name.npos; })) return name;
  throw node.make_error("the action does not apply to node {}{}", quote_text(name),
                        suggest_or_list_names(name.substr(0, name.find('-')), roles));
}

FaultEvent parse_fault_event(const TomlValue& table) {
  const std::vector<std::string> action_names = {// In the order of FaultAction.
                                                 "kill",           "kill_worker",   "pause",      "partition",
                                                 "block_send",     "block_receive", "reset",      "wipe_disk",
                                                 "roll_back_disk", "slow_disk",     "power_loss", "stall_disk"};
  FaultEvent event;
  event.action = static_cast<FaultAction>(table.get_value("action").get_choice(action_names));
  event.node = parse_fault_node(table.get_value("node"), event.action);
  table.read_number("progress", event.progress, 0, 1);
  table.read_time_of_day("time", event.time);
  table.read_duration("delay", event.delay, 0, kMaxWallDuration);
  table.read_duration("duration", event.duration, 1, kMaxWallDuration);
  return event;
}

void apply_faults(const TomlValue& table, FaultConfig& faults) {
  table.read_number("packet_loss", faults.packets.loss, 0, 1);
  table.read_number("packet_burst_loss", faults.packets.burst_loss, 0, 1);
  table.read_integer("packet_burst_length", faults.packets.burst_length, 1, 1'000'000);
  table.read_number("packet_duplication", faults.packets.duplication, 0, 1);
  table.read_number("packet_reordering", faults.packets.reordering, 0, 1);
  table.read_integer("random_events", faults.random_events, 0, kMaxFaultEventCount);
  table.read_integer("seed", faults.seed, 0, INT64_MAX);
  for (const TomlValue& event : get_limited_elements(table, "event", kMaxFaultEventCount)) {
    faults.events.push_back(parse_fault_event(event));
  }
}

std::vector<OutsideSession> parse_sessions(const TomlValue& root) {
  std::vector<OutsideSession> sessions;
  for (const TomlValue& table : get_limited_elements(root, "session", kMaxSessionCount)) {
    const TomlValue& value = table.get_value("username");
    const std::string& username = value.get_string();
    const auto is_valid = [](unsigned char character) { return std::isalnum(character) != 0; };
    if (username.empty() || username.size() > kMaxUsernameLength || !std::ranges::all_of(username, is_valid)) {
      throw value.make_error("'username' must have 1 to {} letters or digits, not {}", kMaxUsernameLength,
                             quote_text(username));
    }
    const auto get_login_name = [](const OutsideSession& session) { return to_uppercase(session.username); };
    if (std::ranges::count(sessions, to_uppercase(username), get_login_name) > 0) {
      throw value.make_error("the username '{}' is already used; usernames are case-insensitive", username);
    }
    const TomlValue* password_file = table.find_value("password_file");
    sessions.push_back({username, password_file ? password_file->get_file_path().string() : ""});
    if (const TomlValue* protocol = table.find_value("protocol")) {
      std::vector<std::string> names;
      for (const OuchCodec& codec : kOuchCodecs) names.emplace_back(codec.protocol);
      sessions.back().version = static_cast<OuchVersion>(protocol->get_choice(names));
    }
  }
  return sessions;
}

StrategyTemplate parse_strategy_defaults(const TomlValue& root, const RunSpec& spec) {
  SessionConfig session;
  session.strategy.symbols.is_all = true;
  session.strategy.seed = session.environment_seed = spec.seed;
  session.strategy.start_time = spec.get_clock_config().start_time;
  StrategyTemplate defaults{{.sim = session, .live = session}};
  defaults.strategy.live.clock = spec.clock;
  apply_inherited_tables(root, defaults);
  return defaults;
}

void select_strategies(std::vector<StrategySpec>& strategies, const std::vector<std::string>& patterns) {
  BaseNames base_names;
  for (const StrategySpec& strategy : strategies) base_names[strategy.sim.strategy.name] = strategy.base_name;
  std::set<std::string> names;
  for (const std::string& pattern : patterns)
    std::ranges::copy(select_strategy_names(base_names, pattern), std::inserter(names, names.end()));
  std::erase_if(strategies, [&](const StrategySpec& strategy) { return !names.contains(strategy.sim.strategy.name); });
}

}  // namespace

SharedInputSet list_shared_inputs(const RunSpec& spec) {
  SharedInputSet inputs;
  for (const StrategySpec& strategy : spec.strategies) {
    inputs.merge(list_shared_inputs(strategy.sim));
    inputs.merge(list_shared_inputs(strategy.live));
  }
  return inputs;
}

RunSpec load_run_spec(const Path& path, const SpecOverrides& overrides) {
  TomlValue root = TomlValue::load_file(path);
  if (!overrides.is_strategy_required) root.remove_value("strategy");
  // A strategy's parameters may have any name.
  for (const char* key : {"tape", "clock"}) root.check_misplaced_key(key, "parameters");
  if (!overrides.tape && root.find_value("tape") == nullptr) root.check_misplaced_key("tape");
  RunSpec spec;
  spec.text = decode_text_file(read_file(path));
  root.read_integer("seed", spec.seed, 0, INT64_MAX);
  spec.faults.seed = spec.seed = overrides.seed.value_or(spec.seed);
  if (const TomlValue* clock = root.find_value("clock")) {
    spec.clock = static_cast<ClockMode>(clock->get_choice({"virtual", "wall"}));
  }
  if (const TomlValue* table = root.find_value("wall")) spec.wall = parse_wall_clock(*table);
  if (const TomlValue* table = root.find_value("cluster")) spec.cluster = parse_cluster(*table);
  spec.cluster.engines = overrides.engines.value_or(spec.cluster.engines);
  if (const TomlValue* table = root.find_value("faults")) apply_faults(*table, spec.faults);
  spec.sessions = parse_sessions(root);

  const StrategyTemplate defaults = parse_strategy_defaults(root, spec);
  spec.venue = defaults.strategy.live.limits;
  spec.session_limits = defaults.strategy.limits;
  spec.feed_loss = defaults.strategy.live.environment.feed_loss;
  if (const TomlValue* entries = root.find_value("strategy")) spec.strategies = parse_strategies(*entries, defaults);
  if (const TomlValue* firm = root.find_value("firm"))
    spec.firm_limits = parse_firm_limits(firm->get_value("limits"), spec.strategies);
  spec.tape_path = resolve_tape_path(root, overrides);
  root.check_unknown_keys();
  if (spec.strategies.empty() && overrides.is_strategy_required) {
    throw root.make_error(
        "the spec has no strategy; add a [[strategy]] table with type = \"market_maker\", for example");
  }
  if (!overrides.strategies.empty() && overrides.is_strategy_required)
    select_strategies(spec.strategies, overrides.strategies);
  return spec;
}

}  // namespace lomond
