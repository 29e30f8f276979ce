"""Peak position, open orders and position difference, their limits, and the early publication of verdicts."""

import json
from collections import Counter
from itertools import accumulate

import pytest
from harness import (export_rows, finish_program, generate_tape, read_status, read_summary, run_program, run_spec,
                     start_program, wait_until, write_spec)

# Keeps one order per side and its position within 500 shares, unless it forgets an order when it sends its cancel.
STRATEGY = """import lomond
class Quoter(lomond.Strategy):
    def __init__(self, parameters):
        self.forgets_canceled_orders = parameters.get_boolean("forgets_canceled_orders", False)
        self.prices = {}
        self.order_ids = {}
        self.position = 0
    def on_book_update(self, context, event):
        if not 0 < event.bid_price < event.ask_price:
            return
        for sign, side, price in ((1, lomond.Side.BUY, event.bid_price), (-1, lomond.Side.SELL, event.ask_price)):
            if sign not in self.order_ids:
                if sign * self.position <= 400:
                    self.order_ids[sign], self.prices[sign] = context.submit_order(0, side, price, 100), price
            elif self.prices[sign] != price:
                context.cancel_order(self.order_ids[sign])
                if self.forgets_canceled_orders:
                    del self.order_ids[sign]
    def on_order_event(self, context, event):
        sign = 1 if event.side == lomond.Side.BUY else -1
        if self.order_ids.get(sign) != event.client_order_id:
            return
        if event.type == lomond.ReportType.FILLED:
            self.position += sign * event.quantity
        if event.leaves_quantity == 0:
            del self.order_ids[sign]
"""
SPEC = """
[environment.live]
order_delay = { min = "1ms", max = "30ms" }
report_delay = { min = "1ms", max = "30ms" }
[[strategy]]
name = "correct"
python = "quoter.py"
symbols = ["S0001"]
maker_fee = 0.01
taker_fee = 0.01
[[strategy]]
name = "defective"
python = "quoter.py"
symbols = ["S0001"]
parameters = { forgets_canceled_orders = true }
"""
LIMITS = {"max_peak_position": 500, "max_peak_open_orders": 2, "max_peak_position_difference": 1000}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("limits")
    generate_tape(directory / "day.itch", 60_000, 2)
    (directory / "quoter.py").write_text(STRATEGY)
    return directory


@pytest.fixture(scope="module")
def limited_run(directory):
    limits = "[limits]\n" + "".join(f"{key} = {value}\n" for key, value in LIMITS.items())
    return run_spec(directory, "day.itch", limits + SPEC, name="limited", expected_status=1)


def list_fills(run, path, strategy):
    """Returns the exported fills, each with its signed quantity as `change`."""
    return [row | {"change": row["quantity"] * (1 if row["side"] == "buy" else -1)}
            for row in export_rows(run, path, "inputs", strategy) if row.get("type") == "filled"]


def test_peaks_and_first_breaches_match_the_exports(limited_run):
    correct, defective = read_summary(limited_run)["strategies"]
    assert (correct["limit_breaches"], correct["live"]["peak_open_orders"]) == ([], 2)
    assert correct["live"]["fees"] == sum(fill["quantity"] for fill in list_fills(limited_run, "live", "correct")) / 100
    assert defective["sim_vs_live"]["verdict"] == "environment" and defective["is_limit_exceeded"]
    assert {breach["key"]: breach["limit"] for breach in defective["limit_breaches"]} == LIMITS

    fills = {path: list_fills(limited_run, path, "defective") for path in ("sim", "live")}
    positions = list(map(abs, accumulate(fill["change"] for fill in fills["live"])))
    first_fill = next(fill for fill, position in zip(fills["live"], positions) if position > 500)
    breach = defective["limit_breaches"][0]
    assert breach["value"] == defective["live"]["peak_position"] == max(positions)
    assert (breach["path"], breach["first_event"]["event_index"]) == ("live", first_fill["event_index"])

    changes = Counter()
    for path, sign in (("sim", -1), ("live", 1)):
        for fill in fills[path]:
            changes[fill["exchange_timestamp"]] += sign * fill["change"]
    assert defective["peak_position_difference"] == max(map(abs, accumulate(map(changes.get, sorted(changes)))))


def test_without_limits_the_greatest_peak_difference_is_listed_first(directory):
    spec, run = write_spec(directory, "day.itch", SPEC, "unlimited")
    assert run_program("run", spec, "--output", run).stdout.splitlines()[1].startswith(b"defective")


def test_starting_position_counts_towards_the_peak_of_a_backtest(directory):
    text = '[limits]\nmax_peak_position = 699\n[[strategy]]\ntype = "observer"\nstarting_positions = { S0002 = -700 }\n'
    run = run_spec(directory, "day.itch", text, command="backtest", expected_status=1)
    [strategy] = read_summary(run)["strategies"]
    assert strategy["limit_breaches"][0]["description"] == \
        "The position of sim in S0002 exceeded max_peak_position = 699 at the start, and peaked at 700."


