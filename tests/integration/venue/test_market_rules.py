"""Valuation, starting positions, queue positions, and the callbacks of halts, degenerate trades and snapshots."""

import pytest
from handmade_tape import (encode_cross, encode_deletes, encode_hidden_trade, encode_listing, encode_operational_halt,
                           encode_quote, encode_system_event, encode_trading_action)
from harness import export_rows, generate_tape, read_summary, read_verdicts, run_program, run_spec, write_spec

START = encode_system_event("03:00:00", "O") + encode_listing("03:10:00") + encode_system_event("04:00:00", "S")
OPEN = encode_system_event("09:30:00", "Q")
CLOSE = encode_system_event("16:00:00", "M")
PRE_MARKET_QUOTE = encode_quote("05:00:00", 91, 30.00, 30.02) + encode_deletes("09:00:00", 91, 92)
OPENING_QUOTE = encode_quote("09:30:02", 1, 49.90, 50.10)
LATER_QUOTE = encode_deletes("12:00:00", 1, 2) + encode_quote("12:00:00", 3, 50.99, 51.01)
DEEP_QUOTE = encode_quote("12:00:01", 5, 49.00, 52.00)
DAY = OPEN + OPENING_QUOTE + LATER_QUOTE
POSITION = "starting_positions = { ACME = 10 }\n"

LISTENER = """
from lomond import *

class Listener(Strategy):
    def on_start(self, context):
        context.subscribe_depth()
        context.set_timer(context.get_time())

    def record_book(self, context, name):
        depth = sum(level.quantity for level in context.get_book(0, Side.BUY, 9))
        context.record_signal(f"{name} bid={context.get_best_bid(0).price} depth={depth}", 0)

    def on_timer(self, context, timer_id):
        self.record_book(context, "timer")

    def on_trade(self, context, event):
        context.record_signal(f"trade {event.quantity}", 0)

    def on_market_status(self, context, event):
        if event.type == MarketEventType.TRADING_ACTION:
            assert event.bid_price == context.get_best_bid(0).price
            self.record_book(context, event.get_code())
"""

# Its assertions halt it. It reuses client order ids, in random order.
QUEUE_MODEL = """
from lomond import *

class Model(Strategy):
    def on_start(self, context):
        context.subscribe_depth()
        self.levels, self.priority_times, self.check_count = {}, {}, 0

    def on_book_update(self, context, event):
        if event.side != Side.BUY:
            return
        if event.removed_quantity:
            self.levels[event.order_price][event.order_key] -= event.removed_quantity
        if event.type in (MarketEventType.ADD, MarketEventType.REPLACE):
            self.levels.setdefault(event.price, {})[event.key] = event.quantity
        order_id = 1 + context.draw_random() % 30
        if order := context.get_order(order_id):
            expected = sum(quantity for key, quantity in self.levels[order.price].items()
                           if order.is_pending or key >> 16 <= self.priority_times[order_id])
            assert context.get_quantity_ahead(order_id) == expected
            self.check_count += expected > 0
            if context.draw_random() % 4 == 0:
                context.cancel_order(order_id)
        elif context.submit_order(0, Side.BUY, event.price, 1, SYSTEM_HOURS, client_order_id=order_id):
            self.priority_times[order_id] = None

    def on_order_event(self, context, event):
        if event.leaves_quantity == 0:
            self.priority_times.pop(event.client_order_id, None)
        else:
            self.priority_times[event.client_order_id] = event.exchange_timestamp
        for orders in (context.get_open_orders(0), context.get_open_orders()):
            assert [order.client_order_id for order in orders] == sorted(self.priority_times)

    def on_stop(self, context):
        assert self.check_count > 1000
        context.record_signal("checked", 0)
"""


def run_strategy(directory, tape, settings, command="backtest", **options):
    (directory / "day.itch").write_bytes(tape)
    (directory / "listener.py").write_text(LISTENER)
    text = f'[[strategy]]\nname = "subject"\nsymbols = ["ACME"]\n{settings}'
    return run_spec(directory, directory / "day.itch", text, command=command, **options)


def read_signal_names(output_directory, path="sim"):
    return [row["name"] for row in export_rows(output_directory, path, "outputs") if row["type"] == "signal"]


