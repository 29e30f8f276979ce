// The entry points of liblomond_python.so, which runs a Python class as a Strategy.
#include <dlfcn.h>
#include <pthread.h>
#include <pybind11/embed.h>
#include <unistd.h>

#include "python/bindings.h"
#include "python/python_script.h"

// The interpreters that multiprocessing spawns import this library as an extension module.
PYBIND11_MODULE(lomond, module) { lomond::define_python_module(module); }

namespace lomond {
namespace {

constinit bool is_forked_child = false;
// Null unless a template has started the interpreter.
constinit const std::set<std::string>* template_startup_modules = nullptr;

// Returns the names of the modules that precede any script's own. It keeps the global interpreter lock.
std::set<std::string> start_interpreter(const std::string& executable) {
  PyImport_AppendInittab("lomond", PyInit_lomond);
  PyConfig config;
  PyConfig_InitPythonConfig(&config);
  config.install_signal_handlers = 0;
  config.write_bytecode = 0;
  config.buffered_stdio = 0;
  config.use_hash_seed = 1;  // A fixed seed gives sets of strings the same iteration order on every path.
  config.hash_seed = 0;
  setenv("PYTHONHASHSEED", "0", /*overwrite=*/0);  // For spawned interpreters.
  // Otherwise Python takes its standard library from the first python3 on PATH, which can be another version.
  PyStatus status = PyConfig_SetBytesString(&config, &config.program_name,
                                            executable.empty() ? LOMOND_PYTHON_EXECUTABLE : executable.c_str());
  if (!PyStatus_Exception(status)) status = Py_InitializeFromConfig(&config);
  PyConfig_Clear(&config);
  if (PyStatus_IsError(status)) throw std::runtime_error(std::string("cannot start Python: ") + status.err_msg);
  auto startup_modules = py::set(py::module_::import("sys").attr("modules")).cast<std::set<std::string>>();
  py::module_::import("lomond").attr("_configure_signals")();
  return startup_modules;
}

py::object get_loader_function(const char* name) { return py::module_::import("lomond").attr(name); }

// Ends a child of os.fork as the end of a script would. If it returned to Lomond, it would write its parent's session.
// Requires the global interpreter lock.
[[noreturn]] void exit_forked_child(int status) {
  Py_FinalizeEx();
  _exit(status);
}

class PythonMemoryError final : public std::bad_alloc {
 public:
  explicit PythonMemoryError(std::string text) : text_(std::move(text)) {}
  const char* what() const noexcept override { return text_.c_str(); }

 private:
  std::string text_;
};

// Requires the global interpreter lock.
[[noreturn]] void throw_with_traceback(const py::error_already_set& error, const py::object& traceback) {
  const bool is_memory_error = error.matches(PyExc_MemoryError);
  std::string text;
  try {
    text = py::str(get_loader_function("_format_exception")(error.value(), traceback));
  } catch (const std::exception&) {
    if (is_memory_error) throw std::bad_alloc();
    throw;
  }
  if (is_memory_error) throw PythonMemoryError(std::move(text));
  throw std::runtime_error(text);
}

// Calls `function` under the global interpreter lock. Rethrows a Python exception with its traceback.
template <typename Function>
void run_python(Function function) {
  const py::gil_scoped_acquire lock;
  try {
    function();
  } catch (const py::error_already_set& error) {
    const py::object traceback = error.trace() ? error.trace() : py::none();
    if (is_forked_child) exit_forked_child(get_loader_function("_report_exit")(error.value(), traceback).cast<int>());
    throw_with_traceback(error, traceback);
  }
  if (is_forked_child) exit_forked_child(0);
}

// A callback is looked up for each call, because Python code can assign another one to the instance or its class.
class Callback {
 public:
  explicit Callback(const char* name)
      : name_(py::reinterpret_steal<py::str>(PyUnicode_InternFromString(name))),
        empty_function_(get_loader_function("Strategy").attr(name)) {}

  // call_count counts the calls of the strategy's code. Without another one, an empty callback stays empty.
  bool is_known_empty(std::uint64_t call_count) const { return call_count == empty_call_count_; }

  // Returns None unless the instance overrides the callback. Requires the global interpreter lock.
  py::object find_override(const py::object& instance, std::uint64_t call_count) {
    py::object method = instance.attr(name_);
    const bool is_inherited = PyMethod_Check(method.ptr()) && PyMethod_Function(method.ptr()) == empty_function_.ptr();
    if (!is_inherited && !method.is_none()) return method;
    empty_call_count_ = call_count;
    return py::none();
  }

