#include "strategy_package/strategy_loader.h"

#include <dlfcn.h>
#include <sys/statvfs.h>

#include "base/diagnostic.h"
#include "base/log.h"
#include "io/mapped_file.h"
#include "io/network/wait_monitor.h"
#include "io/temporary_directory.h"
#include "runtime/strategy/error_recording.h"
#include "runtime/strategy/spec_parameters.h"
#include "runtime/strategy/strategy_runner.h"
#include "runtime/stream/halt_error.h"
#include "runtime/stream/shared_inputs.h"
#include "strategies/bundled.h"
#include "strategy_package/absolute_paths.h"
#include "strategy_package/build_collector.h"
#include "strategy_package/installed_packages.h"
#include "strategy_package/plugins.h"
#include "strategy_package/private_directory.h"

namespace lomond {
namespace {

struct LoadOptions {
  std::string_view process_name;  // If it is empty, the private directory is temporary.
  RuleVersions rules = kCurrentRules;
  ConstructorReport* report = nullptr;
  int trace_descriptor = -1;              // With `report`.
  std::vector<Path> declared_paths;       // With `report`.
  std::string* package_change = nullptr;  // If it is null, the import of a changed package is an error.
  const AccessGuard* guard = nullptr;
  Path guarded_directory;  // With `guard`.
};

// Ends the process unless the options accept a change, because an importing strategy could catch an exception.
void report_package_change(const std::string& change, const LoadOptions& options) {
  if (change.empty()) return;
  if (options.package_change == nullptr) {
    record_infrastructure_error(InfrastructureError("{}", change));
    exit_with_error(change);
  }
  *options.package_change = change;
}

// The constructor has returned in the check before the run, so its exception is that of a call and not invalid input.
class ConstructorError : public Error {
 public:
  using Error::Error;
};

Path get_cache_directory(const Path& build_path) {
  return build_path.parent_path().parent_path() / "unpacked" / build_path.filename();
}

// The library or script of this process. Unless it is the original file, the process runs in a private directory.
class ProcessBuild {
 public:
  ProcessBuild(const StrategyConfig& config, const Path& builds_directory, const LoadOptions& options)
      : is_run_build_(Path(config.build).is_relative()) {
    const bool was_dispatching = is_dispatching_system_calls.exchange(false);  // These calls are Lomond's.
    try {
      open_build(std::filesystem::absolute(builds_directory / config.build), config, options);
    } catch (const std::exception& error) {
      if (!is_run_build_) throw;
      throw InfrastructureError("{}", error.what());
    }
    is_dispatching_system_calls = was_dispatching;
  }

  Strategy* create_strategy(const StrategyConfig& config, const Parameters& parameters, const LoadOptions& options) {
    if (options.report != nullptr) observe_constructor(entry_path_, options.trace_descriptor);
    // A library that the strategy never loads may be unloadable.
    for (const Path& path : named_library_paths_) dlopen(path.c_str(), RTLD_LAZY | RTLD_LOCAL);
    if (create_python_strategy_ != nullptr) return construct_script(config, parameters, options);
    runs_exit_handlers_ = true;
    LibraryFactory* const factory = load_entry_library();
    return call_constructor([&] { return factory(parameters); });
  }

  void check_file_use() const {
    const bool was_dispatching = is_dispatching_system_calls.exchange(false);
    if (const std::optional<std::string> message = directory_->find_invalid_file_use())
      throw HaltError(HaltCause::kStrategyFailure, "{}", *message);
    is_dispatching_system_calls = was_dispatching;
  }

  bool has_archive() const { return archive_file_.has_value(); }
  bool runs_exit_handlers() const { return runs_exit_handlers_; }

  void close_directory() try {
    if (pid_ != getpid()) return;
    if (temporary_directory_) std::filesystem::remove_all(temporary_directory_->get_path());
    if (directory_ && !temporary_directory_) directory_->keep_only_outputs();
  } catch (const std::exception& error) {
    log_error("cannot clean the private directory: {}", error.what());
  }

