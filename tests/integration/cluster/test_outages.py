"""A run commits nothing without two machines, and ends if it cannot replace a disk or a machine."""

import os
import signal
from contextlib import closing

import pytest
from harness import finish_program, read_status
from held_run import HeldRun, is_met_within
from promises.cluster import pause_processes

SHORT_FAILURE_TIMEOUT = 'failure_timeout = "2s"\n'


@pytest.fixture
def run(tmp_path):
    with closing(HeldRun(tmp_path)) as held_run:
        yield held_run


def test_one_machine_commits_nothing_after_a_disk_is_abandoned(network, run):
    network.start_machines(3, 'feed = "unicast"\nmachine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]" }]')
    command = 'failure_timeout = "10min"\n' + run.write_trader(), "--cluster", network.cluster_file
    run.start_launcher(*command)
    run.wait_for_hold()
    run.wait_for_nodes("journal")
    run.stop_run()
    network.power_off_machine(1)
    run.start_launcher(*command, "--abandon-disk", "machine1")
    run.wait_for_hold()
    replicas = list(run.wait_for_nodes("journal").values())
    # Each group now has two replicas on one machine, and a separate one.
    separate_pids = []
    for first_index in range(0, len(replicas), 3):
        group = replicas[first_index:first_index + 3]
        machines = [replica["machine"] for replica in group]
        [separate_pid] = [replica["pid"] for replica in group if machines.count(replica["machine"]) == 1]
        separate_pids.append(separate_pid)
    pause_processes(separate_pids)
    run.release_strategies()
    assert not is_met_within(5, lambda: run.has_marker("stopped")), "live received fills that one machine had saved"
    for pid in separate_pids:
        os.kill(pid, signal.SIGCONT)
    finish_program(run.launcher)


def start_with_one_sequencer_machine(network, run):
    network.start_machines(4, """feed = "unicast"
        [[machine]]
        name = "machine[1-3]"
        address = "192.0.2.[1-3]"
        roles = ["journal", "coordinator", "engine", "gateway", "host"]
        [[machine]]
        name = "machine4"
        address = "192.0.2.4"
        roles = ["sequencer"]""")
    run.start_launcher(SHORT_FAILURE_TIMEOUT + run.write_trader(), "--cluster", network.cluster_file)
    run.wait_for_hold()


def test_machine_without_the_role_takes_over_the_sequencer(network, run):
    start_with_one_sequencer_machine(network, run)
    network.power_off_machine(4)
    run.release_strategies()
    finish_program(run.launcher)


@pytest.mark.parametrize("other_content", [None, b"another file"])
def test_run_ends_when_the_only_machine_with_its_tape_is_lost(network, run, other_content):
    start_with_one_sequencer_machine(network, run)
    [tape] = network.directory.glob("*.itch")
    tape.unlink()
    if other_content:
        tape.write_bytes(other_content)
    network.power_off_machine(4)
    assert "no other machine has the tape" in finish_program(run.launcher, 3).stderr


def test_run_ends_when_two_disks_of_a_group_stall(run):
    run.start_launcher(SHORT_FAILURE_TIMEOUT + run.write_trader() + "".join(
        f'[[faults.event]]\naction = "stall_disk"\nnode = "journal-{index}"\nduration = "1h"\n' for index in (0, 1)))
    run.wait_while_running(
        lambda: (status := read_status(run.output_directory)) and status["counters"].get("faults_injected") == 2)
    run.release_strategies()
    assert "waits for its disk" in finish_program(run.launcher, 3).stderr
