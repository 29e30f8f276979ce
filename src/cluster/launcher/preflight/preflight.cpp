#include "cluster/launcher/preflight/preflight.h"

#include <unistd.h>

#include <list>
#include <numeric>

#include "adapters/isolation/python_templates.h"
#include "adapters/isolation/shared_page.h"
#include "base/codec.h"
#include "base/diagnostic.h"
#include "base/parallel.h"
#include "cluster/launcher/preflight/stored_builds.h"
#include "cluster/launcher/preflight/transfer_size.h"
#include "cluster/supervisor/strategy_limits.h"
#include "io/mapped_file.h"
#include "io/temporary_directory.h"
#include "runtime/strategy/strategy_runner.h"
#include "runtime/stream/halt_error.h"
#include "spec/strategy_rejection.h"
#include "spec/strategy_spec.h"
#include "strategy_package/absolute_paths.h"
#include "strategy_package/build_collector.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

constexpr int kCheckMonitorDescriptor = kFirstInheritedDescriptor;
constexpr int kCheckErrorDescriptor = kFirstInheritedDescriptor + 1;
constexpr int kCheckTraceDescriptor = kFirstInheritedDescriptor + 2;
constexpr int kCheckReportDescriptor = kFirstInheritedDescriptor + 3;

// Bounds the memory and descriptors of constructors that wait.
constexpr std::size_t kMaxWaitingCheckCount = 64;
// A check ends at the second crash or timeout, like a session, or after this many attempts.
constexpr int kMaxCheckAttemptCount = 8;

struct PreflightRequest {
  StrategyConfig config;  // Its build is the original file.
  std::vector<Bytes> shared_inputs;
  LoadTrace earlier_trace;  // It has the globs of `files`.
};

std::string read_from_start(const FileDescriptor& file) {
  lseek(file.get(), 0, SEEK_SET);
  return read_all(file.get());
}

struct ConstructorResult {
  std::string error;
  // Why the constructor neither returned nor threw. A crash or a hang is no error here: the run reports it with its
  // call.
  std::optional<ProcessExit> interruption;
};

bool is_constructor_interrupted(const ProcessExit& process_exit) {
  if (process_exit.call != CallMonitor::kNoCall) return get_call_kind(process_exit.call) == CallKind::kConstructor;
  // A kill between the calls can precede the write of the constructor's error.
  return process_exit.kind == ProcessExit::Kind::kOutsideKill || process_exit.last_call == CallMonitor::kNoCall;
}

void set_installed_packages(StrategySpec& strategy, const std::vector<InstalledPackage>& packages) {
  strategy.sim.strategy.installed_packages = strategy.live.strategy.installed_packages = packages;
}

// Of an earlier construction, it keeps the writes, and the hashes of the files that only it has read.
void update_trace(StrategySpec& strategy, LoadTrace trace, const LoadTrace& reported_trace) {
  using enum TraceKind;
  for (const Path& path : list_trace_paths(strategy.loaded_paths, kRead)) {
    if (!has_trace_entry(trace, kRead, path)) trace.push_back(make_fingerprint_entry(path));
  }
  // Callbacks may read a file that the constructor creates only if it is missing.
  for (const Path& path : list_trace_paths(strategy.loaded_paths, kChanged)) {
    if (has_regular_file(path) && has_trace_entry(trace, kExamined, path) && !has_trace_entry(trace, kChanged, path))
      trace.push_back(make_trace_entry(kRead, path));
  }
  for (const TraceKind kind : {kDeclared, kChanged}) {
    for (const Path& path : list_trace_paths(strategy.loaded_paths, kind))
      trace.push_back(make_trace_entry(kind, path));
  }
  trace.insert(trace.end(), reported_trace.begin(), reported_trace.end());
  for (const Parameter& parameter : strategy.sim.strategy.parameters) {
    const auto* text = std::get_if<std::string>(&parameter.value);
    if (text != nullptr && !read_parameter_file(parameter)) trace.push_back(make_trace_entry(kParameter, *text));
  }
  remove_duplicates(trace);
  strategy.loaded_paths = std::move(trace);
}

