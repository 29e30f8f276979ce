"""Run specs and the bundled strategies that they select, through the command line."""

import collections
import gzip
import os
import resource

import pytest
from harness import (NOISY_ENVIRONMENT, export_rows, generate_tape, read_summary, read_verdicts, run_program, run_spec,
                     start_program, write_spec)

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


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_invalid_strategy_is_incomplete_alone(tmp_path, tape, command):
    (tmp_path / "broken.py").write_text("import missing_package")
    entries = {"No module named 'missing_package'": '[[strategy]]\npython = "broken.py"\n',
               "unknown parameter 'quantty'": TWAP + 'name = "misspelled"\nparameters.quantty = 1\n',
               "does not list the symbol 'GONE'": TWAP + 'name = "delisted"\nsymbols = ["S0001", "GONE"]\n'}
    spec, output_directory = write_spec(tmp_path, tape, "".join(entries.values()) + TWAP)
    errors = run_program(command, spec, "--output", output_directory, expected_status=3).stderr
    halts = {row["name"]: row["sim"].get("halt") for row in read_summary(output_directory)["strategies"]}
    assert halts["twap"] is None
    for name, expected in zip(("broken", "misspelled", "delisted"), entries):
        assert expected in errors and expected in halts[name]["reason"] and f"{spec}:" in halts[name]["reason"]
    if command == "run":
        assert read_verdicts(output_directory) == {
            name: ("incomplete" if halt else "identical",) * 2 for name, halt in halts.items()}


def test_constructors_that_wait_are_checked_at_once(tmp_path, tape):
    (tmp_path / "waiter.py").write_text(f"""import lomond, pathlib, time
class Waiter(lomond.Strategy):
    def __init__(self, parameters):
        pathlib.Path("{tmp_path}", f"{{parameters.get_integer('index', 0)}}.started").touch()
        while len(list(pathlib.Path("{tmp_path}").glob("*.started"))) < 4:
            time.sleep(0.05)
        raise ValueError("all have started")
""")
    spec, output_directory = write_spec(tmp_path, tape, '[[strategy]]\npython = "waiter.py"\n'
                                                        'parameters.index = [1, 2, 3, 4]')
    result = run_program("backtest", spec, "--output", output_directory, expected_status=2,
                         prefix=("taskset", "-c", min(os.sched_getaffinity(0))))
    assert "all have started" in result.stderr


@pytest.mark.parametrize("symbols, expected", [
    ('"all"', "orders.csv:6: the tape does not list the symbol 'S00O2'; did you mean"),
    ('["S0001"]', "orders.csv:6: 'S00O2' is not among the strategy's symbols"),
])
def test_unknown_symbol_in_an_order_script_is_refused(tmp_path, tape, symbols, expected):
    (tmp_path / "orders.csv").write_text(ORDERS.replace("S0002", "S00O2"))
    spec, output_directory = write_spec(tmp_path, tape, f"{SCRIPTED}symbols = {symbols}")
    assert expected in run_program("backtest", spec, "--output", output_directory, expected_status=2).stderr


SPECS_OUTSIDE_THE_TAPE = {
    "orders.csv:2: 'time' is 09:30:01.000000000, but the strategy starts at": SCRIPTED + 'start_time = "09:30:02"',
    "orders.csv:6: 'time' is 21:30:05.000000000, but the tape ends at": SCRIPTED,
    "orders.csv:5: 'time' is 09:30:04.000000000, but [wall]": 'clock = "wall"\nwall.end_time = "09:30:04"\n' + SCRIPTED,
    "strategy 'twap': 'start_time' is 23:00:00.000000000, but the tape ends at": TWAP + 'start_time = "23:00"',
    "[wall] 'start_time' is 23:00:00.000000000, but the tape": 'clock = "wall"\nwall.start_time = "23:00"\n' + TWAP,
    "'starting_positions': the tape does not list the symbol 'S00O1'": TWAP + "starting_positions.S00O1 = 100",
}


@pytest.mark.parametrize("expected", SPECS_OUTSIDE_THE_TAPE)
def test_setting_that_the_tape_cannot_satisfy_is_refused(tmp_path, tape, expected):
    (tmp_path / "orders.csv").write_text(ORDERS.replace("09:30:05", "21:30:05"))
    spec, output_directory = write_spec(tmp_path, tape, SPECS_OUTSIDE_THE_TAPE[expected])
    assert expected in run_program("run", spec, "--output", output_directory, expected_status=2).stderr


def test_start_time_after_a_large_tape_is_refused_after_the_run(tmp_path, tape):
    content = tape.read_bytes()
    unknown_message = (b"\x10\0z\xff\xff" + content[-9:-1]).ljust(2 + 0x1000, b"\0")
    large_tape = tmp_path / "large.itch.gz"
    large_tape.write_bytes(gzip.compress(content) + gzip.compress(unknown_message * 256) * 257)
    spec, output_directory = write_spec(tmp_path, large_tape, TWAP + 'start_time = "23:00"')
    result = run_program("backtest", spec, "--output", output_directory, expected_status=2)
    assert "'start_time' is 23:00:00.000000000, but the tape ends at" in result.stderr
    assert output_directory.exists() and not (output_directory / "summary.json").exists()
    for name, command in (("night", "run"), ("backtest", "backtest")):
        text = f'{TWAP}start_time = "23:00"\n{TWAP}name = "valid"\nsymbols = ["S0001"]'
        summary = read_summary(run_spec(tmp_path, large_tape, text, name=name, command=command, expected_status=3))
        assert "strategy 'twap': 'start_time' is 23:00" in summary["run"]["stop_reason"]
        assert [row["name"] for row in summary["strategies"] if row["sim"]["fills"] > 0] == ["valid"]


def test_decimal_comma_does_not_shift_an_order_into_optional_columns(tmp_path, tape):
    (tmp_path / "orders.csv").write_text(ORDERS.replace("1.10,100,day", "1,10,100,"))
    spec, output_directory = write_spec(tmp_path, tape, SCRIPTED)
    result = run_program("backtest", spec, "--output", output_directory, expected_status=2)
    assert "orders.csv:2: the row has 9 fields but the header has 8" in result.stderr


@pytest.mark.parametrize("address", ["127.0.0.010", "127.0.0.08", "127.1", "0x7f.0.0.1", "127.0.0.256"])
def test_ambiguous_machine_address_is_refused(tmp_path, address):
    (tmp_path / "secret").write_text("0123456789abcdef")
    (tmp_path / "cluster.toml").write_text(f'secret_file = "secret"\n[[machine]]\nname = "a"\naddress = "{address}"')
    result = run_program("node", "--cluster", tmp_path / "cluster.toml", "--name", "unlisted",
                         "--data-directory", tmp_path, expected_status=2)
    assert f"cluster.toml:4: the address '{address}' must be four decimal numbers" in result.stderr


def test_command_fails_if_its_output_cannot_be_written(tmp_path, tape):
    run = f"{run_spec(tmp_path, tape, TWAP, command='backtest')}:sim"
    for arguments in (("diff", run, run, "--json"), ("tape", "info", tape, "--json"), ("tape", "info", tape)):
        with open("/dev/full", "wb") as full_device:
            process = start_program(*arguments, stdout=full_device)
        assert b"No space left on device" in process.communicate()[1] and process.returncode == 3
