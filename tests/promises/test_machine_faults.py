"""Whole machines of `lomond run --cluster` fail under load, and every promise still holds."""

import time

import pytest

from promises.cluster import pause_processes
from promises.machine_run import SCHEDULE_MACHINES, MachineRun, draw_machine_scenario, inject_machine_faults
from promises.scenario import PACKET_FAULTS, Scenario

MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal", "engine"] },
           { name = "machine4", address = "192.0.2.4", roles = ["gateway"] },
           { name = "machine5", address = "192.0.2.5", roles = ["sequencer", "coordinator", "host"] },
           { name = "machine6", address = "192.0.2.6", spare = true }]
"""


def test_machine_reboots_while_its_peers_only_wait(network, tape, finish_and_check):
    with MachineRun(network, MACHINES, tape, Scenario(faults=PACKET_FAULTS)) as run:
        run.advance_to(0.3, margin=0.3)
        pause_processes([node["pid"] for node in run.read_status()["nodes"] if node["role"] == "gateway"])
        time.sleep(1)  # The gateway's kernel acknowledges the workers' requests, so none is retransmitted.
        network.power_off_machine(4)
        network.start_machine(4)
        finish_and_check(run)
    assert run.read_counters()["node_restarts"] > 0


def test_replica_and_engine_move_to_a_spare(network, tape, finish_and_check):
    scenario = Scenario(clock="wall", cluster={"failure_timeout": "4s"}, faults=PACKET_FAULTS)
    with MachineRun(network, MACHINES, tape, scenario) as run:
        run.advance_to(0.3, margin=0.3)
        network.power_off_machine(1)
        run.wait_until(lambda: run.read_counters()["machines_lost"] == 1)
        finish_and_check(run)
    assert run.read_status()["nodes"][0]["machine"] == "machine6"


@pytest.mark.parametrize("seed", [1, 2])
def test_random_schedule_of_cuts_and_stalled_disks(network, tape, finish_and_check, seed):
    with MachineRun(network, SCHEDULE_MACHINES, tape, draw_machine_scenario(seed, "virtual")) as run:
        inject_machine_faults(run, seed)
        finish_and_check(run)
