#include "cluster/control/preflight.h"

#include <unistd.h>

#include <list>
#include <numeric>

#include "adapters/isolation/shared_page.h"
#include "base/codec.h"
#include "base/parallel.h"
#include "cluster/control/strategy_limits.h"
#include "runtime/loading/build_collector.h"
#include "runtime/loading/strategy_loader.h"
#include "runtime/strategy/strategy_runner.h"
#include "runtime/stream/halt_error.h"
#include "spec/strategy_rejection.h"
#include "spec/strategy_spec.h"

namespace lomond {
namespace {

constexpr int kCheckMonitorDescriptor = kFirstInheritedDescriptor;
constexpr int kCheckErrorDescriptor = kFirstInheritedDescriptor + 1;
constexpr int kCheckTraceDescriptor = kFirstInheritedDescriptor + 2;

// Bounds the memory and descriptors of constructors that wait.
constexpr std::size_t kMaxWaitingCheckCount = 64;

struct CheckRequest {
  StrategyConfig config;  // Its build is the original file.
  std::vector<Bytes> shared_inputs;
};

std::string read_from_start(const FileDescriptor& file) {
  lseek(file.get(), 0, SEEK_SET);
  return read_all(file.get());
}

struct ConstructorResult {
  std::string error;
  bool has_returned = true;  // A crash or a hang is no error here: the run reports it with its call.
  std::vector<std::string> created_paths;
};

// Runs one constructor in a child process.
class ConstructorCheck {
 public:
  ConstructorCheck(EventLoop& loop, StrategyLimits limits, StrategySpec& strategy, ConstructorResult& result)
      : process_(loop, *monitor_, limits, [](const std::string&) {}) {
    CheckRequest request{strategy.sim.strategy, export_shared_inputs(list_shared_inputs(strategy.sim.strategy))};
    request.config.build = strategy.build_path;
    const Path entry_path = get_entry_path(strategy.build_path, request.config.kind == StrategyKind::kPython);
    const ChildOptions options{{"internal-check", request.config.name},
                               encode_value(request),
                               {monitor_.get_descriptor(), error_file_.get(), trace_file_.get()}};
    process_.start_process(options, [this, &strategy, &result, entry_path](const ProcessExit& process_exit) {
      result = {read_from_start(error_file_), get_call_kind(process_exit.call) != CallKind::kConstructor};
      ConstructorTrace trace = decode_constructor_trace(read_from_start(trace_file_), entry_path);
      strategy.loaded_paths = std::move(trace.loaded_paths);
      strategy.sim.strategy.installed_packages = strategy.live.strategy.installed_packages = trace.installed_packages;
      result.created_paths = std::move(trace.created_paths);
    });
  }

  StrategyProcess& get_process() { return process_; }

