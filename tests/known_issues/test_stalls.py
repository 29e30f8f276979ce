"""No wait is unbounded."""

from contextlib import closing

import pytest
from expected_failure import check_setup, expect_failure
from harness import read_status, wait_until
from held_run import HeldRun, is_met_within

# The controller's longest timeout is 9 s with this setting.
SHORT_FAILURE_TIMEOUT = 'failure_timeout = "1s"\n'
EXIT_TIMEOUT_SECONDS = 10


def wait_or_skip(run, condition):
    """With SHORT_FAILURE_TIMEOUT, other load on the machine can end a run before its fault."""
    wait_until(lambda: run.has_exited() or condition())
    if run.launcher.returncode == 3:
        pytest.skip(f"the run ended before the fault: {run.launcher.stderr.read().decode()}")
    assert run.launcher.returncode is None


# This run mostly waits, so it starts before the module's other tests.
@pytest.fixture(scope="module", autouse=True)
def run_with_stalled_disks(tmp_path_factory):
    with check_setup(), closing(HeldRun(tmp_path_factory.mktemp("stalled"))) as run:
        run.start_launcher(SHORT_FAILURE_TIMEOUT + run.write_trader() + "".join(
            f'[[faults.event]]\naction = "stall_disk"\nnode = "journal-{index}"\nduration = "1h"\n'
            for index in (0, 1)))
        yield run


@expect_failure("the wait for the only machine with the tape has no deadline", strict=False)
def test_run_ends_when_its_only_sequencer_machine_is_lost(network, run):
    with check_setup():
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
        wait_or_skip(run, lambda: run.has_marker("held"))
        network.power_off_machine(4)
        run.release_strategies()
    assert is_met_within(EXIT_TIMEOUT_SECONDS, run.has_exited), read_status(run.output_directory)["bottleneck"]


@expect_failure("the wait for a group with two stalled disks has no deadline", strict=False)
def test_run_ends_when_two_disks_of_a_group_stall(run_with_stalled_disks):
    run = run_with_stalled_disks
    with check_setup():
        wait_or_skip(run, lambda: (status := read_status(run.output_directory))
                     and status["counters"].get("faults_injected") == 2)
        run.release_strategies()
    has_exited = is_met_within(EXIT_TIMEOUT_SECONDS, run.has_exited, run.output_directory / "annotations.txt")
    assert has_exited, read_status(run.output_directory)["bottleneck"]
