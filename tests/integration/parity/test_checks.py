"""check_position and check_invariant."""

import pytest
from harness import export_rows, generate_tape, read_summary, run_program, run_spec

# Keeps one order per side. With `ignores_crossed_fills`, it omits a fill that arrives after the cancel was sent.
STRATEGY = """import pickle, lomond
class Quoter(lomond.Strategy):
    def __init__(self, parameters):
        self.ignores_crossed_fills = parameters.get_boolean("ignores_crossed_fills", False)
        self.canceled_ids = set()
        self.position = 0
    def on_book_update(self, context, event):
        for side, price in ((lomond.Side.BUY, event.bid_price), (lomond.Side.SELL, event.ask_price)):
            orders = [order for order in context.get_open_orders() if order.side == side]
            if not orders and 0 < event.bid_price < event.ask_price:
                context.submit_order(0, side, price, 100)
            elif orders and orders[0].price != price and context.cancel_order(orders[0].client_order_id):
                self.canceled_ids.add(orders[0].client_order_id)
    def on_order_filled(self, context, event):
        if not (self.ignores_crossed_fills and event.client_order_id in self.canceled_ids):
            self.position += event.quantity if event.side == lomond.Side.BUY else -event.quantity
    def on_order_event(self, context, event):
        context.check_position(0, self.position)
        context.check_invariant([event], "a list that is not empty is true")
    def on_save(self):
        return pickle.dumps((self.canceled_ids, self.position))
    def on_load(self, state):
        self.canceled_ids, self.position = pickle.loads(state)
"""
SPEC = """
[cluster]
slice_messages = 500
checkpoint_slices = 2
[environment.live]
order_delay = { min = "1ms", max = "30ms" }
report_delay = { min = "1ms", max = "30ms" }
[[strategy]]
python = "quoter.py"
symbols = ["S0001"]
parameters.ignores_crossed_fills = [false, true]
"""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("checks")
    generate_tape(directory / "day.itch", 20_000, 2)
    (directory / "quoter.py").write_text(STRATEGY)
    return directory


@pytest.fixture(scope="module")
def run(directory):
    return run_spec(directory, "day.itch", SPEC, expected_status=1)


def test_first_fill_that_crosses_a_cancel_fails_only_the_defective_strategy(run):
    correct, defective = read_summary(run)["strategies"]
    assert correct["live"]["cancel_fill_races"] > 0 and correct["live"]["checks"] > 0
    assert (correct["has_failed_check"], correct["live"]["failed_checks"]) == (False, 0)
    assert {row["type"] for row in export_rows(run, "live", "outputs", correct["name"])} == {"submit", "cancel"}

    outputs = export_rows(run, "live", "outputs", defective["name"])
    cancel_indices = {row["client_order_id"]: row["event_index"] for row in outputs if row["type"] == "cancel"}
    positions = [0]
    for fill in export_rows(run, "live", "inputs", defective["name"]):
        if fill["type"] == "filled":
            positions.append(positions[-1] + fill["quantity"] * (1 if fill["side"] == "buy" else -1))
            if cancel_indices.get(fill["client_order_id"], fill["event_index"]) < fill["event_index"]:
                break
    check = defective["limit_breaches"][0]
    assert (check["key"], check["path"], check["symbol"]) == ("check_position", "live", "S0001")
    assert check["first_event"]["event_index"] == fill["event_index"]
    assert [check["believed_position"], check["actual_position"]] == positions[-2:]
    assert [row["type"] for row in outputs].count("failed_position_check") == 1 < defective["live"]["failed_checks"]
    assert (defective["sim_vs_live"]["verdict"], defective["live_vs_replay"]["verdict"]) == ("environment", "identical")
    run_program("replay", f"{run}:live", "--strategy", defective["name"])


def test_restarts_change_neither_the_first_failed_check_nor_the_counts(directory, run):
    faults = "".join(f'[[faults.event]]\naction = "kill"\nnode = "host-{index}"\nprogress = 0.5\n'
                     for index in range(3))
    restarted = read_summary(run_spec(directory, "day.itch", SPEC + faults, name="restarted", expected_status=1))
    assert restarted["counters"]["node_restarts"] > 0
    for strategy, expected in zip(restarted["strategies"], read_summary(run)["strategies"]):
        for key in ("limit_breaches", "sim", "live", "replay"):
            assert strategy[key] == expected[key]


@pytest.mark.parametrize("callback", ["on_start", "on_stop"])
def test_failed_invariant_fails_a_backtest_without_halting_it(directory, callback):
    name = '</script> "größe" ' + "é" * 200
    (directory / f"{callback}.py").write_text(
        f"import lomond\nclass Failing(lomond.Strategy):\n    def {callback}(self, context):\n"
        f"        context.check_invariant(None, {name!r})\n        context.check_position(0, 1)\n")
    run = run_spec(directory, "day.itch", f'[[strategy]]\npython = "{callback}.py"\nsymbols = ["S0001"]\n',
                   name=callback, command="backtest", expected_status=1)
    [strategy] = read_summary(run)["strategies"]
    [check] = strategy["limit_breaches"]
    assert check["key"] == "check_invariant" and check["name"].startswith(name[:100])
    assert (strategy["sim"]["failed_checks"], strategy["sim"]["pnl"]) == (2, 0)