 private:
  py::str name_;
  py::object empty_function_;
  std::optional<std::uint64_t> empty_call_count_;
};

class PythonStrategy final : public Strategy {
 public:
  // Requires the global interpreter lock.
  explicit PythonStrategy(const py::object& instance, const py::object& callbacks)
      : objects_(new PythonObjects{instance, callbacks}) {}
  // As at the end of a script, this waits for its threads, runs its exit handlers and flushes its files.
  ~PythonStrategy() override {
    PyGILState_Ensure();
    objects_.reset();
    Py_FinalizeEx();
  }

  void on_start(StrategyContext& context) override { invoke_callback(objects_->on_start, context); }
  void on_stop(StrategyContext& context) override { invoke_callback(objects_->on_stop, context); }
  void on_book_update(StrategyContext& context, const MarketEvent& event) override {
    invoke_callback(objects_->on_book_update, context, event);
  }
  void on_trade(StrategyContext& context, const MarketEvent& event) override {
    invoke_callback(objects_->on_trade, context, event);
  }
  void on_market_status(StrategyContext& context, const MarketEvent& event) override {
    invoke_callback(objects_->on_market_status, context, event);
  }
  void on_order_accepted(StrategyContext& context, const OrderEvent& event) override {
    invoke_callback(objects_->on_order_accepted, context, event);
  }
  void on_order_rejected(StrategyContext& context, const OrderEvent& event) override {
    invoke_callback(objects_->on_order_rejected, context, event);
  }
  void on_order_updated(StrategyContext& context, const OrderEvent& event) override {
    invoke_callback(objects_->on_order_updated, context, event);
  }
  void on_order_filled(StrategyContext& context, const OrderEvent& event) override {
    invoke_callback(objects_->on_order_filled, context, event);
  }
  void on_order_canceled(StrategyContext& context, const OrderEvent& event) override {
    invoke_callback(objects_->on_order_canceled, context, event);
  }
  void on_order_expired(StrategyContext& context, const OrderEvent& event) override {
    invoke_callback(objects_->on_order_expired, context, event);
  }
  void on_order_event(StrategyContext& context, const OrderEvent& event) override {
    invoke_callback(objects_->on_order_event, context, event);
  }
  void on_timer(StrategyContext& context, TimerId timer_id) override {
    invoke_callback(objects_->on_timer, context, timer_id);
  }

  std::optional<std::string> on_save() const override {
    ++call_count_;
    std::optional<std::string> state;
    run_python(
        [&] { state = get_loader_function("_save_state")(objects_->instance).cast<std::optional<std::string>>(); });
    return state;
  }
  void on_load(std::string_view state) override {
    ++call_count_;
    run_python([&] { objects_->instance.attr("on_load")(py::bytes(state)); });
  }

 private:
  struct PythonObjects {
    py::object instance;
    py::object callbacks;  // The object in which callbacks are looked up.
    py::object context;    // The wrapper of context_.
    Callback on_start{"on_start"};
    Callback on_stop{"on_stop"};
    Callback on_book_update{"on_book_update"};
    Callback on_trade{"on_trade"};
    Callback on_market_status{"on_market_status"};
    Callback on_order_accepted{"on_order_accepted"};
    Callback on_order_rejected{"on_order_rejected"};
    Callback on_order_updated{"on_order_updated"};
    Callback on_order_filled{"on_order_filled"};
    Callback on_order_canceled{"on_order_canceled"};
    Callback on_order_expired{"on_order_expired"};
    Callback on_order_event{"on_order_event"};
    Callback on_timer{"on_timer"};
  };

  // Events are copied, so Python code may keep them.
  template <typename... Arguments>
  void invoke_callback(Callback& callback, StrategyContext& context, const Arguments&... arguments) {
    if (callback.is_known_empty(call_count_)) return;
    run_python([&] {
      const py::object method = callback.find_override(objects_->callbacks, call_count_);
      if (method.is_none()) return;
      ++call_count_;
      if (std::exchange(context_, &context) != &context)
        objects_->context = py::cast(&context, py::return_value_policy::reference);
      method(objects_->context, Arguments(arguments)...);
    });
  }

