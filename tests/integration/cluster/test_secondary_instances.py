"""A secondary instance saves records early, and changes no result."""

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, read_status, read_summary,
                     run_program, run_spec, wait_until)
from machine_network import start_on_machines

# While the file in the variable PACE_FILE exists, it is slow, except in a secondary instance. That sends other orders
# while PACE_FILE.deviate exists.
STRATEGY = """
import os, time
import lomond
class Paced(lomond.Strategy):
    def __init__(self, parameters):
        self.is_secondary = "/work/secondary/" in os.path.realpath(".")
        self.update_count = 0
    def on_book_update(self, context, event):
        self.update_count += 1
        if self.update_count % 4 == 0 and event.bid_price:
            if not self.is_secondary and os.path.exists(os.environ.get("PACE_FILE", "")):
                time.sleep(0.1)
            with open("secondary.txt" if self.is_secondary else "output.txt", "w") as output:
                output.write(str(self.update_count))
            context.cancel_all_orders(event.instrument_id)
            size = 200 if self.is_secondary and os.path.exists(os.environ["PACE_FILE"] + ".deviate") else 100
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.bid_price, size)
"""
MACHINE_NUMBERS = range(1, 8)
# The policy otherwise depends on how busy the cores are.
PLANTED_BUG = "secondary_for_any_session"


def format_spec(strategy_file):
    return (f'{NOISY_ENVIRONMENT}[cluster]\nslice_messages = 500\nengines = 2\n'
            f'[[strategy]]\nname = "paced"\npython = "{strategy_file}"\nsymbols = ["S0003"]\n')


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 60_000, 4)


@pytest.fixture(scope="module")
def strategy_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("strategy") / "paced.py"
    path.write_text(STRATEGY)
    return path


@pytest.fixture(scope="module")
def expected_digests(tmp_path_factory, tape, strategy_file):
    return digest_exports(run_spec(tmp_path_factory.mktemp("local"), tape, format_spec(strategy_file)))


class SecondaryRun:
    def __init__(self, network, tape, spec_text):
        self.pace_file = network.directory / "pace"
        self.pace_file.touch()
        network.variables = [f"PACE_FILE={self.pace_file}"]
        network.planted_bug = PLANTED_BUG
        entries = [f'[[machine]]\nname = "machine{number}"\naddress = "192.0.2.{number}"\n'
                   + ('roles = ["sequencer"]\n' if number == 1 else "") for number in MACHINE_NUMBERS]
        network.start_machines(len(entries), 'feed = "unicast"\n' + "".join(entries))
        self.launcher, self.directory = start_on_machines(network, tape, spec_text, planted_bug=PLANTED_BUG)
        wait_until(lambda: (self.directory / "status.bin").exists())

    def wait_for_counter(self, name, minimum):
        wait_until(lambda: read_status(self.directory)["counters"].get(name, 0) >= minimum)

    def finish(self):
        """Returns the digests of the exports."""
        self.pace_file.unlink()
        finish_program(self.launcher)
        [strategy] = read_summary(self.directory)["strategies"]
        assert strategy["sim_vs_live"]["verdict"] == strategy["live_vs_replay"]["verdict"] == "identical"
        return digest_exports(self.directory, planted_bug=PLANTED_BUG)


def test_secondary_saves_records_and_leaves_no_output(network, tape, strategy_file, expected_digests):
    run = SecondaryRun(network, tape, format_spec(strategy_file))
    run.wait_for_counter("journal_early_saves", 20)
    assert run.finish() == expected_digests
    run_program("collect", run.directory, planted_bug=PLANTED_BUG)
    assert {path.name for path in (run.directory / "work").rglob("*.txt")} == {"output.txt"}


def test_secondary_that_deviates_changes_no_result(network, tape, strategy_file, expected_digests):
    run = SecondaryRun(network, tape, format_spec(strategy_file))
    run.wait_for_counter("journal_early_saves", 20)
    run.pace_file.with_suffix(".deviate").touch()
    run.wait_for_counter("secondary_instances_ended", 1)
    assert run.finish() == expected_digests


@pytest.mark.parametrize("instance", ["writer", "secondary"])
def test_lost_machine_changes_no_result(network, tape, strategy_file, expected_digests, instance):
    run = SecondaryRun(network, tape, format_spec(strategy_file))
    run.wait_for_counter("journal_early_saves", 20)
    name = "live" if instance == "writer" else "secondary"
    network.power_off_machine(next(number for number in MACHINE_NUMBERS
                                   if any((network.directory / f"data{number}").rglob(f"work/{name}/paced"))))
    run.wait_for_counter("machines_excluded", 1)
    assert run.finish() == expected_digests
