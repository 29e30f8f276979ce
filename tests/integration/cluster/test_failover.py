"""The default layout and timeouts on several machines: what runs where, and the failover of a silent machine."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, get_plugin_path, read_status,
                     read_summary, start_program, wait_until)
from machine_network import run_shell, start_on_machines, start_held_run
from promises.cluster import pause_processes

SPEC = NOISY_ENVIRONMENT + f"""
[cluster]
slice_messages = 1000
callback_timeout = "10min"
[[strategy]]
type = "market_maker"
symbols = ["S0001"]
[[strategy]]
type = "momentum"
symbols = ["S0002", "S0003"]
[[strategy]]
library = "{get_plugin_path("failing_strategy")}"
"""
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal", "sequencer", "coordinator"] },
           { name = "machine[4-6]", address = "192.0.2.[4-6]", roles = ["engine", "gateway", "host"] }]
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 40_000, 12)


@dataclass
class ClusterRun:
    launcher: subprocess.Popen
    directory: Path

    def read_nodes(self, field):
        return {node["name"]: node[field] for node in read_status(self.directory)["nodes"]}

    def read_counter(self, name):
        return read_status(self.directory)["counters"].get(name, 0)


@contextmanager
def hold_run(network, tape, expected_digests, **options):
    network.start_machines(6, MACHINES)
    with start_held_run(network, tape, SPEC, **options) as (launcher, output_directory):
        run = ClusterRun(launcher, output_directory)
        yield run
    finish_program(run.launcher)
    assert digest_exports(run.directory) == expected_digests


def check_local_gateways(machines):
    """Returns the names of the `live` hosts, which have the numbers of their gateways."""
    live_hosts = {name.replace("gateway", "host"): machine for name, machine in machines.items() if "gateway" in name}
    assert live_hosts and live_hosts.items() <= machines.items()
    return live_hosts.keys()


@pytest.mark.parametrize("successor_state", ["starting", "running"])
def test_partitioned_machine_kills_its_moved_nodes_when_it_returns(network, tape, expected_digests, successor_state):
    with hold_run(network, tape, expected_digests) as run:
        machines = run.read_nodes("machine")
        assert {machines[name] for name in machines if "host" in name} == {"machine4", "machine5", "machine6"}
        live_hosts = check_local_gateways(machines)
        moved_nodes = {name for name, machine in machines.items() if machine in ("machine4", "machine5")}
        assert moved_nodes & live_hosts
        wait_until(lambda: all(run.read_nodes("pid").values()))
        expected_pids = run.read_nodes("pid")
        pids = [expected_pids.pop(name) for name in moved_nodes]
        for number in (4, 5):
            network.disconnect_machine(number)
        wait_until(lambda: not {"machine4", "machine5"} & set(run.read_nodes("machine").values()))
        # A `sim` or `replay` host that has finished needs no successor.
        finished_hosts = machines.keys() - run.read_nodes("machine").keys()
        assert finished_hosts <= {name for name in machines if "host" in name} - live_hosts
        failover_count = len(pids) - len(finished_hosts)
        assert (run.read_counter("node_failovers"), run.read_counter("machines_lost")) == (failover_count, 0)
        if successor_state == "running":
            wait_until(lambda: set(run.read_nodes("state").values()) == {"running"})
            expected_pids = run.read_nodes("pid") | expected_pids
        for number in (4, 5):
            network.connect_machine(number)
        wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids))
    # A returning node that fenced or disturbed its successor would have caused a restart or another failover.
    assert run.read_nodes("pid").items() >= expected_pids.items()
    assert run.read_nodes("restarts") == {name: int(name in moved_nodes) for name in machines.keys() - finished_hosts}
    assert (run.read_counter("node_failovers"), run.read_counter("worker_restarts")) == (failover_count, 0)


def test_run_ends_while_its_launcher_is_paused(network, tape, expected_digests):
    with hold_run(network, tape, expected_digests) as run:
        pids = run.read_nodes("pid").values()
        pause_processes([run.launcher.pid])
        time.sleep(4)  # The pause now exceeds the silence timeout.
        (network.directory / "hold").unlink()
        wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids))
        run.launcher.send_signal(signal.SIGCONT)
    assert run.read_counter("node_restarts") == 0


def test_hosts_of_a_paused_agent_yield_to_their_successors(network, tape, expected_digests):
    with hold_run(network, tape, expected_digests) as run:
        machines = run.read_nodes("machine")
        # The hosts keep running beside their successors.
        for number in (5, 6):
            pause_processes([network.agents[number].pid])
        wait_until(lambda: not {"machine5", "machine6"} & set(run.read_nodes("machine").values()))
    assert run.read_counter("worker_restarts") == 0
    failed_nodes = {failure["node"] for failure in read_summary(run.directory)["run"]["node_failures"]}
    assert {name for name in machines if name.startswith("engine") and machines[name] != "machine4"} <= failed_nodes


def test_machine_with_one_saturated_core_keeps_its_nodes(network, tape, expected_digests):
    with hold_run(network, tape, expected_digests) as run:
        core = min(os.sched_getaffinity(0))
        os.sched_setaffinity(network.agents[4].pid, {core})
        command = ["taskset", "--cpu-list", str(core), "timeout", "5", "sh", "-c", "while :; do :; done"]
        for process in [subprocess.Popen(command) for _ in range(40)]:
            process.wait()
    assert (run.read_counter("node_failovers"), run.read_counter("node_restarts")) == (0, 0)


def test_run_resumes_on_fewer_machines(network, tape, expected_digests):
    with hold_run(network, tape, expected_digests) as run:
        run.launcher.kill()
        finish_program(run.launcher, -signal.SIGKILL)
        network.power_off_machine(6)
        network.cluster_file.write_text(network.cluster_file.read_text().replace("4-6", "4-5"))
        run.launcher = start_program(*run.launcher.args[1:])
        wait_until(lambda: read_status(run.directory)["state"] == "running")
    machines = run.read_nodes("machine")
    check_local_gateways(machines)
    assert {machines[name] for name in machines if "host" in name} == {"machine4", "machine5"}


def hide_directory(directory):
    """Returns the prefix of a command to which the directory appears empty."""
    return ["unshare", "--mount", "sh", "-ec", f'mount -t tmpfs none {directory}; exec "$@"', "sh"]


def test_launcher_without_the_tape_checks_it_and_resumes(network, tape, expected_digests, local_run):
    prefix = hide_directory(tape.parent)
    with hold_run(network, tape, expected_digests, prefix=prefix) as run:
        run.launcher.kill()
        finish_program(run.launcher, -signal.SIGKILL)
        # The run outlives its launcher, so only the crash of its machines forces a resume.
        for change_power in (network.power_off_machine, network.start_machine):
            for number in range(1, 7):
                change_power(number)
        run.launcher = start_program(*run.launcher.args[len(prefix) + 1:], prefix=prefix)
        wait_until(lambda: read_status(run.directory)["state"] == "running")
    assert read_summary(run.directory)["run"]["tape_hash"] == read_summary(local_run)["run"]["tape_hash"]

    def read_error(tape_path, spec_text):
        return finish_program(start_on_machines(network, tape_path, spec_text, prefix=prefix)[0], 2).stderr

    (network.directory / "hold").touch()
    spec_text = (run.directory / "spec.toml").read_text().partition("\n")[2]
    assert "different tape" in read_error(generate_tape(tape.with_name("other.itch"), 5_000, 12), spec_text)
    assert "machine machine1: the tape" in read_error(tape.with_name("absent.itch"), spec_text)
    shutil.rmtree(run.directory)
    assert "does not list the symbol 'S0099'" in read_error(tape, 'strategy = [{type = "twap", symbols = ["S0099"]}]')
    assert not run.directory.exists()


def test_launcher_reads_no_journal_for_the_verdicts(network, tape, local_run):
    network.start_machines(6, MACHINES)
    for number in (1, 2, 3):
        run_shell("nft 'add table ip filter; add chain ip filter input { type filter hook input priority 0; };"
                  "add rule ip filter input ip saddr 192.0.2.100 tcp dport != 7400 drop'", network.get_prefix(number))
    launcher, output_directory = start_on_machines(network, tape, SPEC, "--previous", local_run)
    finish_program(launcher)
    for strategy, expected in zip(*(read_summary(run)["strategies"] for run in (output_directory, local_run)),
                                  strict=True):
        assert (strategy["change"], strategy["live"]) == ("unchanged", expected["live"])
