#include "cluster/preflight.h"

#include <unistd.h>

#include <set>

#include "base/codec.h"
#include "base/suggestion.h"
#include "cluster/fault_schedule.h"
#include "cluster/placement.h"
#include "io/process.h"
#include "protocol/itch.h"
#include "runtime/strategy_loader.h"
#include "strategies/order_script.h"
#include "tape/tape_reader.h"

namespace lomond {
namespace {

// Calls visitor(symbol, origin) for the strategy's symbols and those of its order script. `origin` is empty, or the
// script's file and line.
void visit_symbols(const StrategyConfig& config, const std::function<void(Symbol, const std::string&)>& visitor) {
  for (const Symbol symbol : config.symbols.symbols) visitor(symbol, "");
  if (config.kind != StrategyKind::kBundled || config.build != "scripted") return;
  for (const Parameter& parameter : config.parameters) {
    if (!parameter.file_content) continue;
    const auto& file_name = std::get<std::string>(parameter.value);
    for (const ScriptRow& row : parse_order_script(*parameter.file_content, file_name)) {
      if (row.action == ScriptAction::kSubmit) visitor(row.symbol, fmt::format("{}:{}: ", file_name, row.line_number));
    }
  }
}

// Reads the tape only until every symbol has appeared, which is usually its first block.
void check_symbols(const RunSpec& spec) {
  std::set<std::uint64_t> missing;
  for (const StrategySpec& strategy : spec.strategies) {
    const StrategyConfig& config = strategy.sim.strategy;
    visit_symbols(config, [&](Symbol symbol, const std::string& origin) {
      missing.insert(symbol.get_bits());
      if (origin.empty() || config.symbols.is_all || std::ranges::count(config.symbols.symbols, symbol) > 0) return;
      throw InputError("{}: strategy '{}': {}'{}' is not among the strategy's symbols", strategy.location, config.name,
                       origin, symbol.get_text());
    });
  }
  std::vector<std::string> listed;
  TapeReader reader(spec.tape_path);
  while (const auto block = reader.read_block()) {
    for (const itch::MessageView message : itch::MessageRange(block->bytes)) {
      if (message.get_type() != itch::kStockDirectory) continue;
      missing.erase(message.get_symbol().get_bits());
      listed.emplace_back(message.get_symbol().get_text());
    }
    if (missing.empty()) return;
  }
  for (const StrategySpec& strategy : spec.strategies) {
    visit_symbols(strategy.sim.strategy, [&](Symbol symbol, const std::string& origin) {
      if (!missing.contains(symbol.get_bits())) return;
      const std::string suggestion = suggest_name(symbol.get_text(), listed);
      throw InputError("{}: strategy '{}': {}the tape does not list the symbol '{}'{}", strategy.location,
                       strategy.sim.strategy.name, origin, symbol.get_text(),
                       suggestion.empty() ? "; `lomond tape info` shows its symbols" : suggestion);
    });
  }
}

// A constructor that crashes or hangs is not an input error: the run halts that strategy alone.
void check_strategies(const RunSpec& spec) {
  EventLoop loop;
  const FileDescriptor message = create_memory_file(0);
  bool has_ended = false;
  ChildProcess child(loop, {{"internal-check"}, encode_value(spec.strategies), {message.get()}},
                     [&](int) { has_ended = true; });
  Timer timeout(loop, [&] { has_ended = true; });
  timeout.schedule_once(spec.cluster.callback_timeout);
  while (!has_ended) loop.run_once();
  lseek(message.get(), 0, SEEK_SET);
  if (const std::string text = read_all(message.get()); !text.empty()) throw InputError("{}", text);
}

}  // namespace

void check_run_inputs(const RunSpec& spec) {
  check_strategies(spec);
  check_symbols(spec);
}

void check_cluster(const RunSpec& spec, RunKind kind, const Path& cluster_file) {
  const std::vector<NodeSpec> topology = build_topology({.kind = kind, .spec = spec});
  const FaultSchedule schedule(spec.faults, topology);
  if (cluster_file.empty()) return;
  const std::vector<MachineSpec> machines = load_cluster_file(cluster_file).machines;
  try {
    std::vector<MachineIndex> placement;
    place_nodes(topology, machines, std::vector<bool>(machines.size()), placement);
  } catch (const Error& error) {
    throw InputError("{}: {}", cluster_file.string(), error.what());
  }
}

void run_strategy_check_process() {
  for (StrategySpec& strategy : decode_value<std::vector<StrategySpec>>(to_bytes(read_all(STDIN_FILENO)))) {
    StrategyConfig& config = strategy.sim.strategy;
    if (config.kind != StrategyKind::kBundled) config.build = strategy.build_path;
    try {
      load_strategy(config, {});
    } catch (const InputError& error) {
      return write_all(kFirstInheritedDescriptor, to_bytes(fmt::format("{}: {}", strategy.location, error.what())));
    }
  }
}

}  // namespace lomond