  std::unique_ptr<PythonObjects> objects_;
  const StrategyContext* context_ = nullptr;
  mutable std::uint64_t call_count_ = 0;
};

py::object decode_path(const std::string& path) { return py::module_::import("os").attr("fsdecode")(py::bytes(path)); }

py::list decode_paths(const std::vector<std::string>& paths) {
  py::list result;
  for (const std::string& path : paths) result.append(decode_path(path));
  return result;
}

std::string get_plugin_path() {
  Dl_info plugin{};
  dladdr(&is_forked_child, &plugin);
  return plugin.dli_fname;
}

Strategy* create_python_strategy(PythonScript& script, const std::set<std::string>& startup_modules,
                                 const Parameters& parameters) {
  const py::tuple snapshot_arguments =
      py::make_tuple(decode_path(script.path), decode_path(script.snapshot_root), decode_paths(script.archived_paths));
  const py::cpp_function import_libraries([&] {
    if (!script.is_installed) return;
    script.library_imports = get_loader_function("_import_leading_libraries")(decode_path(script.path),
                                                                              py::cpp_function(script.is_installed))
                                 .cast<std::vector<std::string>>();
  });
  const py::object handle = py::cast(ParametersHandle{&parameters});
  const py::object instance = get_loader_function("_create_strategy")(
      snapshot_arguments, decode_paths(script.import_roots), script.prefers_standard_library, startup_modules,
      decode_path(get_plugin_path()), import_libraries, handle);
  handle.cast<ParametersHandle&>().parameters = nullptr;
  script.final_import_roots = get_loader_function("_list_import_roots")().cast<std::vector<std::string>>();
  return new PythonStrategy(instance,
                            script.binds_callbacks_once ? get_loader_function("_bind_callbacks")(instance) : instance);
}

void scan_imports(PythonScript& script) {
  const std::vector<py::bytes> pickles(script.parameter_files.begin(), script.parameter_files.end());
  const py::tuple result = get_loader_function("_scan_imports")(decode_paths(script.finish_observation()), pickles,
                                                                py::cpp_function(script.is_installed));
  script.module_paths = result[0].cast<std::vector<std::string>>();
  for (const py::handle name : result[1]) script.expected_packages.push_back(name.cast<std::string>());
}

// os.environ is a copy from the template's start, but the loader has since set variables such as PWD and TMPDIR.
void reload_environment() {
  const py::dict variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text(*entry);
    if (const std::size_t name_size = text.find('='); name_size != 0 && name_size != std::string_view::npos)
      variables[py::bytes(text.substr(0, name_size))] = py::bytes(text.substr(name_size + 1));
  }
  py::module_::import("os").attr("environb").attr("update")(variables);
}

Strategy* load_script(PythonScript& script, const Parameters& parameters) {
  if (template_startup_modules != nullptr) PyOS_AfterFork_Child();
  const std::set<std::string> startup_modules =
      template_startup_modules != nullptr ? *template_startup_modules : start_interpreter(script.executable);
  pthread_atfork(nullptr, nullptr, [] { is_forked_child = true; });
  PyEval_SaveThread();
  run_python([&] {
    if (template_startup_modules != nullptr) {
      get_loader_function("_reseed_generators")();
      reload_environment();
    }
    get_loader_function("_package_watcher")
        .attr("watch_names")(script.expected_packages, py::cpp_function(script.on_package_use));
  });
  const auto locate_packages = [&] {
    if (script.is_installed) scan_imports(script);
    script.package_paths =
        get_loader_function("_locate_packages")(script.expected_packages, startup_modules, bool(script.is_installed))
            .cast<std::map<std::string, std::string>>();
  };
  Strategy* strategy = nullptr;
  try {
    run_python([&] {
      try {
        strategy = create_python_strategy(script, startup_modules, parameters);
      } catch (const py::error_already_set& error) {
        const py::object message = get_loader_function("_describe_load_error")(error.value());
        if (!message.is_none()) script.on_load_error(message.cast<std::string>());
        throw;
      }
    });
  } catch (const std::exception&) {
    run_python(locate_packages);
    throw;
  }
  run_python(locate_packages);
  return strategy;
}

// The template runs no further Python code, and each child inherits the global interpreter lock.
void import_template_libraries(PythonScript& script) {
  template_startup_modules = new std::set(start_interpreter(script.executable));
  run_python([&] {
    get_loader_function("_import_template_libraries")(script.library_imports);
    script.package_paths = get_loader_function("_locate_packages")(py::list(), *template_startup_modules, true)
                               .cast<std::map<std::string, std::string>>();
  });
  PyOS_BeforeFork();
}

}  // namespace
}  // namespace lomond

extern "C" [[gnu::visibility("default")]] void lomond_import_python_libraries(lomond::PythonScript& script) {
  lomond::import_template_libraries(script);
}

extern "C" [[gnu::visibility("default")]] std::uint32_t lomond_get_api_version() { return lomond::kStrategyApiVersion; }

extern "C" [[gnu::visibility("default")]] lomond::Strategy* lomond_create_python_strategy(
    lomond::PythonScript& script, const lomond::Parameters& parameters) {
  return lomond::load_script(script, parameters);
}
