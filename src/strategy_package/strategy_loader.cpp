#include "strategy_package/strategy_loader.h"

#include <dlfcn.h>
#include <sys/statvfs.h>
#include <unwind.h>

#include "base/error.h"
#include "base/suggestion.h"
#include "base/units.h"
#include "python/python_script.h"
#include "runtime/strategy/error_recording.h"
#include "runtime/stream/halt_error.h"
#include "runtime/stream/shared_inputs.h"
#include "strategies/bundled.h"
#include "strategy_package/archive_file.h"
#include "strategy_package/build_collector.h"
#include "strategy_package/build_overlay.h"
#include "strategy_package/installed_packages.h"

namespace lomond {
namespace {

// Remembers which names the strategy asks for, so that the others can be reported as unknown.
class SpecParameters final : public Parameters {
 public:
  explicit SpecParameters(const std::vector<Parameter>& parameters) : parameters_(parameters) {}

  std::int64_t get_integer(std::string_view name, std::int64_t default_value) const override {
    return get_value(name, default_value, "an integer");
  }

  double get_number(std::string_view name, double default_value) const override {
    const Parameter* parameter = find_parameter(name);
    const auto* integer = parameter != nullptr ? std::get_if<std::int64_t>(&parameter->value) : nullptr;
    return integer != nullptr ? static_cast<double>(*integer) : get_value(name, default_value, "a number");
  }

  bool get_boolean(std::string_view name, bool default_value) const override {
    return get_value(name, default_value, "true or false");
  }

  std::string get_string(std::string_view name, std::string_view default_value) const override {
    return get_value(name, std::string(default_value), "a string");
  }

  Duration get_duration(std::string_view name, Duration default_value) const override {
    if (find_parameter(name) == nullptr) return default_value;
    const std::string text = get_value(name, std::string(), "a duration such as \"5ms\"");
    try {
      return parse_duration(text);
    } catch (const InputError& error) {
      throw InputError("parameter '{}': {}", name, error.what());
    }
  }

  std::string get_file_content(std::string_view name) const override {
    const Parameter* parameter = find_parameter(name);
    const auto content = parameter != nullptr ? read_parameter_file(*parameter) : std::nullopt;
    if (!content) throw InputError("parameter '{}' must be given, with a file name", name);
    return std::string(*content);
  }

  void check_all_used() const {
    for (const Parameter& parameter : parameters_) {
      if (std::ranges::find(requested_names_, parameter.name) == requested_names_.end()) {
        throw InputError("unknown parameter '{}'{}", parameter.name, suggest_name(parameter.name, requested_names_));
      }
    }
  }

 private:
  const Parameter* find_parameter(std::string_view name) const {
    requested_names_.emplace_back(name);
    const auto parameter = std::ranges::find(parameters_, name, &Parameter::name);
    return parameter == parameters_.end() ? nullptr : &*parameter;
  }

  template <typename Type>
  Type get_value(std::string_view name, Type default_value, std::string_view type_name) const {
    const Parameter* parameter = find_parameter(name);
    if (parameter == nullptr) return default_value;
    if (!std::holds_alternative<Type>(parameter->value)) throw InputError("parameter '{}' must be {}", name, type_name);
    return std::get<Type>(parameter->value);
  }

