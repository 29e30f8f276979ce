"""Each spec key that can change a result is named by `lomond diff`, in both argument orders and after timing noise."""

import json

import pytest
from harness import generate_tape, run_program, run_spec

# Its orders depend on every setting of a strategy except the fees and the starting values.
STRATEGY = """import lomond
class Quoter(lomond.Strategy):
    def __init__(self, parameters):
        self.quantity = parameters.get_integer("quantity", 100)
        self.update_count = 0
    def on_book_update(self, context, event):
        self.update_count += 1
        if self.update_count % 50 or not 0 < event.bid_price < event.ask_price:
            return
        context.record_signal("state", event.instrument_id + context.draw_random() % 1000)
        context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price, self.quantity)
        for _ in range(2):
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price - 100, self.quantity)
        context.set_timer(context.get_time() + 1_000_000_000)
    def on_timer(self, context, timer_id):
        context.cancel_all_orders()
"""
SLOW_ACKNOWLEDGEMENT_DEFECT = """    def on_order_accepted(self, context, event):
        if context.get_time() - event.exchange_timestamp > 1_000_000:
            context.record_signal("slow", 1)
"""
NOISE = {"environment.report_delay": '{ min = "25us", max = "9ms" }'}
BASE_SETTINGS = {"strategy.name": '"quoter"', "strategy.python": '"quoter.py"',
                 "strategy.symbols": '["S0001", "S0002"]', "strategy.starting_positions": "{ S0001 = 100 }",
                 "strategy.seed": "1", "environment.feed_loss": "0.01", "venue.throttle_burst": "3"}
# The key, its other value, the verdict and the name in the explanation.
RESULT_CHANGES = [
    ("tape", "other.itch", "venue", "tape"),
    ("strategy.python", '"changed.py"', "strategy", "differ: build."),
    ("strategy.symbols", '["S0001"]', "strategy", "differ: symbols."),
    ("strategy.symbols", '["S0002", "S0001"]', "strategy", "differ: order of symbols."),
    ("strategy.parameters", "{ quantity = 101 }", "strategy", "differ: parameter 'quantity'."),
    ("strategy.start_time", '"09:30:05"', "strategy", "differ: start_time."),
    ("strategy.starting_positions", "{ S0001 = 200 }", "strategy", "differ: starting_positions."),
    ("strategy.starting_prices", "{ S0001 = 1.5 }", "strategy", "differ: starting_prices."),
    ("strategy.maker_fee", "-0.002", "strategy", "differ: maker_fee."),
    ("strategy.taker_fee", "0.003", "strategy", "differ: taker_fee."),
    ("strategy.seed", "2", "strategy", "differ: seed."),
    ("venue.throttle_burst", "1", "venue", "differ: throttle_burst."),
    ("venue.throttle_rate", "1", "venue", "differ: throttle_rate."),
    ("venue.max_order_quantity", "99", "venue", "differ: max_order_quantity."),
    ("venue.max_open_orders", "1", "venue", "differ: max_open_orders."),
    ("venue.max_position", "500", "venue", "differ: max_position."),
]
ENVIRONMENT_CHANGES = [("seed", "7"), ("environment.feed_loss", "0.1")] + [
    (f"environment.{key}", '"3ms"')
    for key in ("order_delay", "report_delay", "feed_delay", "recovery_delay", "timer_delay", "clock_offset")]


def run_backtest(directory, name, changes):
    settings = BASE_SETTINGS | changes
    tape = settings.pop("tape", "day.itch")
    tables = {"": "", "venue": "[venue]\n", "environment": "[environment]\n", "strategy": "[[strategy]]\n"}
    for path, value in settings.items():
        table, _, key = path.rpartition(".")
        tables[table] += f"{key} = {value}\n"
    return run_spec(directory, tape, "".join(tables.values()), name=name, command="backtest")


@pytest.fixture(scope="module")
def base_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("settings")
    generate_tape(directory / "day.itch", 5000, 2, duration="10s")
    generate_tape(directory / "other.itch", 5000, 2, seed=2, duration="10s")
    (directory / "quoter.py").write_text(STRATEGY)
    (directory / "changed.py").write_text(STRATEGY.replace("% 50", "% 51"))
    (directory / "defective.py").write_text(STRATEGY + SLOW_ACKNOWLEDGEMENT_DEFECT)
    return run_backtest(directory, "base", {})


def check_both_orders(base_run, name, changes, expected_verdict, expected_words):
    runs = [f"{base_run}:sim", f"{run_backtest(base_run.parent, name, changes)}:sim"]
    for arguments in (runs, runs[::-1]):
        result = run_program("diff", *arguments, "--json", expected_status=int(expected_verdict != "identical"))
        comparison = json.loads(result.stdout)["strategies"][0]
        assert comparison["verdict"] == expected_verdict, comparison["explanation"]
        assert expected_words in comparison["explanation"]


@pytest.mark.parametrize("noise", [{}, NOISE], ids=["quiet", "noisy"])
@pytest.mark.parametrize("key, value, verdict, words", RESULT_CHANGES, ids=[change[0] for change in RESULT_CHANGES])
def test_divergence_names_its_setting(tmp_path, base_run, noise, key, value, verdict, words):
    check_both_orders(base_run, tmp_path.name, {key: value} | noise, verdict, words)


@pytest.mark.parametrize("key, value", ENVIRONMENT_CHANGES, ids=[change[0] for change in ENVIRONMENT_CHANGES])
def test_environment_verdict_names_its_setting(tmp_path, base_run, key, value):
    check_both_orders(base_run, tmp_path.name, {key: value}, "environment", f"differ: {key.rpartition('.')[2]}.")


def test_defect_that_only_one_environment_triggers_is_a_divergence(base_run):
    changes = {"strategy.python": '"defective.py"'}
    check_both_orders(base_run, "not-triggered", changes, "identical", "are equal")
    check_both_orders(base_run, "triggered", changes | NOISE, "strategy", "differ: build.")


@pytest.mark.parametrize("noise", [{}, NOISE], ids=["quiet", "noisy"])
def test_listing_that_the_hash_omits_is_a_divergence(tmp_path, base_run, noise):
    project = tmp_path / "home" / "project"
    project.mkdir(parents=True)
    quantity = '100 * len(list(pathlib.Path(__file__).parent.glob("*.lot")))'
    (project / "quoter.py").write_text(
        "import pathlib\n" + STRATEGY.replace('parameters.get_integer("quantity", 100)', quantity))
    settings = {"tape": str(base_run.parent / "day.itch"), "strategy.python": '"home/project/quoter.py"'}
    (project / "first.lot").touch()
    first_run = run_backtest(tmp_path, "first", settings)
    (project / "unused.txt").touch()
    check_both_orders(first_run, "unused", settings | noise, "environment" if noise else "identical", "")
    (project / "second.lot").touch()
    check_both_orders(first_run, "second", settings | noise, "strategy", "names or times of its nearby files")
