"""Run specs and the bundled strategies that they select, through the command line."""

import collections
import resource

import pytest
from harness import NOISY_ENVIRONMENT, export_rows, generate_tape, run_program, run_spec, write_spec

MAX_POSITIONS = {"market_maker": 1_000, "momentum": 100, "pairs": 1_000, "basket": 1_000, "twap": 10_000}
TWAP = '[[strategy]]\ntype = "twap"\n'
SCRIPTED = '[[strategy]]\ntype = "scripted"\nparameters = { orders_file = "orders.csv" }\n'
ORDERS = """time,action,client_order_id,symbol,side,price,quantity,time_in_force
09:30:01,submit,7,S0001,buy,1.10,100,day
09:30:02,modify,7,,,1.20,300,
09:30:03,reduce,7,,,,50,
09:30:04,cancel,7,,,,,
09:30:05,submit,8,S0002,buy,900,1,ioc
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 50_000, 40)


def limit_resources():
    resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
    resource.setrlimit(resource.RLIMIT_CPU, (20, 20))


def check_default_strategies(directory, tape, symbol_lists):
    entries = "".join(f'[[strategy]]\ntype = "{name}"\nsymbols = {symbol_lists}\n' for name in MAX_POSITIONS)
    output_directory = run_spec(directory, tape, NOISY_ENVIRONMENT + entries, command="backtest")
    report_counts = collections.defaultdict(collections.Counter)
    positions = collections.Counter()
    for row in export_rows(output_directory, "sim", "reports"):
        name = row["strategy"]
        report_counts[name][row["type"]] += 1
        if row["type"] == "filled":
            positions[name, row["symbol"]] += row["quantity"] if row["side"] == "buy" else -row["quantity"]
            assert abs(positions[name, row["symbol"]]) <= MAX_POSITIONS[name.split("-")[0]], row
    assert len(report_counts) == len(MAX_POSITIONS) * len(symbol_lists)
    for name, counts in report_counts.items():
        assert counts["filled"] > 0 and counts["rejected"] <= counts["accepted"] / 10, (name, counts)


def test_default_strategies_fill_within_their_limits_on_a_generated_day(tmp_path, tape):
    check_default_strategies(tmp_path, tape, [["S0001"], ["S0002", "S0007", "S0020"], "all"])


def test_default_strategies_fill_within_their_limits_on_real_tapes(tmp_path, real_tape):
    check_default_strategies(tmp_path, real_tape, [["AAPL"], "all"])


@pytest.mark.parametrize("encoding, delimiter", [("utf-8", ","), ("utf-8-sig", ";"), ("utf-16", "\t")])
def test_scripted_orders_give_the_expected_reports(tmp_path, tape, encoding, delimiter):
    (tmp_path / "orders.csv").write_text(ORDERS.replace(",", delimiter), encoding, newline="\r\n")
    spec, output_directory = write_spec(tmp_path, tape, SCRIPTED)
    spec.write_text(spec.read_text(), encoding, newline="\r\n")
    run_program("backtest", spec, "--output", output_directory)
    rows = [row for row in export_rows(output_directory, "sim", "reports") if row["type"] != "system"]
    assert [(row["type"], row["client_order_id"], row["quantity"]) for row in rows] == [
        ("accepted", 7, 100), ("replaced", 7, 300), ("canceled", 7, 250), ("canceled", 7, 50),
        ("accepted", 8, 1), ("filled", 8, 1)]
    assert rows[0]["exchange_timestamp"] == 34_201_000_025_000


INVALID_SPECS = {
    "run.toml:2: unknown key 'sead'; did you mean 'seed'?": "sead = 1\n" + TWAP,
    "run.toml:3: 'feed_delay': '20 usec' is not a duration": '[environment]\nfeed_delay = "20 usec"\n' + TWAP,
    "unknown parameter 'quantty'; did you mean 'quantity'?": TWAP + "parameters = { quantty = 1 }",
    "parameter 'quantity' must be from 1 to 999999, not 0": TWAP + "parameters = { quantity = 0 }",
    "symbol 'S00O1'; did you mean": TWAP + 'symbols = ["S00O1"]',
    "orders.csv:2: column 'side': unknown value 'bye'": SCRIPTED,
    "limit of 10000 strategies": TWAP + "".join(f"parameters.p{index} = [1, 2]\n" for index in range(80)),
    "limit of 256 MiB": TWAP + f'seeds = {list(range(9_000))}\nparameters.side = "{"x" * 1_000_000}"',
    "nested value depth": "seed = " + "{a=" * 100_000,
    "'seed' must be an integer": "seed = [" + "1," * 2_000_000 + "]",
}


@pytest.mark.parametrize("expected", INVALID_SPECS)
def test_invalid_spec_is_refused_before_the_run_starts(tmp_path, tape, expected):
    (tmp_path / "orders.csv").write_text(ORDERS.replace("buy", "bye"))
    spec, output_directory = write_spec(tmp_path, tape, INVALID_SPECS[expected])
    result = run_program("run", spec, "--output", output_directory, expected_status=2, preexec_fn=limit_resources)
    assert f"{spec}:" in result.stderr and expected in result.stderr
    assert not output_directory.exists()


@pytest.mark.parametrize("symbols, expected", [
    ('"all"', "orders.csv:6: the tape does not list the symbol 'S00O2'; did you mean"),
    ('["S0001"]', "orders.csv:6: 'S00O2' is not among the strategy's symbols"),
])
def test_unknown_symbol_in_an_order_script_is_refused(tmp_path, tape, symbols, expected):
    (tmp_path / "orders.csv").write_text(ORDERS.replace("S0002", "S00O2"))
    spec, output_directory = write_spec(tmp_path, tape, f"{SCRIPTED}symbols = {symbols}")
    assert expected in run_program("backtest", spec, "--output", output_directory, expected_status=2).stderr
