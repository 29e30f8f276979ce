"""Verdicts and a portfolio that precede the rebuild of a journal group become those of the recomputed sessions."""

import json

import pytest
from harness import export_rows, finish_program, generate_tape, read_status, read_summary, run_program, wait_until
from machine_network import start_on_machines
from report_page import evaluate_script

STRATEGY = """
import os, time
import lomond
class Buyer(lomond.Strategy):
    def __init__(self, parameters):
        self.hold_path = parameters.get_string("hold_path", "")
        self.pause_path = parameters.get_string("pause_path", "")
        self.update_count = 0
    def on_book_update(self, context, event):
        self.update_count += 1
        if self.update_count % 200 == 0 and event.bid_price and not os.path.exists(self.pause_path):
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.bid_price, 100)
    def on_stop(self, context):
        while os.path.exists(self.hold_path):
            time.sleep(0.05)
"""
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer", "coordinator"] },
           { name = "machine[5-6]", address = "192.0.2.[5-6]", roles = ["engine", "gateway", "host"] },
           { name = "machine[7-9]", address = "192.0.2.[7-9]", roles = ["journal"], spare = true }]
"""


def wait_for_text(path, text):
    wait_until(lambda: path.exists() and text in path.read_text())


def start_until_first_verdict(network, tmp_path, machines):
    """The strategy `held` waits while tmp_path/hold exists. `early` sends no orders while tmp_path/pause exists."""
    strategy_file, hold_path, pause_path = tmp_path / "project" / "buyer.py", tmp_path / "hold", tmp_path / "pause"
    strategy_file.parent.mkdir()
    strategy_file.write_text(STRATEGY)
    hold_path.touch()
    spec_text = f"""
        [cluster]
        callback_timeout = "10min"
        failure_timeout = "2s"
        journal_groups = 1
        slice_messages = 1000
        [[strategy]]
        name = "early"
        python = "{strategy_file}"
        parameters.pause_path = "{pause_path}"
        [[strategy]]
        name = "held"
        python = "{strategy_file}"
        parameters.hold_path = "{hold_path}"
        """
    network.start_machines(9, machines)
    launcher, output_directory = start_on_machines(network, generate_tape(tmp_path / "day.itch", 10_000, 4), spec_text)
    verdicts_file = output_directory / "verdicts.jsonl"
    wait_for_text(verdicts_file, "}\n")
    assert json.loads(verdicts_file.read_text())["live"]["order_messages"] > 0
    return launcher, output_directory


def test_verdicts_describe_the_recomputed_sessions(network, tmp_path):
    launcher, output_directory = start_until_first_verdict(network, tmp_path, MACHINES)
    verdicts_file = output_directory / "verdicts.jsonl"
    (tmp_path / "pause").touch()
    for number in (1, 2, 3):
        network.power_off_machine(number)
    wait_for_text(output_directory / "annotations.txt", "may have lost commits")
    # The other strategy is still held.
    wait_until(lambda: any(line.endswith("\n") and json.loads(line)["recomputed_from_event"] == 0
                           for line in verdicts_file.read_text().splitlines(keepends=True)))
    early_verdicts = json.loads(verdicts_file.read_text())
    (tmp_path / "hold").unlink()
    assert "the portfolio is computed again" not in finish_program(launcher).stderr
    strategies = read_summary(output_directory)["strategies"]
    assert export_rows(output_directory, "live", "outputs", "early") == []
    assert early_verdicts == strategies[0]
    assert strategies[0]["live"]["order_messages"] == 0
    assert [strategy["recomputed_from_event"] for strategy in strategies] == [0, 0]
    assert sorted(map(json.loads, verdicts_file.read_text().splitlines()), key=lambda row: row["name"]) == strategies


def test_sealed_session_gets_its_verdict_while_its_host_outlives_a_rebuild(network, tmp_path):
    one_host = MACHINES.replace('"machine[5-6]", address = "192.0.2.[5-6]"', '"machine5", address = "192.0.2.5"')
    launcher, output_directory = start_until_first_verdict(network, tmp_path, one_host.replace("[7-9]", "[6-9]"))
    for number in (1, 2):
        network.power_off_machine(number)
    wait_for_text(output_directory / "annotations.txt", "three copies again")
    assert "may have lost commits" in (output_directory / "annotations.txt").read_text()
    # The rebuild has emptied this file, and the other strategy of the host is still held.
    wait_for_text(output_directory / "verdicts.jsonl", "}\n")
    (tmp_path / "hold").unlink()
    finish_program(launcher)
    assert {strategy["recomputed_from_event"] for strategy in read_summary(output_directory)["strategies"]} == {None}


@pytest.mark.parametrize("is_deterministic", [True, False])
def test_portfolio_starts_again_only_if_a_recomputed_session_has_other_orders(network, tmp_path, is_deterministic):
    launcher, output_directory = start_until_first_verdict(network, tmp_path, MACHINES)
    wait_until(lambda: read_status(output_directory)["counters"].get("portfolio_events_merged", 0) > 0)
    if not is_deterministic:
        (tmp_path / "pause").touch()
    for number in (1, 2, 3):
        network.power_off_machine(number)
    wait_for_text(output_directory / "annotations.txt", "three copies again")
    (tmp_path / "hold").unlink()
    errors = finish_program(launcher).stderr
    assert "the portfolio is computed again" not in errors
    assert ("analysis starts again" not in errors) == is_deterministic
    stored_portfolio = json.loads(run_program("portfolio", f"{output_directory}:live", "--json").stdout)
    assert evaluate_script(output_directory, tmp_path, 'return readData("portfolio");') == stored_portfolio
