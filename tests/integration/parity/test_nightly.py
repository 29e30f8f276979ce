"""--previous, `lomond runs`, strategy patterns, environment lists, `diff --orders` and `replay --pdb`."""

import json
import re
import subprocess
from datetime import datetime, timezone

import pytest
from harness import (TIMEOUT_SECONDS, export_rows, generate_tape, read_summary, run_program, run_spec, start_program,
                     write_spec)
from python_strategies import write_strategies
from report_page import evaluate_script

STRATEGY = """import os, lomond
class Probe(lomond.Strategy):
    def __init__(self, parameters):
        self.mode = parameters.get_string("mode", "")
        self.trade_count = 0
    def on_trade(self, context, event):
        self.trade_count += 1
        assert self.mode != "throwing"
        if self.mode == "random":
            context.record_signal("process", os.getpid())
        if self.trade_count <= (9 if self.mode == "exceeding" else 3):
            context.submit_order(0, lomond.Side.BUY, lomond.CENT, 1, lomond.SYSTEM_HOURS)
"""
RANDOM_DELAY = '[environment]\norder_delay = { min = "1us", max = "9ms" }\n'


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("nightly")
    for seed, name in enumerate(("monday", "tuesday")):
        generate_tape(directory / f"{name}.itch", 4_000, 2, seed)
    (directory / "probe.py").write_text(STRATEGY)
    return directory


def format_spec(**modes):
    return "[limits]\nmax_peak_open_orders = 5\n" + "".join(
        f'[[strategy]]\nname = "{name}"\npython = "probe.py"\nsymbols = ["S0001"]\nparameters.mode = "{mode}"\n'
        for name, mode in modes.items())


@pytest.fixture(scope="module")
def monday(directory):
    text = format_spec(steady="", known="exceeding", reduced="exceeding", seeded="random", regressed="", grown="",
                       halted="exceeding", retired="")
    return run_spec(directory, "monday.itch", text, name="monday", expected_status=1)


def test_verdicts_and_breaches_are_marked_against_the_previous_run(directory, monday):
    text = format_spec(steady="", known="exceeding", reduced="", seeded="", regressed="random", grown="exceeding",
                       halted="throwing", added="")
    spec, run = write_spec(directory, "tuesday.itch", text, "tuesday")
    output = run_program("run", spec, "--output", run, "--previous", monday, expected_status=1).stdout.decode()
    summary = read_summary(run)
    assert {strategy["name"]: (strategy["sim_vs_live"]["change"], [
        breach["change"] for breach in strategy["limit_breaches"] + strategy["fixed_limit_breaches"]])
        for strategy in summary["strategies"]} == {
        "steady": ("unchanged", []), "known": ("unchanged", ["unchanged"]), "reduced": ("unchanged", []),
        "seeded": ("not_triggered", []), "regressed": ("new", []), "grown": ("unchanged", ["new"]),
        "halted": ("new", []), "added": ("new", [])}
    assert summary["previous"]["absent_strategies"] == ["retired"]
    assert "4 new, 0 fixed, 2 unchanged, 2 not triggered" in output
    assert output.index("\ngrown") < output.index("\nknown")


def test_only_a_changed_strategy_that_passes_the_same_check_is_fixed(directory):
    (directory / "revised.py").write_text(STRATEGY.replace("os.getpid()", "1").replace("(9 if", "(4 if"))
    limit, delay = "limits.max_peak_open_orders = ", 'environment.live.report_delay = "5ms"\n'
    nights = {  # The mode, the settings of each night, and the second night's file.
        "repaired": ("random", "", "", "revised"),
        "reduced": ("exceeding", f"{limit}5", f"{limit}5", "revised"),
        "removed": ("exceeding", f"{limit}5", "", "revised"),
        "relaxed": ("exceeding", f"{limit}3", f"{limit}5", "revised"),
        "identical": ("exceeding", f"{delay}{limit}5", f"{limit}5", "probe"),
        "untriggered": ("exceeding", f"{limit}5", f'{limit}5\nstart_time = "09:30:09.99"', "probe")}

    def run_night(index, *arguments):
        text = "".join(f'[[strategy]]\nname = "{name}"\npython = "{("probe", file)[index]}.py"\nsymbols = ["S0001"]\n'
                       f'parameters.mode = "{mode}"\n{settings[index]}\n'
                       for name, (mode, *settings, file) in nights.items())
        return run_spec(directory, "monday.itch", text, *arguments, name=f"night-{index}", expected_status=1)

    strategies = read_summary(run_night(1, "--previous", run_night(0)))["strategies"]
    assert {strategy["name"]: (strategy["change"], len(strategy["fixed_limit_breaches"]),
                               len(strategy["absent_limit_breaches"])) for strategy in strategies} == {
        "repaired": ("fixed", 0, 0), "reduced": ("fixed", 1, 0), "removed": ("not_checked", 0, 1),
        "relaxed": ("not_checked", 0, 1), "identical": ("new", 0, 0), "untriggered": ("not_triggered", 0, 1)}
    assert strategies[4]["limit_breaches"][0]["previous_value"] == 9


