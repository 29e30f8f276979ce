"""Machines join and leave a running run, and sessions move without a restart."""

import re
import signal
from contextlib import closing
from http.client import HTTPConnection

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, read_status, read_summary,
                     run_spec, wait_until)
from machine_network import start_on_machines

# A machine is slow for it while the file in the variable PACE_FILE exists. A restart from a checkpoint would fail.
STRATEGY = """
import os, time
import lomond
class Paced(lomond.Strategy):
    def __init__(self, parameters):
        self.size = os.getpid() % 9000 + 1 if parameters.get_integer("uses_pid", 0) else 100
        self.update_count = 0
    def on_book_update(self, context, event):
        self.update_count += 1
        if self.update_count % 4 == 0 and event.bid_price:
            if os.path.exists(os.environ.get("PACE_FILE", "")):
                time.sleep(0.1)
            context.cancel_all_orders(event.instrument_id)
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.bid_price, self.size)
    def on_save(self):
        return b"state"
    def on_load(self, state):
        raise RuntimeError("a move restored a checkpoint")
"""
ALL_ROLES = '["journal", "coordinator", "engine", "gateway", "host"]'


def format_spec(strategy_file, last_settings="", cluster_settings=""):
    entries = [f'[[strategy]]\nname = "p{number}"\npython = "{strategy_file}"\nsymbols = ["S000{number}"]\n'
               for number in (1, 2)]
    return f'{NOISY_ENVIRONMENT}[cluster]\nslice_messages = 500\ncheckpoint_slices = 2\nengines = 2\n' \
           f'{cluster_settings}{"".join(entries)}{last_settings}'


def format_machines(numbers, feed="unicast"):
    entries = [f'[[machine]]\nname = "machine{number}"\naddress = "192.0.2.{number}"\n'
               f'roles = {ALL_ROLES if number > 1 else ["sequencer"]}\n' for number in numbers]
    return f'feed = "{feed}"\n' + "".join(entries)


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


class PacedRun:
    """Starts on machines 1 to 4, which are slow until `finish`."""

    def __init__(self, network, tape, spec_text, feed="unicast"):
        self.network, self.feed, self.numbers = network, feed, [1, 2, 3, 4]
        self.pace_file = network.directory / "pace"
        self.pace_file.touch()
        network.variables = [f"PACE_FILE={self.pace_file}"]
        network.start_machines(4, format_machines(self.numbers, feed))
        self.launcher, self.directory = start_on_machines(network, tape, spec_text)
        wait_until(lambda: (self.directory / "status.bin").exists()
                   and read_status(self.directory)["counters"].get("dependent_commits", 0) >= 20)

    def write_cluster_file(self, suffix=""):
        machines = format_machines(self.numbers, self.feed)
        self.network.cluster_file.write_text(f'secret_file = "secret"\n{machines}{suffix}')

    def add_machine(self, number):
        self.numbers.append(number)
        self.write_cluster_file()
        self.network.variables = []
        self.network.start_machine(number)
        wait_until(lambda: self.has_annotation(f"machine{number} can take nodes"))

    def has_annotation(self, text):
        path = self.directory / "annotations.txt"
        return path.exists() and text in path.read_text()

    def list_machines(self):
        return {node["machine"] for node in read_status(self.directory)["nodes"]}

    def finish(self, expected_status=0):
        self.pace_file.unlink()
        finish_program(self.launcher, expected_status)
        return read_status(self.directory)["counters"]


@pytest.mark.parametrize("feed", ["unicast", "multicast"])
def test_every_machine_is_replaced_after_sigterm(network, tape, strategy_file, expected_digests, feed):
    run = PacedRun(network, tape, format_spec(strategy_file), feed)
    for number in (5, 6, 7):
        run.add_machine(number)
    for number in (2, 3, 4):
        network.agents[number].send_signal(signal.SIGTERM)
    assert [network.agents[number].wait(60) for number in (2, 3, 4)] == [0, 0, 0]
    wait_until(lambda: run.list_machines() <= {"machine1", "machine5", "machine6", "machine7"})
    counters = run.finish()
    assert digest_exports(run.directory) == expected_digests
    assert counters["sessions_handed_over"] >= 4
    assert counters.keys().isdisjoint({"checkpoints_restored", "machines_excluded", "worker_restarts"})
    assert counters.get("slices_indexed_privately", 0) == 0
    assert counters["node_restarts"] == 0 and not run.has_annotation("restarted")


