#include "strategy_package/plugins.h"

#include <dlfcn.h>
#include <unwind.h>

#include "base/error.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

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

// Returns a name such as python3.12. The interpreter of a virtual environment can be a copy without that name.
std::string find_interpreter_name(const Path& executable) {
  std::error_code ignored;
  std::vector<Path> candidates = list_paths(executable.parent_path().parent_path() / "lib");
  candidates.insert(candidates.begin(), std::filesystem::canonical(executable, ignored));
  for (const Path& path : candidates) {
    if (path.filename().native().starts_with("python3.") && !std::filesystem::is_symlink(path)) return path.filename();
  }
  return "";
}

Path locate_wheel_plugin(const Path& executable) {
  return executable.parent_path().parent_path() / "lib" / find_interpreter_name(executable) /
         "site-packages/lomond/__init__.so";
}

// Python's extension modules need the symbols of both libraries to be global.
void* open_python_plugin(const std::string& python_executable, PythonScript& script) {
  const Path own_interpreter = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "python3";
  script.executable = python_executable;
  if (python_executable.empty() && has_path(own_interpreter) && has_path(locate_wheel_plugin(own_interpreter)))
    script.executable = own_interpreter;
  Path path = "liblomond_python.so";  // The program's run path finds it.
  if (const Path executable = script.executable; !executable.empty()) {
    const std::string name = has_path(executable) ? find_interpreter_name(executable) : "";
    if (name.empty()) throw InputError("python_executable {} is missing or is no Python 3", script.executable);
    if (has_path(locate_wheel_plugin(executable))) {
      path = locate_wheel_plugin(executable);
    } else if (name != "python" LOMOND_PYTHON_VERSION) {
      throw InputError("{0} is {1} and lacks lomond; install the wheel of `make wheel WHEEL_PYTHON={0}` there",
                       script.executable, name);
    }
    const std::string library_name = fmt::format("lib{}.so.1.0", name);
    const Path library = std::filesystem::canonical(executable).parent_path().parent_path() / "lib" / library_name;
    if (dlopen(has_path(library) ? library.c_str() : library_name.c_str(), RTLD_NOW | RTLD_GLOBAL) == nullptr)
      throw InputError("cannot load the shared library of {}: {}", script.executable, dlerror());
  }
  void* plugin = load_library(path, RTLD_GLOBAL);
  const auto get_digest = reinterpret_cast<const char* (*)()>(dlsym(plugin, "lomond_get_source_digest"));
  if (get_digest == nullptr || std::string_view(get_digest()) != LOMOND_EMBEDDED_DIGEST) {
    throw InputError("{} belongs to a different build of lomond; install both files together", path.string());
  }
  return plugin;
}

}  // namespace

LibraryFactory* load_strategy_library(const Path& path) {
  return find_function<LibraryFactory>(load_library(path, RTLD_LOCAL), path, "lomond_create_strategy");
}

PythonFactory* load_python_plugin(const std::string& python_executable, PythonScript& script) {
  return find_function<PythonFactory>(open_python_plugin(python_executable, script), "the Python plugin",
                                      "lomond_create_python_strategy");
}

void import_python_libraries(const std::string& python_executable, PythonScript& script) {
  find_function<void(PythonScript&)>(open_python_plugin(python_executable, script), "the Python plugin",
                                     "lomond_import_python_libraries")(script);
}

}  // namespace lomond
