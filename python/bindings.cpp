#include "python/bindings.h"

#include <boost/pfr/core.hpp>

#include "base/embedded_file.h"

namespace lomond {

LOMOND_EMBED_FILE(kLoaderSource, "python/loader.py");

namespace {

// An argument without implicit conversion, which would truncate a Decimal, Fraction or numpy.float32 to an integer.
// Floating-point and Boolean arguments use py::arg, so that they accept integers.
py::arg operator""_a(const char* name, std::size_t /*size*/) { return py::arg(name).noconvert(); }

// member_names is separated by spaces and follows the order of the C++ enumeration.
template <typename Enum>
void define_enum(py::module_& module, const char* name, const char* member_names) {
  const py::object type =
      py::module_::import("enum").attr("Enum")(name, member_names, "module"_a = "lomond", "start"_a = 0);
  module.attr(name) = type;
  for (const py::handle member : type) python_enum_members<Enum>.push_back(member.inc_ref().ptr());
}

void define_constants(py::module_& module) {
  const std::pair<const char*, std::int64_t> constants[] = {{"MICROSECOND", kMicrosecond},
                                                            {"MILLISECOND", kMillisecond},
                                                            {"SECOND", kSecond},
                                                            {"CENT", kCent},
                                                            {"DOLLAR", kDollar},
                                                            {"NO_INSTRUMENT", kNoInstrument},
                                                            {"IMMEDIATE_OR_CANCEL", kImmediateOrCancel},
                                                            {"DAY", kDay},
                                                            {"SYSTEM_HOURS", kSystemHours},
                                                            {"ON_OPEN", kOnOpen},
                                                            {"ON_CLOSE", kOnClose},
                                                            {"MARKET_PRICE", kMarketPrice}};
  for (const auto& [name, value] : constants) module.attr(name) = value;
  define_enum<Side>(module, "Side", "BUY SELL");
  define_enum<MarketEventType>(module, "MarketEventType",
                               "ADD CANCEL REPLACE EXECUTION PRICED_EXECUTION AUCTION_EXECUTION HIDDEN_TRADE "
                               "AUCTION_TRADE LISTING TRADING_ACTION SYSTEM_EVENT OTHER IMBALANCE "
                               "SHORT_SALE_RESTRICTION AUCTION_COLLAR CIRCUIT_BREAKER_LEVELS CIRCUIT_BREAKER");
  define_enum<ReportType>(module, "ReportType", "ACCEPTED REJECTED REPLACED FILLED CANCELED SYSTEM");
}

// A value can be printed, copied and pickled. Its pickled state is the bytes of its fields, without padding.
template <typename Value>
py::class_<Value> define_value_type(py::module_& module, const char* name) {
  const auto encode_state = [](const Value& value) {
    std::string state;
    boost::pfr::for_each_field(
        value, [&](const auto& field) { state.append(reinterpret_cast<const char*>(&field), sizeof(field)); });
    return py::bytes(state);
  };
  const auto decode_state = [](const py::bytes& bytes) {
    auto state = static_cast<std::string_view>(bytes);
    Value value;
    boost::pfr::for_each_field(value, [&](auto& field) {
      if (state.size() < sizeof(field)) throw py::value_error("the pickled state is truncated");
      state.remove_prefix(state.copy(reinterpret_cast<char*>(&field), sizeof(field)));
    });
    return value;
  };
  py::class_<Value> type(module, name);
  type.def(py::pickle(+encode_state, +decode_state));
  type.attr("__reduce__") = module.attr("_reduce_value");
  type.attr("__repr__") = module.attr("_format_fields");
  return type;
}

void define_value_types(py::module_& module) {
  define_value_type<Imbalance>(module, "Imbalance")
      .def_readonly("cross_type", &Imbalance::cross_type)
      .def_readonly("direction", &Imbalance::direction)
      .def_readonly("imbalance_quantity", &Imbalance::imbalance_quantity)
      .def_readonly("paired_quantity", &Imbalance::paired_quantity)
      .def_readonly("reference_price", &Imbalance::reference_price)
      .def_readonly("near_price", &Imbalance::near_price)
      .def_readonly("far_price", &Imbalance::far_price)
      .def_readonly("price_variation", &Imbalance::price_variation);
  define_value_type<AuctionCollar>(module, "AuctionCollar")
      .def_readonly("reference_price", &AuctionCollar::reference_price)
      .def_readonly("upper_price", &AuctionCollar::upper_price)
      .def_readonly("lower_price", &AuctionCollar::lower_price)
      .def_readonly("extension_count", &AuctionCollar::extension_count);
  define_value_type<MarketEvent>(module, "MarketEvent")
      .def_readonly("type", &MarketEvent::type)
      .def_readonly("instrument_id", &MarketEvent::instrument_id)
      .def_readonly("side", &MarketEvent::side)
      .def_readonly("price", &MarketEvent::price)
      .def_readonly("quantity", &MarketEvent::quantity)
      .def_readonly("bid_price", &MarketEvent::bid_price)
      .def_readonly("ask_price", &MarketEvent::ask_price)
      .def_readonly("bid_quantity", &MarketEvent::bid_quantity)
      .def_readonly("ask_quantity", &MarketEvent::ask_quantity)
      .def_readonly("order_price", &MarketEvent::order_price)
      .def_readonly("removed_quantity", &MarketEvent::removed_quantity)
      .def_readonly("level_quantity", &MarketEvent::level_quantity)
      .def_readonly("key", &MarketEvent::key)
      .def_readonly("order_key", &MarketEvent::order_key)
      .def_readonly("order_reference", &MarketEvent::order_reference)
      .def("get_exchange_timestamp", &MarketEvent::get_exchange_timestamp)
      .def("get_symbol", [](const MarketEvent& event) { return std::string(event.get_symbol().get_text()); })
      .def("get_code", &MarketEvent::get_code)
      .def("get_action", &MarketEvent::get_action)
      .def("get_imbalance", &MarketEvent::get_imbalance)
      .def("get_auction_collar", &MarketEvent::get_auction_collar)
      .def("get_circuit_breaker_levels", &MarketEvent::get_circuit_breaker_levels);
  define_value_type<OrderEvent>(module, "OrderEvent")
      .def_readonly("type", &OrderEvent::type)
      .def_readonly("client_order_id", &OrderEvent::client_order_id)
      .def_readonly("instrument_id", &OrderEvent::instrument_id)
      .def_readonly("side", &OrderEvent::side)
      .def_readonly("price", &OrderEvent::price)
      .def_readonly("quantity", &OrderEvent::quantity)
      .def_readonly("leaves_quantity", &OrderEvent::leaves_quantity)
      .def_readonly("code", &OrderEvent::code)
      .def_readonly("exchange_timestamp", &OrderEvent::exchange_timestamp);
  define_value_type<Order>(module, "Order")
      .def_readonly("client_order_id", &Order::client_order_id)
      .def_readonly("instrument_id", &Order::instrument_id)
      .def_readonly("side", &Order::side)
      .def_readonly("price", &Order::price)
      .def_readonly("quantity", &Order::quantity)
      .def_readonly("filled_quantity", &Order::filled_quantity)
      .def_readonly("leaves_quantity", &Order::leaves_quantity)
      .def_readonly("is_pending", &Order::is_pending)
      .def_readonly("is_cancel_pending", &Order::is_cancel_pending);
  define_value_type<PriceLevel>(module, "PriceLevel")
      .def_readonly("price", &PriceLevel::price)
      .def_readonly("quantity", &PriceLevel::quantity);
}

template <typename Result, typename... Arguments>
auto wrap_getter(Result (Parameters::*getter)(Arguments...) const) {
  return [getter](const ParametersHandle& handle, Arguments... arguments) {
    if (handle.parameters == nullptr) throw std::runtime_error("parameters can be read only in __init__");
    return (handle.parameters->*getter)(arguments...);
  };
}

void define_parameters(py::module_& module) {
  const auto get_file_content = [](const ParametersHandle& handle, std::string_view name) {
    return py::bytes(wrap_getter(&Parameters::get_file_content)(handle, name));
  };
  py::class_<ParametersHandle>(module, "Parameters")
      .def("get_integer", wrap_getter(&Parameters::get_integer), "name"_a, "default_value"_a)
      .def("get_number", wrap_getter(&Parameters::get_number), "name"_a, py::arg("default_value"))
      .def("get_boolean", wrap_getter(&Parameters::get_boolean), "name"_a, py::arg("default_value"))
      .def("get_string", wrap_getter(&Parameters::get_string), "name"_a, "default_value"_a)
      .def("get_duration", wrap_getter(&Parameters::get_duration), "name"_a, "default_value"_a)
      .def("get_file_content", get_file_content, "name"_a);
}

ClientOrderId submit_order(StrategyContext& context, InstrumentId instrument_id, Side side, Price price,
                           Quantity quantity, TimeInForce time_in_force, bool post_only,
                           ClientOrderId client_order_id) {
  return context.submit_order({instrument_id, side, price, quantity, time_in_force, post_only, client_order_id});
}

// As in an `assert` statement, `condition` is any object with a truth value.
void check_invariant(StrategyContext& context, const py::object& condition, std::string_view name) {
  context.check_invariant(py::bool_(condition), name);
}

std::string get_symbol(const StrategyContext& context, InstrumentId instrument_id) {
  return std::string(context.get_symbol(instrument_id).get_text());
}

void define_context(py::module_& module) {
  using Context = StrategyContext;
  py::class_<Context, std::unique_ptr<Context, py::nodelete>>(module, "StrategyContext")
      .def("get_time", &Context::get_time)
      .def("get_instrument_id", &Context::get_instrument_id, "symbol"_a)
      .def("get_instrument_count", &Context::get_instrument_count)
      .def("get_symbol", &get_symbol, "instrument_id"_a)
      .def("subscribe_book", &Context::subscribe_book, "instrument_id"_a, py::arg("is_enabled") = true)
      .def("subscribe_trades", &Context::subscribe_trades, "instrument_id"_a, py::arg("is_enabled") = true)
      .def("subscribe_depth", &Context::subscribe_depth)
      .def("get_best_bid", &Context::get_best_bid, "instrument_id"_a)
      .def("get_best_ask", &Context::get_best_ask, "instrument_id"_a)
      .def("get_book", &Context::get_book, "instrument_id"_a, "side"_a, "level_count"_a)
      .def("get_quantity_ahead", &Context::get_quantity_ahead, "client_order_id"_a)
      .def("submit_order", &submit_order, "instrument_id"_a, "side"_a, "price"_a, "quantity"_a,
           "time_in_force"_a = kDay, py::arg("post_only") = false, "client_order_id"_a = 0)
      .def("modify_order", &Context::modify_order, "client_order_id"_a, "price"_a, "quantity"_a)
      .def("reduce_order", &Context::reduce_order, "client_order_id"_a, "quantity"_a)
      .def("cancel_order", &Context::cancel_order, "client_order_id"_a)
      .def("cancel_all_orders", &Context::cancel_all_orders, "instrument_id"_a = kNoInstrument)
      .def("get_order", &Context::get_order, "client_order_id"_a, py::return_value_policy::copy)
      .def("get_open_orders", &Context::get_open_orders, "instrument_id"_a = kNoInstrument)
      .def("get_position", &Context::get_position, "instrument_id"_a)
      .def("get_cash", &Context::get_cash)
      .def("get_profit", &Context::get_profit)
      .def("set_timer", &Context::set_timer, "deadline"_a, "period"_a = 0)
      .def("cancel_timer", &Context::cancel_timer, "timer_id"_a)
      .def("draw_random", &Context::draw_random)
      .def("record_signal", &Context::record_signal, "name"_a, py::arg("value"))
      .def("check_position", &Context::check_position, "instrument_id"_a, "quantity"_a)
      .def("check_invariant", &check_invariant, "condition"_a, "name"_a)
      .def("write_log", &Context::write_log, "message"_a);
}

}  // namespace

void define_python_module(py::module_& module) {
  const py::module_ builtins = py::module_::import("builtins");
  builtins.attr("exec")(builtins.attr("compile")(kLoaderSource, "<lomond>", "exec"), module.attr("__dict__"));
  define_constants(module);
  define_value_types(module);
  define_parameters(module);
  define_context(module);
}

}  // namespace lomond
