"""The Python version of context_probe.cpp."""

from collections.abc import Callable, Iterator
from time import process_time_ns

from lomond import CENT, DOLLAR, IMMEDIATE_OR_CANCEL, MILLISECOND, SECOND, Parameters, Side, Strategy, StrategyContext

START_TIME = 36_000 * SECOND
BEST_BID = 1_000 * DOLLAR
LIST_CALL_COUNT = 20

Call = Callable[[int], object]


class ContextProbe(Strategy):
    def __init__(self, parameters: Parameters) -> None:
        self.size = parameters.get_integer("size", 1_000)

    def on_start(self, context: StrategyContext) -> None:
        context.subscribe_depth()
        self.timer_id = context.set_timer(START_TIME, MILLISECOND)
        self.context = context
        self.ticks = self.run_stages(context)

    def on_timer(self, context: StrategyContext, timer_id: int) -> None:
        next(self.ticks, None)

    def run_stages(self, context: StrategyContext) -> Iterator[None]:
        def submit_bid(number: int) -> None:
            context.submit_order(0, Side.BUY, BEST_BID, 10)

        yield from self.time_round_trips("submit", self.size, submit_bid)
        self.time_queries(context)
        yield
        yield from self.time_round_trips("modify", self.size, lambda id: context.modify_order(id, BEST_BID - CENT, 10))
        yield from self.time_round_trips("cancel", self.size, context.cancel_order)
        yield from self.time_round_trips("submit all", 1, lambda _: list(map(submit_bid, range(self.size))))
        yield from self.time_round_trips("cancel all", 1, lambda _: context.cancel_all_orders())
        self.time_commands(context)
        yield
        yield from self.time_round_trips(
            "take", self.size, lambda _: context.submit_order(0, Side.SELL, BEST_BID, 100, IMMEDIATE_OR_CANCEL))
        context.cancel_timer(self.timer_id)

    def time_round_trips(self, name: str, call_count: int, call: Call) -> Iterator[None]:
        start_nanoseconds = process_time_ns()
        for number in range(1, call_count + 1):
            call(number)
            yield
        self.context.record_signal(f"round trip: {name}", (process_time_ns() - start_nanoseconds) / self.size)

    def time_calls(self, name: str, call: Call, element_count: int = 1) -> None:
        call_count = self.size if element_count == 1 else LIST_CALL_COUNT
        start_nanoseconds = process_time_ns()
        for number in range(1, call_count + 1):
            call(number)
        self.context.record_signal(name, (process_time_ns() - start_nanoseconds) / call_count / element_count)

    def time_queries(self, context: StrategyContext) -> None:
        self.time_calls("get_time", lambda _: context.get_time())
        self.time_calls("get_instrument_id", lambda _: context.get_instrument_id("S9"))
        self.time_calls("get_instrument_count", lambda _: context.get_instrument_count())
        self.time_calls("get_symbol", lambda _: context.get_symbol(0))
        self.time_calls("subscribe_book", lambda _: context.subscribe_book(0))
        self.time_calls("subscribe_trades", lambda _: context.subscribe_trades(0))
        self.time_calls("get_best_bid", lambda _: context.get_best_bid(0))
        self.time_calls("get_best_ask", lambda _: context.get_best_ask(0))
        self.time_calls("get_book", lambda _: context.get_book(0, Side.BUY, 10))
        self.time_calls("get_quantity_ahead", context.get_quantity_ahead)
        self.time_calls("get_order", context.get_order)
        self.time_calls("get_open_orders", lambda _: context.get_open_orders(), self.size)
        self.time_calls("get_open_orders(0)", lambda _: context.get_open_orders(0), self.size)
        self.time_calls("get_position", lambda _: context.get_position(0))
        self.time_calls("get_cash", lambda _: context.get_cash())
        self.time_calls("get_profit", lambda _: context.get_profit())
        self.time_calls("draw_random", lambda _: context.draw_random())

    def time_commands(self, context: StrategyContext) -> None:
        last_id = 2 * self.size
        self.time_calls("submit_order", lambda _: context.submit_order(0, Side.BUY, BEST_BID, 10))
        self.time_calls("modify_order", lambda number: context.modify_order(last_id + number, BEST_BID, 9))
        self.time_calls("reduce_order", lambda number: context.reduce_order(last_id + number, 8))
        self.time_calls("cancel_order", lambda number: context.cancel_order(last_id + number))
        self.time_calls("cancel_all_orders", lambda _: context.cancel_all_orders(), self.size)
        self.time_calls("set_timer", lambda _: context.set_timer(2 * START_TIME))
        self.time_calls("cancel_timer", lambda number: context.cancel_timer(self.timer_id + number))
        self.time_calls("record_signal", lambda _: context.record_signal("", 0))
        position = context.get_position(0)
        self.time_calls("check_position", lambda _: context.check_position(0, position))
        self.time_calls("check_invariant", lambda _: context.check_invariant(True, "name"))
        self.time_calls("write_log", lambda _: context.write_log(""))