 private:
  FileDescriptor error_file_ = create_memory_file(0);
  FileDescriptor trace_file_ = create_memory_file(0);
  SharedPage<CallMonitor> monitor_;
  StrategyProcess process_;
};

std::string find_input_error(const auto& action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

// Keeps every core busy: a constructor that waits, for a database for example, lets another one start.
void run_constructors(RunSpec& spec, const std::vector<std::size_t>& indices, std::vector<ConstructorResult>& results) {
  EventLoop loop;
  std::list<ConstructorCheck> checks;
  std::size_t waiting_count = 0;
  Timer limit_check(loop, [&] {
    waiting_count = 0;
    for (ConstructorCheck& check : checks) {
      StrategyProcess& process = check.get_process();
      process.enforce_limits();
      if (process.is_running() && !read_call_activity(process.get_pid()).is_runnable) ++waiting_count;
    }
  });
  limit_check.schedule_periodic(HangDetector::kCheckInterval);
  const auto handle_events = [&] {
    loop.run_once();
    checks.remove_if([](ConstructorCheck& check) { return !check.get_process().is_running(); });
  };
  for (const std::size_t index : indices) {
    StrategySpec& strategy = spec.strategies[index];
    if (strategy.build_path.empty()) {
      results[index].error = find_input_error([&] { load_strategy(strategy.sim.strategy, {}); });
      continue;
    }
    while (checks.size() >= get_core_count() + std::min(waiting_count, kMaxWaitingCheckCount)) handle_events();
    checks.emplace_back(loop, get_strategy_limits(spec.cluster, strategy.sim.strategy), strategy, results[index]);
  }
  while (!checks.empty()) handle_events();
}

// A constructor may read the cache that it has just written when it runs again, as it does for a resume.
bool can_build_grow(StrategySpec strategy, const ConstructorResult& result) {
  if (result.created_paths.empty() || !result.error.empty() || !result.has_returned) return false;
  try {
    const std::string name = collect_strategy_build(strategy).name;
    std::ranges::copy(result.created_paths, std::back_inserter(strategy.loaded_paths));
    return collect_strategy_build(strategy).name != name;
  } catch (const InputError&) {
    return false;  // name_build reports it.
  }
}

// `names` has the earlier results by their sources, because the strategies of a sweep mostly share one build.
void name_build(StrategySpec& strategy, std::map<Bytes, std::string>& names) {
  std::vector<Parameter> files = strategy.sim.strategy.parameters;
  std::erase_if(files, [](const Parameter& parameter) { return !read_parameter_file(parameter); });
  std::string& name =
      names[encode_value(strategy.build_path, strategy.sim.strategy.kind, strategy.loaded_paths, files)];
  if (name.empty()) name = collect_strategy_build(strategy).name;
  strategy.sim.strategy.build = strategy.live.strategy.build = name;
}

// Lets each check recognize the packages with which the run started; see list_installed_packages.
void copy_stored_packages(const Path& output_directory, RunSpec& spec) {
  std::vector<StrategySpec> stored_strategies;
  try {
    const Path path = output_directory / kRunRecordFile;
    stored_strategies = decode_run_record(to_bytes(read_file(path)), path).spec.strategies;
  } catch (const Error&) {
    return;  // There is no run, or the resume reports its damage.
  }
  const auto get_name = [](const StrategySpec& strategy) { return strategy.sim.strategy.name; };
  for (StrategySpec& strategy : spec.strategies) {
    const auto stored = std::ranges::find(stored_strategies, get_name(strategy), get_name);
    if (stored != stored_strategies.end())
      strategy.sim.strategy.installed_packages = stored->sim.strategy.installed_packages;
  }
}

}  // namespace

void check_strategies(RunSpec& spec, const Path& output_directory) {
  raise_descriptor_limit();
  copy_stored_packages(output_directory, spec);
  std::vector<ConstructorResult> results(spec.strategies.size());
  std::vector<std::size_t> indices(results.size());
  std::iota(indices.begin(), indices.end(), 0);
  run_constructors(spec, indices, results);
  std::erase_if(indices, [&](std::size_t index) { return !can_build_grow(spec.strategies[index], results[index]); });
  run_constructors(spec, indices, results);
  std::map<Bytes, std::string> build_names;
  StrategyErrors errors;
  bool has_valid_strategy = false;
  for (StrategySpec& strategy : spec.strategies) {
    auto& [error, has_returned, created_paths] = results[errors.size()];
    strategy.has_constructor_failed = !error.empty();
    if (error.empty() && !strategy.build_path.empty())
      error = find_input_error([&] { name_build(strategy, build_names); });
    errors.push_back(error.empty() ? "" : fmt::format("{}: {}", strategy.location, error));
    has_valid_strategy |= has_returned && error.empty();
  }
  for (const std::string& error : errors) {
    if (!has_valid_strategy && !error.empty()) throw InputError("{}", error);
  }
  reject_strategies(spec, errors);
}

void run_strategy_check_process() {
  configure_strategy_process();
  const auto request = decode_value<CheckRequest>(to_bytes(read_all(STDIN_FILENO)));
  import_shared_inputs(request.shared_inputs);
  const SharedPage<CallMonitor> page{FileDescriptor(kCheckMonitorDescriptor)};
  CallMonitor& monitor = *page;
  std::unique_ptr<Strategy> strategy;
  try {
    strategy = construct_strategy([&] { return trace_strategy(request.config, kCheckTraceDescriptor); }, monitor);
  } catch (const HaltError& error) {
    write_all(kCheckErrorDescriptor, to_bytes(std::string_view(error.what())));
  }
  // Destroying a Python strategy would run its exit handlers, although it has seen no event.
  if (request.config.kind != StrategyKind::kPython) destroy_strategy(std::move(strategy), 0, monitor);
  exit_strategy_process(monitor);
}

}  // namespace lomond
