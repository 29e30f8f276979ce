"""The default layout on several machines, and the failover of a silent machine's nodes with default timeouts."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, get_plugin_path, read_status,
                     run_spec, start_program, wait_for_progress, wait_until, write_spec)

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


@pytest.fixture(scope="module")
def expected_digests(tmp_path_factory, tape):
    return digest_exports(run_spec(tmp_path_factory.mktemp("local"), tape, SPEC))


class HeldRun:
    """A run on six machines that cannot pass the middle of the tape while hold_file exists."""

    def __init__(self, network, tape):
        network.start_machines(6, MACHINES)
        self.hold_file = network.directory / "hold"
        self.hold_file.touch()
        spec, self.directory = write_spec(network.directory, tape, f'{SPEC}parameters.hold_file = "{self.hold_file}"')
        self.launcher = start_program("run", spec, "--output", self.directory, "--cluster", network.cluster_file)
        wait_for_progress(self.directory, 0.2)

    def read_nodes(self, field):
        return {node["name"]: node[field] for node in read_status(self.directory)["nodes"]}

    def read_counter(self, name):
        return read_status(self.directory)["counters"].get(name, 0)


@contextmanager
def hold_run(network, tape, expected_digests):
    run = HeldRun(network, tape)
    yield run
    run.hold_file.unlink()
    finish_program(run.launcher)
    assert digest_exports(run.directory) == expected_digests


def check_local_gateways(machines, host_count):
    assert sum(name.startswith("host") for name in machines) == 3 * host_count
    for index in range(host_count):
        assert machines[f"gateway-{index}"] == machines[f"host-{index}"]


def is_stopped(pid):
    return "(stopped)" in Path(f"/proc/{pid}/status").read_text()


def test_partitioned_machine_is_fenced_before_its_nodes_move(network, tape, expected_digests):
    with hold_run(network, tape, expected_digests) as run:
        machines = run.read_nodes("machine")
        assert [machines[f"host-{index}"] for index in range(3)] == ["machine4", "machine5", "machine6"]
        check_local_gateways(machines, 3)
        pids = [pid for name, pid in run.read_nodes("pid").items() if machines[name] in ("machine4", "machine5")]
        for number in (4, 5):
            network.disconnect_machine(number)
        wait_until(lambda: not {"machine4", "machine5"} & set(run.read_nodes("machine").values()))
        assert all(map(is_stopped, pids))
        assert (run.read_counter("node_failovers"), run.read_counter("machines_lost")) == (len(pids), 0)
        for number in (4, 5):
            network.connect_machine(number)
        wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids))


def test_paused_launcher_suspends_nodes_and_restarts_none(network, tape, expected_digests):
    with hold_run(network, tape, expected_digests) as run:
        pids = run.read_nodes("pid")
        run.launcher.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(is_stopped(pid) != name.startswith("journal") for name, pid in pids.items()))
        time.sleep(1.5)  # The pause now exceeds the failover timeout.
        run.launcher.send_signal(signal.SIGCONT)
    assert run.read_counter("node_restarts") == 0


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
    check_local_gateways(run.read_nodes("machine"), 2)