// Runs one constructor in a child process.
class ConstructorPreflight {
 public:
  ConstructorPreflight(EventLoop& loop, StrategyLimits limits, StrategySpec& strategy, ConstructorResult& result,
                       ProcessTemplate* process_template)
      : process_(loop, *monitor_, limits, [](const std::string&) {}) {
    PreflightRequest request{strategy.sim.strategy, export_shared_inputs(list_shared_inputs(strategy.sim.strategy)),
                             strategy.loaded_paths};
    request.config.build = strategy.build_path;
    const Path entry_path = get_entry_path(strategy.build_path, request.config.kind == StrategyKind::kPython);
    ChildOptions options{{"internal-check", request.config.name},
                         encode_value(request),
                         {monitor_.get_descriptor(), error_file_.get(), trace_file_.get(), report_file_.get()}};
    options.process_template = process_template;
    process_.start_process(options, [this, &strategy, &result, entry_path](const ProcessExit& process_exit) {
      result = {read_from_start(error_file_)};
      strategy.is_trace_partial = is_constructor_interrupted(process_exit);
      const std::string report_bytes = read_from_start(report_file_);
      const auto report = strategy.is_trace_partial || report_bytes.empty()
                              ? ConstructorReport()
                              : decode_value<ConstructorReport>(to_bytes(report_bytes));
      update_trace(strategy, decode_load_trace(read_from_start(trace_file_), entry_path), report.trace);
      strategy.library_imports = report.library_imports;
      if (strategy.is_trace_partial) {
        result.interruption = process_exit;
      } else {
        set_installed_packages(strategy, report.installed_packages);
      }
    });
  }

  StrategyProcess& get_process() { return process_; }

 private:
  FileDescriptor error_file_ = create_memory_file(0);
  FileDescriptor trace_file_ = create_memory_file(0);
  FileDescriptor report_file_ = create_memory_file(0);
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
  PythonTemplates templates(loop, kCheckTemplateCommand, spec.cluster.callback_timeout);
  // The first strategy of a script shows the libraries of the others, and has observed their import.
  std::map<std::pair<std::string, std::string>, const StrategySpec*> first_strategies;
  const auto find_template = [&](const StrategySpec& strategy) -> ProcessTemplate* {
    const StrategyConfig& config = strategy.sim.strategy;
    const auto [first, is_new] =
        first_strategies.try_emplace({strategy.build_path, config.python_executable}, &strategy);
    if (is_new || first->second->library_imports.empty()) return nullptr;
    ProcessTemplate& result = templates.get_template("check", config, first->second->library_imports);
    return result.is_prepared() ? &result : nullptr;
  };
  std::list<ConstructorPreflight> checks;
  std::size_t waiting_count = 0;
  Timer limit_check(loop, [&] {
    waiting_count = 0;
    for (ConstructorPreflight& check : checks) {
      StrategyProcess& process = check.get_process();
      process.enforce_limits();
      if (process.is_running() && !read_call_activity(process.get_pid()).is_runnable) ++waiting_count;
    }
  });
  limit_check.schedule_periodic(HangDetector::kCheckInterval);
  const auto handle_events = [&] {
    loop.run_once();
    checks.remove_if([](ConstructorPreflight& check) { return !check.get_process().is_running(); });
  };
  for (const std::size_t index : indices) {
    StrategySpec& strategy = spec.strategies[index];
    if (strategy.build_path.empty()) {
      results[index].error = find_input_error([&] { load_strategy(strategy.sim.strategy, {}); });
      continue;
    }
    while (checks.size() >= get_core_count() + std::min(waiting_count, kMaxWaitingCheckCount)) handle_events();
    checks.emplace_back(loop, get_strategy_limits(spec.cluster, strategy.sim.strategy), strategy, results[index],
                        find_template(strategy));
  }
  while (!checks.empty()) handle_events();
}

// The build of an interrupted constructor would lack the files that it had not yet loaded.
void run_constructors_to_end(RunSpec& spec, std::vector<std::size_t> indices, std::vector<ConstructorResult>& results) {
  std::vector<int> failure_counts(results.size());
  for (int attempt = 0; attempt < kMaxCheckAttemptCount && !indices.empty(); ++attempt) {
    run_constructors(spec, indices, results);
    std::erase_if(indices, [&](std::size_t index) {
      const std::optional<ProcessExit>& interruption = results[index].interruption;
      return !interruption || (interruption->kind != ProcessExit::Kind::kOutsideKill && ++failure_counts[index] == 2);
    });
  }
}