 private:
  void open_build(const Path& path, const StrategyConfig& config, const LoadOptions& options) {
    const bool is_python = config.kind == StrategyKind::kPython;
    if (is_python) create_python_strategy_ = load_python_plugin(config.python_executable, script_);
    if (is_run_build_) check_run_build(path);
    entry_path_ = get_entry_path(path, is_python);
    if (is_build_archive(path)) {
      archive_ = decode_build_archive(archive_file_.emplace(path).get_content(), path);
      convert_earlier_archive(archive_);
    } else if (!is_run_build_ || options.rules.files == 1) {
      return;
    }
    if (options.guard != nullptr) {
      const Path& parent = options.guarded_directory;
      directory_.emplace(archive_, parent / config.name, get_cache_directory(path));
      setenv("TMPDIR", parent.c_str(), 1);
    } else if (options.process_name.empty()) {
      const Path& parent = temporary_directory_.emplace().get_path();
      directory_.emplace(archive_, parent / config.name, parent / "+unpacked");
    } else {
      const Path parent = path.parent_path().parent_path() / "work" / options.process_name;
      directory_.emplace(archive_, parent / config.name, get_cache_directory(path));
    }
    if (has_archive()) {
      entry_path_ = is_python ? directory_->get_copy_path(archive_.entry_path)
                              : directory_->make_loadable_path(archive_.entry_path, false);
    }
    for (const Path& library_path : archive_.library_paths) {
      if (is_python || !directory_->is_needed_by(archive_.entry_path, library_path))
        named_library_paths_.push_back(directory_->make_loadable_path(library_path, true));
    }
    if (options.rules.files > 1) enter_directory();
    if (options.report == nullptr) redirect_original_paths(archive_, *directory_, options.guard);
  }

  void enter_directory() const {
    for (const char* name : {"PYTHONPATH", "LD_LIBRARY_PATH"}) {
      const std::vector<Path> directories = read_search_path(name);
      std::string text;
      for (const Path& directory : directories) text += (text.empty() ? "" : ":") + directory.string();
      if (!directories.empty()) setenv(name, text.c_str(), 1);
    }
    const Path directory = directory_->get_copy_path(
        archive_.working_directory.empty() ? archive_.entry_path.parent_path() : archive_.working_directory);
    std::filesystem::current_path(directory);
    setenv("PWD", directory.c_str(), 1);
  }

  LibraryFactory* load_entry_library() const {
    try {
      return load_strategy_library(entry_path_);
    } catch (const InputError& error) {
      if (!is_run_build_) throw;
      throw_load_error(error.what());
    }
  }

  // The launcher has loaded this build, so the cause is a property of this machine.
  [[noreturn]] void throw_load_error(std::string_view message) const {
    struct statvfs file_system{};
    if (statvfs(entry_path_.c_str(), &file_system) == 0 && (file_system.f_flag & ST_NOEXEC) != 0) {
      throw InfrastructureError("{} is on a file system that is mounted noexec; choose another directory: {}",
                                entry_path_.parent_path().string(), message);
    }
    throw InfrastructureError("this machine cannot load the strategy: {}", message);
  }

  Strategy* call_constructor(const std::function<Strategy*()>& constructor) const {
    try {
      return constructor();
    } catch (const std::bad_alloc&) {
      throw;
    } catch (const std::exception& error) {
      if (!is_run_build_) throw;
      if (has_archive()) check_file_use();
      if (!load_error_.empty()) throw_load_error(load_error_);
      throw ConstructorError("{}", error.what());
    }
  }

  Strategy* construct_script(const StrategyConfig& config, const Parameters& parameters, const LoadOptions& options) {
    PythonScript& script = describe_script();
    script.binds_callbacks_once = options.rules.matching < 3;
    if (options.report != nullptr) prepare_import_scan(config, options);
    for (const InstalledPackage& package : config.installed_packages) script.expected_packages.push_back(package.name);
    script.on_package_use = [this, options](const std::string& name) {
      report_package_change(package_changes_.use_package(name), options);
    };
    script.on_load_error = [this](const std::string& message) { load_error_ = message; };
    const auto check_packages = [&] {
      report_package_change(package_changes_.find_changes(script, config.installed_packages), options);
    };
    Strategy* strategy = nullptr;
    try {
      strategy = call_constructor([&] { return create_python_strategy_(script, parameters); });
    } catch (const Error&) {
      if (is_run_build_) check_packages();
      throw;
    }
    check_packages();
    runs_exit_handlers_ = options.report == nullptr;  // The interpreter of a check is not finalized.
    if (ConstructorReport* report = options.report) {
      *report = {{}, list_installed_packages(script, config.installed_packages), script.library_imports};
      for (const std::string& root : script.final_import_roots)
        report->trace.push_back(make_trace_entry(TraceKind::kImportRoot, normalize_path(root)));
      for (const std::string& path : script.module_paths)
        report->trace.push_back(make_trace_entry(TraceKind::kModule, path));
    }
    return strategy;
  }

  void prepare_import_scan(const StrategyConfig& config, const LoadOptions& options) {
    script_.is_installed = [files = InstalledFiles(entry_path_.parent_path())](const std::string& path) mutable {
      return files.contains(normalize_path(path));
    };
    script_.finish_observation = [this, options] {
      std::vector<Path> paths = options.declared_paths;
      const LoadTrace trace = finish_observation(entry_path_, options.trace_descriptor);
      std::ranges::copy(list_trace_paths(trace, TraceKind::kRead), std::back_inserter(paths));
      paths.insert(paths.begin(), entry_path_);
      return std::vector<std::string>(paths.begin(), paths.end());
    };
    for (const Parameter& parameter : config.parameters) {
      if (const auto content = read_parameter_file(parameter)) script_.parameter_files.push_back(*content);
    }
  }