@pytest.mark.parametrize("summary", [None, "{"])
def test_missing_or_damaged_previous_run_only_causes_a_warning(directory, tmp_path, summary):
    previous = tmp_path / "previous"
    if summary:
        previous.mkdir()
        (previous / "summary.json").write_text(summary)
    spec, run = write_spec(tmp_path, directory / "monday.itch", '[[strategy]]\ntype = "observer"\n')
    assert "--previous is ignored" in run_program("run", spec, "--output", run, "--previous", previous).stderr
    assert "previous" not in read_summary(run) and "summary.json" in read_summary(run)["previous_error"]
    assert "--previous was ignored" in (run / "table.txt").read_text()
    assert "--previous was ignored" in evaluate_script(run, tmp_path, "return notices.innerText;")


def test_summary_describes_the_run_and_runs_lists_its_result(directory, monday):
    fault = '[[faults.event]]\naction = "kill"\nnode = "engine-0"\n'
    run = run_spec(directory, "tuesday.itch", "seed = 7\n" + format_spec(steady="") + fault, name="passing")
    description = read_summary(run)["run"]
    assert (description["tape"], description["seed"]) == ("tuesday.itch", 7)
    assert description["tape_hash"] != read_summary(monday)["run"]["tape_hash"]
    assert [failure["node"] for failure in description["node_failures"]] == ["engine-0"]
    age = datetime.now(timezone.utc) - datetime.fromisoformat(description["start_time"])
    assert 0 <= age.total_seconds() <= TIMEOUT_SECONDS
    results = {line.split()[0]: line.split()[-1]
               for line in run_program("runs", directory).stdout.decode().splitlines()}
    assert (results["monday"], results["passing"]) == ("failed", "passed")


def test_sweeps_share_delays_and_are_selected_by_base_name_or_glob(directory):
    entry = '[[strategy]]\nname = "{}"\npython = "probe.py"\nsymbols = ["S0001"]\n{}\n'.format
    text = (RANDOM_DELAY + entry("own", "seeds = [1, 2]") + entry("shared", "seeds = [1, 2]\nshare_delays = true")
            + entry("slow", 'environment.report_delay = ["1ms", { min = "2ms", max = "3ms" }]') + entry("own-x", ""))
    run = run_spec(directory, "monday.itch", text, "--strategy", "own", "--strategy", "s*", command="backtest")
    delays = {}
    for row in export_rows(run, "sim", "outputs"):
        delays.setdefault(row["strategy"], []).append(row["arrival_timestamp"] - row["send_timestamp"])
    assert len(delays) == 6 and delays["own-seed_1"] != delays["own-seed_2"]
    assert delays["shared-seed_1"] == delays["shared-seed_2"]
    assert delays["slow-report_delay_1ms"] == delays["slow-report_delay_2ms_3ms"]
    assert {(row["strategy"], (row["delivery_timestamp"] - row["exchange_timestamp"]) // 10**6)
            for row in export_rows(run, "sim", "reports", "slow")} == {
        ("slow-report_delay_1ms", 1), ("slow-report_delay_2ms_3ms", 2)}
    assert b"2 strategies" in run_program("diff", f"{run}:sim", f"{run}:sim", "--strategy", "shared").stdout
    assert "selects 2" in run_program("replay", f"{run}:sim", "--strategy", "own", expected_status=2).stderr
    run_program("replay", f"{run}:sim", "--strategy", "shared*2")


def test_order_comparison_ignores_times_and_certifies_nothing(directory, monday):
    text = RANDOM_DELAY + format_spec(steady="", grown="exceeding", halted="throwing")
    run = run_spec(directory, "monday.itch", text, name="orders", command="backtest", expected_status=1)
    for name, verdict, status in (("steady", "same_orders", 0), ("grown", "different_orders", 1),
                                  ("halted", "incomplete", 3), ("retired", "incomplete", 3)):
        command = ("diff", f"{monday}:live", f"{run}:sim", "--orders", "--strategy", name)
        [comparison] = json.loads(run_program(*command, "--json", expected_status=status).stdout)["strategies"]
        assert comparison["verdict"] == verdict
        assert b"identical" not in run_program(*command, expected_status=status).stdout


def test_pdb_starts_in_the_callback_of_the_event(monday):
    index = read_summary(monday)["strategies"][1]["limit_breaches"][0]["first_event"]["event_index"]
    process = start_program("replay", f"{monday}:live", "--strategy", "known", "--until", index, "--pdb",
                            stdin=subprocess.PIPE)
    output, _ = process.communicate(b"p 'count', self.trade_count\ncontinue\n", timeout=TIMEOUT_SECONDS)
    assert re.search(rb"on_trade\(\).*-> self.trade_count \+= 1.*'count', 5.*All outputs match", output, re.DOTALL)


def test_timeout_says_that_a_slow_strategy_starts_again(directory, tmp_path):
    text = write_strategies(tmp_path, {"slow": "def on_book_update(self, context, event): time.sleep(1)"})
    spec, run = write_spec(tmp_path, directory / "monday.itch", text)
    for is_resumed in (False, True):
        errors = run_program("run", spec, "--output", run, "--timeout", "2s", expected_status=3).stderr
        for message in (errors, read_summary(run)["run"]["stop_reason"]):
            assert "its replay starts again at on_start" in message and ("the one before it" in message) == is_resumed