// A session finds what the constructor has written, such as a cache, and may then read other files than it did.
bool can_see_own_writes(const StrategySpec& strategy, const ConstructorResult& result) {
  if (!result.error.empty() || result.interruption) return false;
  return std::ranges::any_of(list_trace_paths(strategy.loaded_paths, TraceKind::kChanged), [&](const Path& path) {
    return has_regular_file(path) && (has_trace_entry(strategy.loaded_paths, TraceKind::kRead, path) ||
                                      has_trace_entry(strategy.loaded_paths, TraceKind::kExamined, path));
  });
}

Bytes encode_build_sources(const StrategySpec& strategy) {
  return encode_value(strategy.build_path, strategy.sim.strategy.kind, strategy.loaded_paths);
}

// In the first construction, a fixed absolute path and one from the strategy's own location are the same path. They
// differ in a second one, from the snapshot. If that fails, the strategy may use either.
void find_uses_of_originals(RunSpec& spec, const std::vector<ConstructorResult>& first_results) {
  std::optional<TemporaryDirectory> directory;
  std::map<Bytes, Path> archive_paths;  // By their sources. The path is empty if no second construction is needed.
  const auto write_archive = [&](const StrategySpec& strategy) {
    const CollectedBuild build = collect_build(get_build_sources(strategy));
    if (!is_build_archive(build.name) || !needs_private_construction(decode_build_archive(build.content, build.name)))
      return Path();
    if (!directory) directory.emplace();
    Path path = directory->get_path() / fmt::format("{}-{}", archive_paths.size(), build.name);
    replace_file(path, build.content);
    return path;
  };
  RunSpec private_spec = spec;
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < spec.strategies.size(); ++index) {
    StrategySpec& strategy = private_spec.strategies[index];
    if (strategy.build_path.empty() || is_build_archive(strategy.build_path)) continue;
    if (!first_results[index].error.empty() || first_results[index].interruption) continue;
    const auto [entry, is_new] = archive_paths.try_emplace(encode_build_sources(strategy));
    if (is_new) find_input_error([&, &path = entry->second] { path = write_archive(strategy); });  // See name_build.
    if (entry->second.empty()) continue;
    strategy.build_path = entry->second;
    strategy.loaded_paths.clear();
    indices.push_back(index);
  }
  std::vector<ConstructorResult> results(first_results.size());
  run_constructors_to_end(private_spec, indices, results);
  for (const std::size_t index : indices) {
    const StrategySpec& strategy = private_spec.strategies[index];
    const MappedFile file(strategy.build_path);
    if (results[index].error.empty() && !results[index].interruption &&
        !has_used_original(decode_build_archive(file.get_content(), strategy.build_path), strategy.loaded_paths))
      continue;
    spec.strategies[index].loaded_paths.push_back(
        make_trace_entry(TraceKind::kOriginal, spec.strategies[index].build_path));
  }
}

struct CollectedBuilds {
  std::map<Bytes, std::string> names;  // By their sources, because the strategies of a sweep mostly share one build.
  TransferSize transfer_size;
};

void name_build(StrategySpec& strategy, CollectedBuilds& builds) {
  std::string& name = builds.names[encode_build_sources(strategy)];
  if (name.empty()) {
    const CollectedBuild build = collect_build(get_build_sources(strategy));
    name = build.name;
    builds.transfer_size.add_build(strategy, name, build.content);
    for (const Path& directory : build.incomplete_directories) {
      print_diagnostic(
          "warning: {0} has too many entries to give '{1}' their names. If its callbacks look for files there, add "
          "files = [{0:?}] to its [[strategy]] entry\n",
          directory.string(), strategy.sim.strategy.name);
    }
  }
  strategy.sim.strategy.build = strategy.live.strategy.build = name;
}

// A run keeps the outcome of its first check, although a complete one now finds more files and packages.
void restore_trace(const StrategySpec& stored, StrategySpec& strategy) {
  strategy.loaded_paths = stored.loaded_paths;
  strategy.is_trace_partial = stored.is_trace_partial;
  set_installed_packages(strategy, stored.sim.strategy.installed_packages);
}