def run_script(directory, orders, limits, **options):
    """Sends a marketable order for each (symbol, signed quantity), and returns the strategy's summary and fills."""
    generate_tape(directory / "day.itch", 20_000, 3)
    (directory / "orders.csv").write_text("time,action,client_order_id,symbol,side,price,quantity\n" + "".join(
        f"09:30:0{index},submit,{index},{symbol},{'buy,9000' if quantity > 0 else 'sell,1'},{abs(quantity)}\n"
        for index, (symbol, quantity) in enumerate(orders, 1)))
    text = f'{limits}\n[[strategy]]\ntype = "scripted"\nparameters.orders_file = "orders.csv"\n'
    run = run_spec(directory, "day.itch", text, command="backtest", **options)
    return read_summary(run)["strategies"][0], list_fills(run, "sim", "scripted")


@pytest.mark.parametrize("limit, expected", [
    ("50", [("S0001", 50, 60), ("S0002", 50, 300)]),
    ("{ S0002 = 299, s0001 = 60 }", [("S0002", 299, 300)]),
    ('{ S0002 = 300, "*" = 9 }', [("S0001", 9, 60), ("S0003", 9, 10)])])
def test_each_symbol_has_its_own_limit_and_peak(tmp_path, limit, expected):
    strategy, _ = run_script(tmp_path, [("S0001", 60), ("S0002", -300), ("S0003", 10)],
                             f"[limits]\nmax_peak_position = {limit}", expected_status=1)
    breaches = strategy["limit_breaches"]
    assert [(breach["symbol"], breach["limit"], breach["value"]) for breach in breaches] == expected
    for breach, (symbol, _, peak) in zip(breaches, expected):
        assert f"in {symbol} exceeded" in breach["description"] and breach["description"].endswith(f"peaked at {peak}.")


def test_notional_value_adds_long_and_short_positions(tmp_path):
    strategy, fills = run_script(tmp_path, [("S0001", 1), ("S0002", -1), ("S0001", -1)],
                                 "[limits]\nmax_peak_notional = 0.5\nmin_order_messages = 3", expected_status=1)
    [breach] = strategy["limit_breaches"]
    assert breach["value"] == strategy["sim"]["peak_notional"] == pytest.approx(fills[0]["price"] + fills[1]["price"])


@pytest.mark.parametrize("limits, expected", [
    ("", {}), ("max_rejects = 1\nmin_order_messages = 3", {"max_rejects": 2, "min_order_messages": 2})])
def test_strategy_with_only_rejected_orders_gets_a_warning(tmp_path, limits, expected):
    strategy, _ = run_script(tmp_path, [("S0001", 2), ("S0002", 2)],
                             f"[venue]\nmax_order_quantity = 1\n[limits]\n{limits}",
                             expected_status=int(bool(expected)))
    assert {breach["key"]: breach["value"] for breach in strategy["limit_breaches"]} == expected
    assert strategy["sim"]["rejects"] == 2 and strategy["warnings"][0].startswith("Every order of sim was rejected")


@pytest.mark.parametrize("settings, message", [
    ("limits.max_peak_position = { S001 = 5 }", "'S001', which is in no strategy's 'symbols'"),
    ("limits.max_peak_position = { S0001 = 5, s0001 = 6 }", "lists 'S0001' twice"),
    ("limits.max_peak_notional = 5\nstarting_positions = { S0001 = 1 }", "add it to 'starting_prices'")])
def test_limit_that_could_not_apply_is_refused(directory, settings, message):
    text = f'[[strategy]]\ntype = "observer"\nsymbols = ["S0001"]\n{settings}\n'
    spec, run = write_spec(directory, "day.itch", text, "refused")
    assert message in run_program("backtest", spec, "--output", run, expected_status=2).stderr


def test_verdicts_are_published_while_another_strategy_still_runs(directory):
    hold_file = directory / "hold"
    hold_file.touch()
    (directory / "slow.py").write_text(f"""import os, time, lomond
class Slow(lomond.Strategy):
    def on_stop(self, context):
        while os.path.exists("{hold_file}"):
            time.sleep(0.02)
""")
    text = '[cluster]\ncallback_timeout = "1h"\n[environment.live]\nreport_delay = "1ms"\n' \
           '[[strategy]]\npython = "slow.py"\n[[strategy]]\ntype = "market_maker"\n'
    spec, run = write_spec(directory, "day.itch", text, "published")
    launcher = start_program("run", spec, "--output", run)
    path = run / "verdicts.jsonl"
    try:
        wait_until(lambda: path.exists() and path.read_text().endswith("\n"))
        early_result = json.loads(path.read_text())
        assert read_status(run)["state"] == "running"
    finally:
        hold_file.unlink()
        finish_program(launcher)
    slow, market_maker = read_summary(run)["strategies"]
    assert early_result == market_maker and market_maker["sim_vs_live"]["verdict"] == "environment"
    assert list(map(json.loads, path.read_text().splitlines())) == [market_maker, slow]
