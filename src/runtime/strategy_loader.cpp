#include "runtime/strategy_loader.h"

#include <dlfcn.h>
#include <unwind.h>

#include "base/error.h"
#include "base/suggestion.h"
#include "base/units.h"
#include "runtime/python_build.h"
#include "runtime/shared_inputs.h"
#include "strategies/bundled.h"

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

Strategy* create_python_strategy(const Path& build_path, const Parameters& parameters) {
  // The program's run path finds the plugin. Python extension modules need its symbols to be global.
  const Path path = "liblomond_python.so";
  void* plugin = load_library(path, RTLD_GLOBAL);
  const auto get_digest = reinterpret_cast<const char* (*)()>(dlsym(plugin, "lomond_get_source_digest"));
  if (get_digest == nullptr || std::string_view(get_digest()) != LOMOND_EMBEDDED_DIGEST) {
    throw InputError("{} belongs to a different build of lomond; install both files together", path.string());
  }
  const PythonBuild build = read_python_build(build_path);
  using Factory = Strategy*(const char*, std::string_view, const PythonModules&, const Parameters&);
  return find_function<Factory>(plugin, path, "lomond_create_python_strategy")(build_path.c_str(), build.script,
                                                                               build.modules, parameters);
}

Strategy* create_strategy(const StrategyConfig& config, const Path& builds_directory, const Parameters& parameters) {
  if (config.kind == StrategyKind::kBundled) return create_bundled_strategy(config.build, parameters).release();
  const Path path = std::filesystem::absolute(builds_directory / config.build);
  if (config.kind != StrategyKind::kLibrary) return create_python_strategy(path, parameters);
  void* library = load_library(path, RTLD_LOCAL);
  return find_function<Strategy*(const Parameters&)>(library, path, "lomond_create_strategy")(parameters);
}

}  // namespace

std::unique_ptr<Strategy> load_strategy(const StrategyConfig& config, const Path& builds_directory) {
  const SpecParameters parameters(config.parameters);
  try {
    std::unique_ptr<Strategy> strategy(create_strategy(config, builds_directory, parameters));
    parameters.check_all_used();
    return strategy;
  } catch (const std::exception& error) {
    throw InputError("strategy '{}': {}", config.name, error.what());
  }
}

}  // namespace lomond
