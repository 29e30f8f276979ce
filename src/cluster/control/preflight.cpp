#include "cluster/control/preflight.h"

#include <unistd.h>

#include "base/codec.h"
#include "cluster/control/strategy_limits.h"
#include "io/process.h"
#include "runtime/halt_error.h"
#include "runtime/strategy_loader.h"
#include "runtime/strategy_runner.h"

namespace lomond {
namespace {

struct CheckRequest {
  std::vector<StrategySpec> strategies;
  std::vector<Bytes> shared_inputs;
};

struct CheckPage {
  CallMonitor monitor;
  std::size_t next_strategy_index = 0;
};

}  // namespace

// A constructor or destructor that crashes or hangs is not an input error: the run reports that strategy, and another
// process checks the remaining ones.
void check_strategies(const RunSpec& spec) {
  EventLoop loop;
  const FileDescriptor message = create_memory_file(0);
  const FileDescriptor page_file = create_memory_file(sizeof(CheckPage));
  const SharedMapping mapping(page_file.get(), true);
  CheckPage& page = *std::construct_at(mapping.get_data<CheckPage>());
  const ChildOptions options{
      {"internal-check"},
      encode_value(CheckRequest{spec.strategies, export_shared_inputs(list_shared_inputs(spec))}),
      {message.get(), page_file.get()}};
  StrategyProcess process(loop, page.monitor, get_strategy_limits(spec.cluster), [](const std::string&) {});
  while (page.next_strategy_index < spec.strategies.size()) {
    const std::size_t first_index = page.next_strategy_index;
    process.run_to_exit(options);
    // The entries that follow with the same build would each cost another timeout.
    std::size_t& index = page.next_strategy_index;
    index = std::clamp(index, first_index + 1, spec.strategies.size());
    while (index < spec.strategies.size() && spec.strategies[index].build_path == spec.strategies[index - 1].build_path)
      ++index;
  }
  lseek(message.get(), 0, SEEK_SET);
  if (const std::string text = read_all(message.get()); !text.empty()) throw InputError("{}", text);
}

void run_strategy_check_process() {
  configure_strategy_process();
  auto [strategies, shared_inputs] = decode_value<CheckRequest>(to_bytes(read_all(STDIN_FILENO)));
  import_shared_inputs(shared_inputs);
  const SharedMapping mapping(kFirstInheritedDescriptor + 1, true);
  CheckPage& page = *mapping.get_data<CheckPage>();
  while (page.next_strategy_index < strategies.size()) {
    StrategySpec& strategy = strategies[page.next_strategy_index++];
    StrategyConfig& config = strategy.sim.strategy;
    if (config.kind != StrategyKind::kBundled) config.build = strategy.build_path;
    try {
      destroy_strategy(construct_strategy([&] { return load_strategy(config, {}); }, page.monitor), 0, page.monitor);
    } catch (const HaltError& error) {
      write_all(kFirstInheritedDescriptor, to_bytes(fmt::format("{}: {}", strategy.location, error.what())));
      page.next_strategy_index = strategies.size();
    }
  }
  std::fflush(nullptr);
  _exit(0);  // No limit applies to a plugin's static destructors.
}

}  // namespace lomond