  PythonScript& describe_script() {
    PythonScript& script = script_;
    script.path = entry_path_;
    script.import_roots.assign(archive_.import_roots.begin(), archive_.import_roots.end());
    if (has_archive()) script.snapshot_root = directory_->get_root();
    for (const auto& [path, content] : archive_.files) script.archived_paths.push_back(path);
    for (const auto& [path, target] : archive_.links) script.archived_paths.push_back(path);
    script.prefers_standard_library = archive_.version == 1;
    return script;
  }

  bool is_run_build_;
  pid_t pid_ = getpid();
  bool runs_exit_handlers_ = false;
  std::string load_error_;
  PythonFactory* create_python_strategy_ = nullptr;
  PythonScript script_;
  std::optional<MappedFile> archive_file_;
  BuildArchive archive_;  // It is empty for a single file.
  std::optional<TemporaryDirectory> temporary_directory_;
  std::optional<PrivateDirectory> directory_;
  Path entry_path_;
  std::vector<Path> named_library_paths_;
  PackageChanges package_changes_;
};

constinit ProcessBuild* process_build = nullptr;  // It is never destroyed, because the strategy's threads can use it.
constinit bool is_finishing_process = false;

// It runs after the exit handlers and static destructors of the strategy, and before most of Lomond's.
void finish_process_exit() {
  if (is_finishing_process) fcloseall();  // fflush(nullptr) would wait for a stream that another thread is reading.
  if (process_build != nullptr) process_build->close_directory();
  if (is_finishing_process) _exit(0);
}

std::unique_ptr<Strategy> create_strategy(const StrategyConfig& config, const Path& builds_directory,
                                          const LoadOptions& options) {
  const SpecParameters parameters(config.parameters);
  try {
    std::unique_ptr<Strategy> strategy;
    if (config.kind == StrategyKind::kBundled) {
      strategy = create_bundled_strategy(config.build, parameters);
    } else {
      LOMOND_CHECK(process_build == nullptr, "build={} is the second of this process", config.build);
      process_build = new ProcessBuild(config, builds_directory, options);
      std::atexit(finish_process_exit);
      if (process_build->has_archive()) set_file_use_check([] { process_build->check_file_use(); });
      strategy.reset(process_build->create_strategy(config, parameters, options));
    }
    parameters.check_all_used();
    return strategy;
  } catch (const InfrastructureError&) {
    throw;
  } catch (const ConstructorError&) {
    throw;
  } catch (const HaltError&) {
    throw;
  } catch (const std::exception& error) {
    if (Path(config.build).is_relative() && dynamic_cast<const std::bad_alloc*>(&error) != nullptr) throw;
    throw InputError("strategy '{}': {}", config.name, error.what());
  }
}

}  // namespace

std::unique_ptr<Strategy> load_strategy(const StrategyConfig& config, const Path& builds_directory,
                                        std::string_view process_name, std::string_view rejection) {
  if (!rejection.empty()) throw InputError("{}", rejection);
  return create_strategy(config, builds_directory, {.process_name = process_name});
}

std::unique_ptr<Strategy> load_confined_strategy(const StrategyConfig& config, const Path& builds_directory,
                                                 const Path& directory, const AccessGuard& guard) {
  return create_strategy(config, builds_directory, {.guard = &guard, .guarded_directory = directory});
}

std::unique_ptr<Strategy> load_stored_strategy(const StrategyConfig& config, const Path& builds_directory,
                                               const RuleVersions& rules, std::string& package_change) {
  return create_strategy(config, builds_directory, {.rules = rules, .package_change = &package_change});
}

std::unique_ptr<Strategy> trace_strategy(const StrategyConfig& config, const std::vector<Path>& declared_paths,
                                         int trace_descriptor, ConstructorReport& report) {
  static std::string ignored_change;  // The report shows it.
  return create_strategy(config, {},
                         {.report = &report,
                          .trace_descriptor = trace_descriptor,
                          .declared_paths = declared_paths,
                          .package_change = &ignored_change});
}

void exit_after_strategy() {
  is_finishing_process = true;
  if (process_build != nullptr && process_build->runs_exit_handlers()) std::exit(0);
  finish_process_exit();
  __builtin_unreachable();
}

void unpack_run_build(const Path& path) {
  WaitMonitor disk_wait(WaitKind::kDisk, path.parent_path().string());
  const ScopedWait wait(disk_wait);
  try {
    if (!is_build_archive(path)) return;
    check_run_build(path);
    unpack_build(decode_build_archive(MappedFile(path).get_content(), path), get_cache_directory(path));
  } catch (const std::exception& error) {
    log_error("cannot unpack a build: {}", error.what());
  }
}

}  // namespace lomond
