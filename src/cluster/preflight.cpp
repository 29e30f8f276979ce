#include "cluster/preflight.h"

#include <unistd.h>

#include "base/codec.h"
#include "cluster/fault_schedule.h"
#include "cluster/placement.h"
#include "io/process.h"
#include "runtime/strategy_loader.h"
#include "spec/tape_check.h"

namespace lomond {
namespace {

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
  check_against_tape(spec);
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