@pytest.mark.parametrize("cluster_settings", ["", "predictor = true\n"])
def test_machines_hand_over_once_a_valid_cluster_file_lacks_them(network, tape, strategy_file, expected_digests,
                                                                 cluster_settings):
    run = PacedRun(network, tape, format_spec(strategy_file, cluster_settings=cluster_settings))
    run.numbers = [1]
    run.write_cluster_file("[[machine]]\nname = ")
    assert any(b"ignores the edit" in line for line in run.launcher.stderr)
    assert not run.has_annotation("is leaving")
    run.numbers = [1, 2, 3, 4]
    run.add_machine(5)
    run.numbers = [1, 5]
    run.write_cluster_file()
    wait_until(lambda: {node["machine"] for node in read_status(run.directory)["nodes"]
                        if node["role"] != "journal"} <= {"machine1", "machine5"})
    # The replicas have nowhere to go, and the verdicts need their addresses.
    run.numbers = [1, 2, 3, 4, 5]
    run.write_cluster_file()
    assert run.finish()["sessions_handed_over"] >= 4
    assert digest_exports(run.directory) == expected_digests


def test_session_that_no_follower_reproduces_keeps_running(network, tape, strategy_file):
    run = PacedRun(network, tape, format_spec(strategy_file, "parameters.uses_pid = 1\n"))
    run.add_machine(5)
    run.numbers = [1, 5]
    run.write_cluster_file()
    wait_until(lambda: run.has_annotation("live/p2 stays on its machine"))
    run.numbers = [1, 2, 3, 4, 5]
    run.write_cluster_file()
    run.finish(1)
    first, second = read_summary(run.directory)["strategies"]
    assert [strategy["live_vs_replay"]["verdict"] for strategy in (first, second)] == ["identical", "strategy"]
    assert second["live"]["event_count"] > 0 and "halt" not in second["live"]


def fetch_narrowed_hosts(machine_numbers):
    """The run's counter depends on each host's number of threads."""
    names = set()
    for number in machine_numbers:
        with closing(HTTPConnection(f"192.0.2.{number}", 7401)) as connection:
            connection.request("GET", "/metrics")
            metrics = connection.getresponse().read().decode()
        names.update(re.findall(r'^lomond_subscriptions_narrowed\{node="(.*?)"', metrics, re.MULTILINE))
    return names


def test_host_with_predictors_drops_the_books_of_departed_sessions(network, tape, strategy_file, expected_digests):
    """p2 cannot move, and its `live` and `sim` hosts continue with only its instrument."""
    text = format_spec(strategy_file, "parameters.uses_pid = 1\n", "predictor = true\nhosts = 1\n")
    run = PacedRun(network, tape, text)
    run.add_machine(5)
    run.numbers = [1, 5]
    run.write_cluster_file()
    wait_until(lambda: read_status(run.directory)["counters"].get("sessions_handed_over") == 2)
    run.numbers = [1, 2, 3, 4, 5]
    run.write_cluster_file()
    wait_until(lambda: fetch_narrowed_hosts(run.numbers) == {"host-0", "host-1"})
    run.finish(1)
    first, second = read_summary(run.directory)["strategies"]
    assert [strategy["live_vs_replay"]["verdict"] for strategy in (first, second)] == ["identical", "strategy"]
    assert "halt" not in second["live"] and "halt" not in second["sim"]
    assert digest_exports(run.directory)["feed"] == expected_digests["feed"]
    assert list(network.directory.glob("data*/*/predictors")) != []
    assert list(network.directory.glob("data*/*/predictors/*")) == []


def test_replicas_of_a_group_are_in_different_zones(network, tape, strategy_file):
    zones = {1: "head", 2: "a", 3: "a", 4: "a", 5: "b", 6: "b", 7: "c"}
    text = format_machines(zones)
    for number, zone in zones.items():
        text = text.replace(f'name = "machine{number}"', f'name = "machine{number}"\nzone = "{zone}"')
    network.start_machines(len(zones), text)
    launcher, output_directory = start_on_machines(network, tape, format_spec(strategy_file))
    finish_program(launcher)
    replica_zones = [zones[int(node["machine"][-1])] for node in read_status(output_directory)["nodes"]
                     if node["role"] == "journal"]
    assert len(replica_zones) >= 6
    assert all(len(set(replica_zones[index:index + 3])) == 3 for index in range(0, len(replica_zones), 3))