// Returns the strategy's error, or an empty string. `stored` is null unless the run exists.
std::string complete_strategy(StrategySpec& strategy, const ConstructorResult& result, const StrategySpec* stored,
                              CollectedBuilds& builds) {
  if (stored != nullptr && stored->is_trace_partial) restore_trace(*stored, strategy);
  strategy.has_constructor_failed = !result.error.empty();
  std::string error = result.error;
  const StrategySpec unnamed_strategy = strategy;
  if (error.empty() && !strategy.build_path.empty()) error = find_input_error([&] { name_build(strategy, builds); });
  if (!error.empty()) return fmt::format("{}: {}", strategy.location, error);
  if (stored == nullptr || stored->rejection.empty() || stored->sim == strategy.sim) return "";

  StrategySpec rejected_strategy = unnamed_strategy;
  restore_trace(*stored, rejected_strategy);
  if (rejected_strategy.sim != stored->sim) return "";
  strategy = std::move(rejected_strategy);
  strategy.has_constructor_failed = stored->has_constructor_failed;
  print_diagnostic("The strategy '{}' loads now, but did not when the run started. Another --output would run it.\n",
                   strategy.sim.strategy.name);
  return stored->rejection;
}

}  // namespace

void check_strategies(RunSpec& spec, const Path& output_directory, bool is_for_cluster) {
  raise_descriptor_limit();
  StoredBuilds stored_builds(output_directory);
  stored_builds.check_unarchived_files();
  // Each check then recognizes the packages with which the run started; see list_installed_packages.
  for (StrategySpec& strategy : spec.strategies) {
    if (const StrategySpec* stored = stored_builds.find_strategy(strategy))
      set_installed_packages(strategy, stored->sim.strategy.installed_packages);
  }
  std::vector<ConstructorResult> results(spec.strategies.size());
  std::vector<std::size_t> indices(results.size());
  std::iota(indices.begin(), indices.end(), 0);
  run_constructors_to_end(spec, indices, results);
  std::erase_if(indices,
                [&](std::size_t index) { return !can_see_own_writes(spec.strategies[index], results[index]); });
  run_constructors_to_end(spec, indices, results);
  find_uses_of_originals(spec, results);
  CollectedBuilds builds{{}, TransferSize(spec)};
  StrategyErrors errors;
  bool has_valid_strategy = false;
  for (StrategySpec& strategy : spec.strategies) {
    const ConstructorResult& result = results[errors.size()];
    if (result.interruption) {
      print_diagnostic("warning: the build of '{}' may lack files, because its constructor did not finish: {}\n",
                       strategy.sim.strategy.name, result.interruption->reason);
    }
    errors.push_back(complete_strategy(strategy, result, stored_builds.find_strategy(strategy), builds));
    if (errors.back().empty()) {
      stored_builds.compare_build(strategy);
    } else if (has_regular_file(strategy.build_path)) {  // The run stores only this file of a rejected strategy.
      builds.transfer_size.add_build(strategy, strategy.build_path, MappedFile(strategy.build_path).get_content());
    }
    // A resume sends the stored builds, which have passed this check.
    if (is_for_cluster && stored_builds.find_strategy(strategy) == nullptr) builds.transfer_size.check_limit();
    has_valid_strategy |= !result.interruption && errors.back().empty();
  }
  for (const std::string& error : errors) {
    if (!has_valid_strategy && !error.empty()) throw InputError("{}", error);
  }
  reject_strategies(spec, errors);
}

void run_check_template_process() {
  serve_strategy_template();
  run_strategy_check_process();
}

void run_strategy_check_process() {
  configure_strategy_process();
  const auto request = decode_value<PreflightRequest>(to_bytes(read_all(STDIN_FILENO)));
  import_shared_inputs(request.shared_inputs);
  const SharedPage<CallMonitor> page{FileDescriptor(kCheckMonitorDescriptor)};
  CallMonitor& monitor = *page;
  std::unique_ptr<Strategy> strategy;
  try {
    ConstructorReport report;
    const std::vector<Path> declared_paths = list_declared_paths(request.earlier_trace);
    strategy = construct_strategy(
        [&] { return trace_strategy(request.config, declared_paths, kCheckTraceDescriptor, report); }, monitor);
    write_all(kCheckReportDescriptor, encode_value(report));
  } catch (const HaltError& error) {
    write_all(kCheckErrorDescriptor, to_bytes(std::string_view(error.what())));
  }
  // Destroying a Python strategy would run its exit handlers, although it has seen no event.
  if (request.config.kind != StrategyKind::kPython) destroy_strategy(std::move(strategy), 0, monitor);
  exit_strategy_process(monitor);
}

}  // namespace lomond
