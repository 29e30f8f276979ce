// The entry points of liblomond_python.so, which runs a Python class as a Strategy.
#include <pybind11/embed.h>

#include <map>
#include <mutex>

#include "python/bindings.h"

PYBIND11_EMBEDDED_MODULE(lomond, module) { lomond::define_python_module(module); }

namespace lomond {
namespace {

// The interpreter lives until the process exits.
void start_interpreter() {
  PyConfig config;
  PyConfig_InitPythonConfig(&config);
  config.install_signal_handlers = 0;
  config.write_bytecode = 0;
  config.buffered_stdio = 0;
  config.use_hash_seed = 1;  // A fixed seed gives sets of strings the same iteration order on every path.
  config.hash_seed = 0;
  // Otherwise Python takes its standard library from the first python3 on PATH, which can be another version.
  PyStatus status = PyConfig_SetBytesString(&config, &config.program_name, LOMOND_PYTHON_EXECUTABLE);
  if (!PyStatus_Exception(status)) status = Py_InitializeFromConfig(&config);
  PyConfig_Clear(&config);
  if (PyStatus_IsError(status)) throw std::runtime_error(std::string("cannot start Python: ") + status.err_msg);
  py::module_::import("lomond");
  PyEval_SaveThread();
}

py::object get_loader_function(const char* name) { return py::module_::import("lomond").attr(name); }

// Returns function(), which runs under the global interpreter lock. Rethrows a Python exception with its traceback.
template <typename Function>
auto run_python(Function function) {
  const py::gil_scoped_acquire lock;
  try {
    return function();
  } catch (const py::error_already_set& error) {
    const py::object traceback = error.trace() ? error.trace() : py::none();
    throw std::runtime_error(py::str(get_loader_function("_format_exception")(error.value(), traceback)));
  }
}

// The strategy whose modules are in sys.modules. The global interpreter lock guards it.
const Strategy* active_strategy = nullptr;

class PythonStrategy final : public Strategy {
 public:
  // Requires the global interpreter lock.
  explicit PythonStrategy(const py::object& instance) : objects_(new PythonObjects{instance}) {}
  ~PythonStrategy() override {
    const py::gil_scoped_acquire lock;
    objects_.reset();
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
    return run_python([&] {
      activate_build();
      return get_loader_function("_save_state")(objects_->instance).cast<std::optional<std::string>>();
    });
  }
  void on_load(std::string_view state) override {
    run_python([&] {
      activate_build();
      objects_->instance.attr("on_load")(py::bytes(state));
    });
  }

 private:
  struct PythonObjects {
    // Returns None unless the instance overrides the callback.
    py::object find_override(const char* name) const { return get_loader_function("_find_override")(instance, name); }

    py::object instance;
    py::object context;  // Holding it lets pybind11 reuse the wrapper.
    py::object on_start = find_override("on_start");
    py::object on_stop = find_override("on_stop");
    py::object on_book_update = find_override("on_book_update");
    py::object on_trade = find_override("on_trade");
    py::object on_market_status = find_override("on_market_status");
    py::object on_order_accepted = find_override("on_order_accepted");
    py::object on_order_rejected = find_override("on_order_rejected");
    py::object on_order_updated = find_override("on_order_updated");
    py::object on_order_filled = find_override("on_order_filled");
    py::object on_order_canceled = find_override("on_order_canceled");
    py::object on_order_expired = find_override("on_order_expired");
    py::object on_order_event = find_override("on_order_event");
    py::object on_timer = find_override("on_timer");
  };

  void activate_build() const {
    if (active_strategy == this) return;
    objects_->instance.attr("_lomond_build").attr("activate_modules")();
    active_strategy = this;
  }

  // Events are copied, so Python code may keep them.
  template <typename... Arguments>
  void invoke_callback(const py::object& callback, StrategyContext& context, Arguments... arguments) {
    if (callback.is_none()) return;
    run_python([&] {
      activate_build();
      objects_->context = py::cast(&context, py::return_value_policy::reference);
      callback(objects_->context, std::move(arguments)...);
    });
  }

  std::unique_ptr<PythonObjects> objects_;
};

using ModuleFiles = std::map<std::string, std::string>;

Strategy* create_python_strategy(const char* build_path, std::string_view script, const ModuleFiles& modules,
                                 const Parameters& parameters) {
  active_strategy = nullptr;
  const py::dict files;
  for (const auto& [path, content] : modules) files[py::bytes(path)] = py::bytes(content);
  const py::object handle = py::cast(ParametersHandle{&parameters});
  const py::object instance =
      get_loader_function("_create_strategy")(py::bytes(build_path), py::bytes(script), files, handle);
  handle.cast<ParametersHandle&>().parameters = nullptr;
  return new PythonStrategy(instance);
}

}  // namespace
}  // namespace lomond

extern "C" [[gnu::visibility("default")]] std::uint32_t lomond_get_api_version() { return lomond::kStrategyApiVersion; }

extern "C" [[gnu::visibility("default")]] lomond::Strategy* lomond_create_python_strategy(
    const char* build_path, std::string_view script, const lomond::ModuleFiles& modules,
    const lomond::Parameters& parameters) {
  static std::once_flag interpreter_started;
  std::call_once(interpreter_started, lomond::start_interpreter);
  return lomond::run_python([&] { return lomond::create_python_strategy(build_path, script, modules, parameters); });
}
