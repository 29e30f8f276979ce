"""No wait is unbounded, and no strategy or host holds the others."""

import os
import signal
from contextlib import closing
from pathlib import Path

import pytest
from expected_failure import check_setup, expect_failure
from harness import read_status, wait_until
from held_run import HeldRun, is_met_within
from python_strategies import write_strategies

# The controller's longest timeout is 9 s with this setting.
SHORT_FAILURE_TIMEOUT = 'failure_timeout = "1s"\n'
EXIT_TIMEOUT_SECONDS = 10
# Copies WorkerPage::low to WorkerPage::predictor_low. The page starts with SharedPage::kCanary.
STRAY_WRITER = """
    def on_start(self, context):
        import ctypes
        for line in open("/proc/self/maps").readlines():
            if " rw-s " in line and "memfd:lomond" in line:
                words = (ctypes.c_uint64 * 4).from_address(int(line.partition("-")[0], 16))
                if words[0] == 0x9B1F62D47A0CE385:
                    words[3] = words[1]
                    open("{marker}", "w").close()
"""


def has_verdict(run):
    path = run.output_directory / "verdicts.jsonl"
    return path.exists() and path.read_text() != ""


def list_relay_listeners(pid):
    """Returns the inodes of the relays' listening sockets in the network namespace of pid."""
    rows = [line.split() for line in Path(f"/proc/{pid}/net/unix").read_text().splitlines()]
    return {row[6] for row in rows if row[3] == "00010000" and "lomond-relay" in row[-1]}


def wait_or_skip(run, condition):
    """With SHORT_FAILURE_TIMEOUT, other load on the machine can end a run before its fault."""
    wait_until(lambda: run.has_exited() or condition())
    if run.launcher.returncode == 3:
        pytest.skip(f"the run ended before the fault: {run.launcher.stderr.read().decode()}")
    assert run.launcher.returncode is None


# These three runs mostly wait, so they start before the module's other tests.
@pytest.fixture(scope="module", autouse=True)
def run_with_slow_strategies(tmp_path_factory):
    with check_setup(), closing(HeldRun(tmp_path_factory.mktemp("slow"))) as run:
        text = "".join(run.write_trader(f"slow{index}", 1 + 8 * index) for index in range(8))
        run.start_launcher(f'hosts = 1\nwindow_slices = 2\n{text}[[strategy]]\ntype = "twap"\n')
        yield run


@pytest.fixture(scope="module", autouse=True)
def run_with_stray_write(tmp_path_factory):
    with check_setup(), closing(HeldRun(tmp_path_factory.mktemp("stray"))) as run:
        text = write_strategies(run.directory, {"trader": STRAY_WRITER.format(marker=run.get_marker("written"))})
        run.start_launcher(f'hosts = 1\n{text}[[strategy]]\ntype = "twap"\n')
        yield run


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


@expect_failure("a paused `sim` or `replay` host is replaced only after failure_timeout", strict=False)
def test_live_continues_when_the_host_that_took_over_its_relay_is_paused(run):
    with check_setup():
        run.start_launcher('hosts = 1\nfailure_timeout = "1h"\n' + run.write_trader())
        run.wait_for_hold()
        live_pid, *other_pids = (node["pid"] for node in run.wait_for_nodes("host").values())
        previous_listeners = list_relay_listeners(live_pid)
        # A restarted `live` host would take the relay back.
        run.launcher.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, run.launcher.pid, os.WSTOPPED)
        os.kill(live_pid, signal.SIGKILL)
        run.wait_while_running(lambda: list_relay_listeners(other_pids[0]) - previous_listeners)
        run.get_marker("held").unlink()
        run.launcher.send_signal(signal.SIGCONT)
        run.wait_for_hold()
        for pid in other_pids:
            os.kill(pid, signal.SIGSTOP)
        run.release_strategies()
    assert is_met_within(5, lambda: run.has_marker("stopped"))


@expect_failure("a host has at most seven trailing windows", strict=False)
def test_strategy_finishes_beside_eight_slow_ones(run_with_slow_strategies):
    """A host opens a window every 2 s. Under load, it can run out of windows before the last strategy blocks."""
    run = run_with_slow_strategies
    with check_setup():
        run.wait_for_hold("slow0")
    assert is_met_within(25, lambda: has_verdict(run), start_marker=run.get_marker("held", "slow0"))


@expect_failure("a host trusts a plausible slice index in a worker's page", strict=False)
def test_run_ends_after_a_stray_write_of_a_strategy(run_with_stray_write):
    run = run_with_stray_write
    with check_setup():
        wait_until(lambda: run.has_marker("written") or run.has_exited())
        assert run.has_marker("written")
    assert is_met_within(20, run.has_exited, start_marker=run.get_marker("written"))


@expect_failure("the wait for a group with two stalled disks has no deadline", strict=False)
def test_run_ends_when_two_disks_of_a_group_stall(run_with_stalled_disks):
    run = run_with_stalled_disks
    with check_setup():
        wait_or_skip(run, lambda: (status := read_status(run.output_directory))
                     and status["counters"].get("faults_injected") == 2)
        run.release_strategies()
    has_exited = is_met_within(EXIT_TIMEOUT_SECONDS, run.has_exited, run.output_directory / "annotations.txt")
    assert has_exited, read_status(run.output_directory)["bottleneck"]