  const std::vector<Parameter>& parameters_;
  mutable std::vector<std::string> requested_names_;
};

template <typename Function>
Function* find_function(void* library, const Path& path, const char* name) {
  void* function = dlsym(library, name);
  if (function == nullptr) {
    throw InputError("{} does not export {}; add LOMOND_EXPORT_STRATEGY(YourClass)", path.string(), name);
  }
  return reinterpret_cast<Function*>(function);
}

// The program and a plugin each have a copy of the unwinder. A copy builds its register table in its first own
// unwind, and aborts if an exception from the other side reaches it before that.
void initialize_unwinders(void* library) {
  const auto plugin_backtrace = reinterpret_cast<decltype(&_Unwind_Backtrace)>(dlsym(library, "_Unwind_Backtrace"));
  for (const auto backtrace : {&_Unwind_Backtrace, plugin_backtrace}) {
    if (backtrace != nullptr) backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
  }
}

// The library stays loaded until the process ends.
void* load_library(const Path& path, int flags) {
  void* library = dlopen(path.c_str(), RTLD_NOW | flags);
  if (library == nullptr) throw InputError("cannot load a library: {}", dlerror());
  initialize_unwinders(library);
  const std::uint32_t version = find_function<std::uint32_t()>(library, path, "lomond_get_api_version")();
  if (version == 0 || version > kStrategyApiVersion) {
    throw InputError("{} was built for strategy API version {}; rebuild it with the headers of version {}",
                     path.string(), version, kStrategyApiVersion);
  }
  return library;
}

using PythonFactory = Strategy*(PythonScript&, const Parameters&);

PythonFactory* load_python_plugin() {
  // The program's run path finds the plugin. Python extension modules need its symbols to be global.
  const Path path = "liblomond_python.so";
  void* plugin = load_library(path, RTLD_GLOBAL);
  const auto get_digest = reinterpret_cast<const char* (*)()>(dlsym(plugin, "lomond_get_source_digest"));
  if (get_digest == nullptr || std::string_view(get_digest()) != LOMOND_EMBEDDED_DIGEST) {
    throw InputError("{} belongs to a different build of lomond; install both files together", path.string());
  }
  return find_function<PythonFactory>(plugin, path, "lomond_create_python_strategy");
}

struct LoadOptions {
  std::optional<int> trace_descriptor;
  bool is_legacy = false;
  std::string* package_change = nullptr;  // If it is null, the import of a changed package is an error.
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

// The library or script of this process. A run's build is overlaid on the file system until the process exits.
class ProcessBuild {
 public:
  ProcessBuild(const StrategyConfig& config, const Path& builds_directory, const LoadOptions& options)
      : is_run_build_(Path(config.build).is_relative()), builds_directory_(builds_directory) {
    try {
      const bool records_data = options.package_change == nullptr && !config.installed_packages.empty();
      open_build(std::filesystem::absolute(builds_directory / config.build), config.kind == StrategyKind::kPython,
                 records_data, options.package_change);
    } catch (const std::exception& error) {
      if (!is_run_build_) throw;
      throw InfrastructureError("{}", error.what());
    }
  }
  ProcessBuild(const ProcessBuild&) = delete;
  ProcessBuild& operator=(const ProcessBuild&) = delete;
  ~ProcessBuild() { set_path_hook(nullptr); }

  Strategy* create_strategy(const StrategyConfig& config, const Parameters& parameters, const LoadOptions& options) {
    std::optional<LoadRecorder> recorder;
    if (options.trace_descriptor && !overlay_) recorder.emplace(entry_path_, *options.trace_descriptor);
    Strategy* strategy = nullptr;
    if (create_python_strategy_ != nullptr) {
      PythonScript script = describe_script();
      strategy = construct_script(script, config, parameters, options);
      if (recorder) {
        recorder->record_import_roots(script.final_import_roots);
        recorder->record_packages(list_installed_packages(script, config.installed_packages));
      }
    } else {
      void* library = load_entry_library();
      if (recorder) recorder->record_libraries();
      auto* factory = find_function<Strategy*(const Parameters&)>(library, entry_path_, "lomond_create_strategy");
      strategy = call_constructor([&] { return factory(parameters); });
    }
    if (overlay_ && !options.is_legacy) overlay_->finish_construction();
    return strategy;
  }

 private:
  void open_build(const Path& path, bool is_python, bool records_package_data, std::string* package_change) {
    if (is_python) create_python_strategy_ = load_python_plugin();
    if (is_run_build_) check_run_build(path);
    const UnpackedBuild* build = is_build_archive(path) ? &archive_file_.emplace(path).get_build() : nullptr;
    entry_path_ = build != nullptr ? build->get_archive().entry_path : get_entry_path(path, is_python);
    if (is_run_build_ && records_package_data) package_data_.emplace(path.parent_path().parent_path());
    if (build == nullptr && !is_run_build_) return;
    overlay_.emplace(entry_path_, build, package_data_ ? &*package_data_ : nullptr);
    if (package_change != nullptr) *package_change = overlay_->find_edited_file();
    set_path_hook(&*overlay_);
  }

