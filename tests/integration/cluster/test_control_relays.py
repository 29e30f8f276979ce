"""In a large cluster, the launcher and the controller reach the machines through relays."""

import os
import signal
import subprocess
from collections import Counter
from contextlib import closing

from harness import finish_program, wait_until
from held_run import HeldRun

MACHINE_COUNT = 48


def count_agent_connections():
    """Returns the connections from this namespace, where only the launcher runs, by the number of their machine."""
    table = subprocess.check_output(["ss", "-Htn", "state", "established", "dport = :7400"], text=True)
    return Counter(int(line.split()[-1].removesuffix(":7400").split(".")[-1]) for line in table.splitlines())


def test_launcher_replaces_a_lost_relay_and_the_run_finishes(network, tmp_path):
    machines = f'{{ name = "machine[1-{MACHINE_COUNT}]", address = "192.0.2.[1-{MACHINE_COUNT}]" }}'
    network.start_machines(MACHINE_COUNT, f'feed = "unicast"\nmachine = [{machines}]')
    with closing(HeldRun(tmp_path)) as run:
        run.start_launcher("engines = 2\n" + run.write_trader(), "--cluster", network.cluster_file)
        run.wait_for_hold()
        relays = wait_until(lambda: len(connections := count_agent_connections()) == 2 and set(connections))
        os.kill(network.agents[min(relays)].pid, signal.SIGKILL)
        wait_until(lambda: len(connections := count_agent_connections()) == 2 and set(connections) != relays)
        run.release_strategies()
        assert "cannot elect" not in finish_program(run.launcher).stderr
