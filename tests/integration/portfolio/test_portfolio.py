"""`lomond portfolio`, its view in the report, and [firm.limits]."""

import json
import re
import struct
from collections import Counter

import pytest
from handmade_tape import (SYMBOL_FIELD, encode_cross, encode_frame, encode_hidden_trade, encode_listing, encode_price,
                           encode_system_event)
from harness import NOISY_ENVIRONMENT, ROOT, export_rows, generate_tape, read_summary, run_program, run_spec, write_spec
from report_page import evaluate_script

GUIDE = (ROOT / "docs/portfolio.md").read_text()


def encode_add(seconds, reference, side, shares, price):
    body = struct.pack(">QcI", reference, side.encode(), shares) + SYMBOL_FIELD + encode_price(price)
    return encode_frame("A", f"10:00:{seconds}", body)


def encode_execution(seconds, reference, shares):
    return encode_frame("E", f"10:00:{seconds}", struct.pack(">QIQ", reference, shares, 0))


def write_desk(directory, messages, orders_by_strategy, settings="", strategy_settings=""):
    """The book starts with 100 shares each at 9.90 and 10.10. An order is `SECONDS SIDE SHARES PRICE TIME_IN_FORCE`."""
    (directory / "day.itch").write_bytes(b"".join([
        encode_listing("09:00:00"), encode_add(0, 1, "B", 100, 9.90), encode_add(0, 2, "S", 100, 10.10), *messages,
        encode_system_event("16:00:00", "M"), encode_cross("16:00:01", 150, 10.00, "C")]))
    for name, orders in orders_by_strategy.items():
        rows = ["10:00:{:0>2},submit,{index},ACME,{},{},{},{}".format(*order.split(), index=index)
                for index, order in enumerate(orders, 1)]
        (directory / f"{name}.csv").write_text(
            "\n".join(["time,action,client_order_id,symbol,side,quantity,price,time_in_force", *rows]))
        settings += f'\n[[strategy]]\nname = "{name}"\ntype = "scripted"\nparameters.orders_file = "{name}.csv"\n'
        settings += strategy_settings
    return write_spec(directory, "day.itch", settings)


def read_portfolio(run, path="sim", **options):
    return json.loads(run_program("portfolio", f"{run}:{path}", "--json", **options).stdout)


def analyze_desk(directory, *arguments, **options):
    """The result must not depend on where slices end."""
    portfolios = []
    for slice_messages in (1, 1000):
        spec, run = write_desk(directory, *arguments, settings=f"cluster.slice_messages = {slice_messages}", **options)
        run_program("backtest", spec, "--output", f"{run}{slice_messages}")
        portfolios.append(read_portfolio(f"{run}{slice_messages}"))
    assert portfolios[0] == portfolios[1]
    return portfolios[0]


@pytest.mark.parametrize("messages, first_order, second_order, expected_shares", [
    # Takers share a tape order, also after it is replaced, but not a new one.
    ([], "2 buy 60 10.10 ioc", "1 buy 70 10.10 ioc", [30, 0]),
    ([encode_frame("U", "10:00:02", struct.pack(">QQI", 2, 3, 120) + encode_price(10.09))],
     "1 buy 100 10.10 ioc", "3 buy 100 10.10 ioc", [0, 80]),
    ([encode_execution(2, 2, 100), encode_add(2, 3, "S", 100, 10.10)],
     "1 buy 100 10.10 ioc", "3 buy 100 10.10 ioc", [0, 0]),
    # Resting orders share a trade by price, and then by time.
    ([encode_hidden_trade("10:00:05", 150, 9.95)], "1 buy 100 9.95 day", "2 buy 100 9.96 day", [50, 0]),
    ([encode_hidden_trade("10:00:05", 150, 9.95)], "1 buy 100 9.95 day", "2 buy 100 9.95 day", [0, 50]),
    ([encode_hidden_trade("10:00:05", 200, 9.95)], "1 buy 100 9.95 day", "2 buy 100 9.95 day", [0, 0]),
    # The first execution of a sweep is ahead of both.
    ([encode_add(3, 3, "B", 80, 9.90), encode_execution(5, 1, 100), encode_execution(5, 3, 80)],
     "1 buy 100 9.90 day", "2 buy 100 9.90 day", [0, 80]),
    # A resting order and a taker share a new tape order.
    ([encode_add(3, 3, "S", 100, 10.00)], "1 buy 70 10.00 day", "4 buy 100 10.00 ioc", [0, 70]),
    ([], "1 sell 100 9 on_close", "2 sell 100 market on_close", [50, 0]),
])
def test_shares_are_allocated_by_price_and_time(tmp_path, messages, first_order, second_order, expected_shares):
    portfolio = analyze_desk(tmp_path, messages, {"first": [first_order], "second": [second_order]})
    assert all(strategy["filled_shares"] > 0 for strategy in portfolio["strategies"])
    assert [strategy["overallocated_shares"] for strategy in portfolio["strategies"]] == expected_shares