  void* load_entry_library() const {
    try {
      return load_library(entry_path_, RTLD_LOCAL);
    } catch (const InputError& error) {
      if (!is_run_build_) throw;
      throw_load_error(error.what());
    }
  }

  // The launcher has loaded this build, so the cause is a property of this machine.
  [[noreturn]] void throw_load_error(std::string_view message) const {
    struct statvfs file_system{};
    if (statvfs(builds_directory_.c_str(), &file_system) == 0 && (file_system.f_flag & ST_NOEXEC) != 0) {
      throw InfrastructureError("{} is on a file system that is mounted noexec; choose another directory: {}",
                                builds_directory_.string(), message);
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
      if (!load_error_.empty()) throw_load_error(load_error_);
      throw ConstructorError("{}", error.what());
    }
  }

  Strategy* construct_script(PythonScript& script, const StrategyConfig& config, const Parameters& parameters,
                             const LoadOptions& options) {
    script.binds_callbacks_once = options.is_legacy;
    script.expects_named_packages = options.trace_descriptor.has_value();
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
    return strategy;
  }

  PythonScript describe_script() const {
    if (!archive_file_) return {entry_path_};
    const BuildArchive& archive = archive_file_->get_build().get_archive();
    PythonScript script{entry_path_, {archive.import_roots.begin(), archive.import_roots.end()}};
    for (const auto& [path, content] : archive.files) script.archived_paths.push_back(path);
    script.prefers_standard_library = archive_file_->is_version_1();
    return script;
  }

  bool is_run_build_;
  Path builds_directory_;
  std::string load_error_;
  PythonFactory* create_python_strategy_ = nullptr;
  std::optional<ArchiveFile> archive_file_;
  Path entry_path_;
  std::optional<PackageDataRecorder> package_data_;
  std::optional<BuildOverlay> overlay_;
  PackageChanges package_changes_;
};

std::unique_ptr<Strategy> create_strategy(const StrategyConfig& config, const Path& builds_directory,
                                          const LoadOptions& options) {
  const SpecParameters parameters(config.parameters);
  try {
    std::unique_ptr<Strategy> strategy;
    if (config.kind == StrategyKind::kBundled) {
      strategy = create_bundled_strategy(config.build, parameters);
    } else {
      static std::optional<ProcessBuild> build;
      LOMOND_CHECK(!build, "build={} is the second of this process", config.build);
      strategy.reset(build.emplace(config, builds_directory, options).create_strategy(config, parameters, options));
    }
    parameters.check_all_used();
    return strategy;
  } catch (const InfrastructureError&) {
    throw;
  } catch (const ConstructorError&) {
    throw;
  } catch (const std::exception& error) {
    if (Path(config.build).is_relative() && dynamic_cast<const std::bad_alloc*>(&error) != nullptr) throw;
    throw InputError("strategy '{}': {}", config.name, error.what());
  }
}

}  // namespace

std::unique_ptr<Strategy> load_strategy(const StrategyConfig& config, const Path& builds_directory,
                                        std::string_view rejection) {
  if (!rejection.empty()) throw InputError("{}", rejection);
  return create_strategy(config, builds_directory, {});
}

std::unique_ptr<Strategy> load_stored_strategy(const StrategyConfig& config, const Path& builds_directory,
                                               bool is_legacy, std::string& package_change) {
  return create_strategy(config, builds_directory, {.is_legacy = is_legacy, .package_change = &package_change});
}

std::unique_ptr<Strategy> trace_strategy(const StrategyConfig& config, int trace_descriptor) {
  static std::string ignored_change;  // The trace shows it.
  return create_strategy(config, {}, {.trace_descriptor = trace_descriptor, .package_change = &ignored_change});
}

}  // namespace lomond