VALUATION_CASES = {
    "quotes_of_market_hours": (START + PRE_MARKET_QUOTE + DAY + CLOSE, "", 10),
    "no_system_events": (encode_listing("03:10:00") + OPENING_QUOTE + LATER_QUOTE, "", 10),
    "no_start_of_system_hours": (encode_listing("03:10:00") + PRE_MARKET_QUOTE + DAY, "", 10),
    "pre_market_only": (START + OPENING_QUOTE + LATER_QUOTE, "", 10),
    "quote_that_stands_at_the_open": (START + encode_quote("09:00:00", 1, 47.99, 48.01) + OPEN + LATER_QUOTE, "", 30),
    "book_empties_after_the_close": (START + DAY + DEEP_QUOTE + CLOSE + encode_deletes("16:00:01", 3, 4, 5, 6), "", 10),
    "stub_quote_before_the_close": (
        START + DAY + encode_quote("13:00:00", 5, 0.01, 199_999.99) + encode_deletes("15:00:00", 4) + CLOSE, "", 10),
    "crossed_quote": (START + DAY + encode_quote("13:00:00", 5, 53.00, 53.01), "", 10),
    "quote_in_a_halt": (
        START + DAY + DEEP_QUOTE + encode_trading_action("13:00:00", "H") + encode_deletes("14:00:00", 3), "", 10),
    "wide_quotes_only": (
        START + OPEN + encode_quote("10:00:00", 1, 40, 60) + encode_quote("11:00:00", 3, 44, 60), "", 20),
    "official_crosses": (START + OPEN + encode_cross("09:30:01", 900, 48, "O") + OPENING_QUOTE + LATER_QUOTE + CLOSE
                         + encode_cross("16:00:01", 900, 55, "C"), "", 70),
    "crosses_without_shares": (START + OPEN + encode_cross("09:30:01", 0, 48, "O") + OPENING_QUOTE + LATER_QUOTE + CLOSE
                               + encode_cross("16:00:01", 0, 0, "C"), "", 10),
    "halt_cross_after_the_close": (START + DAY + CLOSE + encode_cross("17:00:00", 900, 70, "H"), "", 10),
    "starting_price": (
        START + OPEN + encode_cross("09:30:01", 900, 48, "O") + OPENING_QUOTE, "starting_prices.ACME = 45.05", 49.5),
    "starting_price_without_a_market": (START + OPEN, "starting_prices.ACME = 45", 0),
    "late_joiner": (START + OPEN + encode_quote("10:00:00", 5, 47, 51) + encode_quote("10:00:01", 1, 49.99, 50.01)
                    + encode_deletes("11:30:00", 5, 6) + LATER_QUOTE, 'start_time = "11:00:00"', 10),
}


@pytest.mark.parametrize("tape, settings, expected", VALUATION_CASES.values(), ids=VALUATION_CASES)
def test_values_a_starting_position(tmp_path, tape, settings, expected):
    entry = f'type = "observer"\nparameters.timer_period = "3600s"\n{POSITION}{settings}'
    assert read_summary(run_strategy(tmp_path, tape, entry))["strategies"][0]["sim"]["pnl"] == expected


def test_refuses_starting_positions_whose_value_could_overflow(tmp_path):
    positions = "".join(f"starting_positions.S000{index} = -1_000_000_000\n" for index in (1, 2, 3))
    spec, output_directory = write_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 4),
                                        f'[[strategy]]\ntype = "observer"\n{positions}')
    errors = run_program("backtest", spec, "--output", output_directory, expected_status=2).stderr
    assert "more than 2000000000 shares in total" in errors


def test_every_path_counts_the_starting_position_and_fills_in_the_closing_cross(tmp_path):
    (tmp_path / "orders.csv").write_text("time,action,client_order_id,symbol,side,price,quantity\n"
                                         "13:00:00,submit,1,ACME,buy,50.50,6\n13:00:00,submit,2,ACME,buy,50.50,5\n")
    settings = f'type = "scripted"\nparameters.orders_file = "orders.csv"\n{POSITION}venue.max_position = 15'
    output_directory = run_strategy(tmp_path, START + DAY + CLOSE + encode_cross("16:00:01", 900, 49, "C"), settings,
                                    command="run")
    assert read_verdicts(output_directory) == {"subject": ("identical", "identical")}
    reports = [row for row in export_rows(output_directory, "live", "reports") if row["type"] != "system"]
    assert [(row["type"], row["code"]) for row in reports] == [("rejected", "m"), ("accepted", "L"), ("filled", "C")]
    assert read_summary(output_directory)["strategies"][0]["live"]["pnl"] == -10


def test_callbacks_report_operational_halts_and_omit_empty_trades(tmp_path):
    tape = (START + OPEN + encode_cross("09:30:01", 0, 0, "O") + encode_hidden_trade("10:00:00", 0, 50)
            + encode_hidden_trade("10:00:00", 3, 0) + encode_hidden_trade("10:00:00", 4, 50)
            + encode_operational_halt("11:00:00", "X", "H") + encode_operational_halt("11:01:00", "Q", "H")
            + encode_trading_action("11:02:00", "T") + encode_trading_action("11:03:00", "P")
            + encode_operational_halt("11:04:00", "Q", "T") + encode_trading_action("11:05:00", "T"))
    names = read_signal_names(run_strategy(tmp_path, tape, 'python = "listener.py"'))
    assert names[1:] == ["trade 4", *(f"{state} bid=0 depth=0" for state in "HHHPT")]


def test_late_joiner_sees_its_whole_snapshot_or_none_of_it(tmp_path):
    """The feed delay puts the timer before the snapshot's last two orders."""
    tape = (START + OPEN + OPENING_QUOTE + encode_operational_halt("10:00:00", "Q", "H")
            + encode_quote("11:00:00", 3, 49.99, 50.01) + CLOSE)
    output_directory = run_strategy(tmp_path, tape, 'python = "listener.py"\nstart_time = "11:00:00"', command="run")
    assert read_verdicts(output_directory) == {"subject": ("identical", "identical")}
    assert read_signal_names(output_directory, "live") == ["timer bid=0 depth=0", "H bid=499900 depth=600"]


def test_queue_position_and_open_orders_match_a_plain_model(tmp_path):
    (tmp_path / "model.py").write_text(QUEUE_MODEL)
    tape = generate_tape(tmp_path / "day.itch", 20_000, 1)
    output_directory = run_spec(tmp_path, tape, '[[strategy]]\npython = "model.py"', command="backtest")
    assert read_signal_names(output_directory) == ["checked"]