@pytest.mark.parametrize("resting_order, incoming_order, expected_count", [
    ("1 sell 50 10.05 day", "2 buy 50 10.05 ioc", 1),
    ("1 sell 50 10.05 day", "2 buy 50 10.04 day", 0),
    ("1 sell 50 10.05 1", "3 buy 50 10.05 day", 0),
    ("1 sell 50 10.05 day", "2 buy 50 11 on_close", 0),
    # The tape's offer of 100 is ahead of the resting order.
    ("1 sell 50 10.10 day", "2 buy 100 10.10 ioc", 0),
    ("1 sell 50 10.10 day", "2 buy 101 10.10 ioc", 1),
    ("1 sell 50 10.09 day", "2 buy 100 10.10 ioc", 1),
])
def test_order_crosses_if_it_would_reach_a_resting_one(tmp_path, resting_order, incoming_order, expected_count):
    portfolio = analyze_desk(tmp_path, [], {"maker": [resting_order], "taker": [incoming_order]})
    assert portfolio["self_cross_count"] == expected_count
    assert [(pair["count"], pair["incoming"]["strategy"], pair["resting"]["strategy"])
            for pair in portfolio["self_crosses"]] == [(1, "taker", "maker")] * expected_count


def test_shared_pnl_omits_the_lost_shares_and_positions_include_the_starting_ones(tmp_path):
    portfolio = analyze_desk(tmp_path, [], {"first": ["1 buy 100 10.10 ioc"], "second": ["2 buy 100 10.10 ioc"]},
                             strategy_settings="taker_fee = 0.003\nstarting_positions.ACME = -300\n"
                                               "starting_prices.ACME = 10\n")
    assert [(strategy["pnl"], strategy["estimated_shared_pnl"]) for strategy in portfolio["strategies"]] == [
        (-10.3, -10.3), (-10.3, 0)]
    assert (portfolio["peak_position"], portfolio["peak_notional"], portfolio["symbols"][0]["final_position"]) == (
        600, 6000, -400)


DESK_ORDERS = {"first": ["1 buy 100 10.10 ioc", "3 buy 50 9.99 day"], "second": ["2 buy 100 10.10 ioc"],
               "third": ["4 sell 50 9.99 1"]}


@pytest.mark.parametrize("command, path", [("run", "live"), ("backtest", "sim")])
def test_limits_of_the_guide_fail_the_run_at_their_first_events(tmp_path, command, path):
    spec, run = write_desk(tmp_path, [], DESK_ORDERS, re.search("```toml\n(.*?)```", GUIDE, re.DOTALL)[1])
    output = run_program(command, spec, "--output", run, expected_status=1).stdout.decode()
    assert (f"The firm exceeded max_peak_position = 150 at 10:00:02.000025000, with second's fill of order 1: buy 100 "
            f"ACME at 10.10 (report 3 of {path}). The value was then 200, and reached 200.") in output
    assert [(breach["key"], breach["event"]["strategy"], breach["event"]["sequence"])
            for breach in read_summary(run)["portfolio"]["limit_breaches"]] == [
        ("max_peak_position", "second", 3), ("max_self_crosses", "third", 2)]
    text = run_program("portfolio", f"{run}:{path}", expected_status=1).stdout.decode()
    assert text.startswith(re.search("```\n(Filled.*?)```", GUIDE, re.DOTALL)[1])
    run_program(command, spec, "--output", run, expected_status=1)
    spec.write_text(spec.read_text().replace("max_self_crosses = 0", ""))
    assert "different [limits]" in run_program(command, spec, "--output", run, expected_status=2).stderr
    if command == "backtest":
        return
    headline, view, chart_count = evaluate_script(run, tmp_path, """
        document.querySelector('a[href^="#/portfolio"]').click();
        return [...["h1", "main"].map((tag) => document.querySelector(tag).innerText),
                document.querySelectorAll("main svg").length];""")
    assert headline.startswith("Failed: firm limit exceeded") and chart_count == 3
    assert "100 (50.0%)" in view and "no strategy reacts" in view and "third's order 1: sell 50 ACME at 9.99" in view
    run_program(*re.search("lomond (replay .*)", view)[1].split())


@pytest.mark.parametrize("limits, expected_status", [
    ("max_peak_position = 200\nmax_peak_notional = 2020\nmax_self_crosses = 1", 0),
    ("max_peak_notional = 2019.99", 1), ("max_crosses = 1", 2)])
def test_value_at_its_limit_passes(tmp_path, limits, expected_status):
    spec, run = write_desk(tmp_path, [], DESK_ORDERS, f"[firm.limits]\n{limits}")
    run_program("backtest", spec, "--output", run, expected_status=expected_status)


def test_halted_strategy_keeps_its_fills_and_loses_its_orders(tmp_path):
    (tmp_path / "halting.py").write_text("""from lomond import *
class Halting(Strategy):
    def on_book_update(self, context, event):
        if event.ask_price:
            context.submit_order(0, Side.BUY, 101_000, 150)
    def on_order_filled(self, context, event):
        raise ValueError
""")
    spec, run = write_desk(tmp_path, [], {"seller": ["9 sell 50 10.05 1"]}, '[[strategy]]\npython = "halting.py"\n')
    run_program("run", spec, "--output", run, expected_status=None)
    portfolio = read_portfolio(run, "live")
    assert (portfolio["filled_shares"], portfolio["self_cross_count"], portfolio["strategies"][0]["pnl"]) == (
        100, 0, None)


BUSY_STRATEGIES = """
[[strategy]]
type = "market_maker"
parameters.quantity = [100, 300]
[[strategy]]
type = "momentum"
symbols = ["S0001", "S0002", "S0020"]
[[strategy]]
type = "twap"
symbols = ["S0001", "S0007"]
start_time = "09:30:02"
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 60_000, 24)


@pytest.mark.parametrize("strategy_type", ["market_maker", "momentum", "basket"])
def test_one_trader_never_gets_more_than_the_tape_offers(tmp_path, tape, strategy_type):
    text = f'[[strategy]]\ntype = "{strategy_type}"\n[[strategy]]\ntype = "observer"\n'
    portfolio = read_portfolio(run_spec(tmp_path, tape, NOISY_ENVIRONMENT + text, command="backtest"))
    assert portfolio["filled_shares"] > 0
    assert (portfolio["overallocated_shares"], portfolio["self_cross_count"]) == (0, 0)


def test_cluster_run_agrees_with_its_exports_and_a_backtest(tmp_path, tape, network):
    network.start_machines(3, "".join(
        f'[[machine]]\nname = "machine{number}"\naddress = "192.0.2.{number}"\n' for number in (1, 2, 3)))
    text = NOISY_ENVIRONMENT + BUSY_STRATEGIES
    run = run_spec(tmp_path, tape, text + "[cluster]\nslice_messages = 3000\n", "--cluster", network.cluster_file)
    portfolio = read_portfolio(run, "live")
    assert read_summary(run)["portfolio"].items() <= portfolio.items()
    assert portfolio == read_portfolio(run_spec(tmp_path, tape, text, name="alone", command="backtest")) | {
        "path": "live"}
    assert 0 < portfolio["overallocated_shares"] < portfolio["filled_shares"] and portfolio["self_cross_count"] > 0
    changes, positions, peak_position = Counter(), Counter(), 0
    for row in export_rows(run, "live", "reports"):
        if row["type"] == "filled":
            changes[row["exchange_timestamp"], row["symbol"]] += row["quantity"] * (1 if row["side"] == "buy" else -1)
    for (_, symbol), change in sorted(changes.items()):
        positions[symbol] += change
        peak_position = max(peak_position, abs(positions[symbol]))
    assert portfolio["peak_position"] == peak_position
    assert {row["symbol"]: row["final_position"] for row in portfolio["symbols"]} == dict(positions)


def test_portfolio_that_was_computed_during_the_run_is_that_of_the_finished_run(tmp_path):
    # The launcher reads unsealed streams during the pause.
    faults = """
        [cluster]
        slice_messages = 1000
        [[faults.event]]
        action = "pause"
        node = "coordinator"
        progress = 0.5
        duration = "1s"
        [[faults.event]]
        action = "kill"
        node = "journal"
        progress = 0.7
    """
    tape = generate_tape(tmp_path / "day.itch", 40_000, 24, duration="300s")
    spec, run = write_spec(tmp_path, tape, NOISY_ENVIRONMENT + BUSY_STRATEGIES + faults)
    run_program("run", spec, "--output", run)
    assert read_summary(run)["counters"]["portfolio_records_followed"] > 0
    assert evaluate_script(run, tmp_path, 'return readData("portfolio");') == read_portfolio(run, "live")
