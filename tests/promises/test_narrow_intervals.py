"""Faults within intervals that a random schedule rarely hits. Each scenario must expose its planted bug."""

import shutil
import signal
import time
from contextlib import closing, contextmanager

import pytest
from harness import finish_program, generate_tape, read_summary, wait_until
from machine_network import MachineNetwork, start_on_machines

from promises.changing_run import ChangingRun
from promises.checker import Checker
from promises.cluster import list_process_names, pause_processes, send_signal
from promises.replica_disks import read_replica
from promises.scenario import STRATEGIES, Scenario

SESSIONS = [f"{path}/{strategy.name}" for path in ("sim", "live") for strategy in STRATEGIES]
TWO_GROUPS = {"journal_groups": 2, "failure_timeout": "20min"}
# A planted bug needs a race, which a loaded machine can miss.
ATTEMPT_COUNT = 8
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal", "sequencer", "coordinator"] },
           { name = "machine[4-5]", address = "192.0.2.[4-5]", roles = ["engine", "gateway", "host"] }]
"""
# A follower that has waited for new records has reported that it has caught up. It then stalls, and from that event on,
# only the first process of `live` orders 100 shares.
LATE_DIVERGENCE = """
import os, pathlib, time
import lomond
class Late(lomond.Strategy):
    def __init__(self, parameters):
        self.directory, self.count, self.time = pathlib.Path(parameters.get_string("directory", "")), 0, 0
        self.is_live = open("/proc/self/comm").read() == "lomond-live\\n"
        self.is_first = not (self.directory / "progress").exists()
    def on_trade(self, context, event):
        self.count += 1
        progress, divergence = self.directory / "progress", self.directory / "divergence"
        if self.is_live and self.is_first:
            with progress.open("a") as file:
                file.write(".")
            time.sleep(0 if divergence.exists() or self.count > 600 else 0.02)
        elif self.is_live and not divergence.exists() and time.monotonic() - self.time > 0.045 \\
                and self.count > progress.stat().st_size - 10:
            divergence.write_text("." * self.count)
            time.sleep(2)
        self.time = time.monotonic()
        has_diverged = self.is_live and not self.is_first and divergence.exists() \\
            and self.count >= divergence.stat().st_size
        context.submit_order(event.instrument_id, lomond.Side.BUY, 100, 200 if has_diverged else 100,
                             lomond.IMMEDIATE_OR_CANCEL)
"""

pytestmark = pytest.mark.usefixtures("private_network")


def find_replica_directory(run, number):
    [directory] = run.network.directory.glob(f"data*/run-*/journal/journal-{number}")
    return directory


def list_moved_sessions(run):
    """Returns those with a record in the second group, in an extent that continues another."""
    extents = read_replica(find_replica_directory(run, 3), SESSIONS)
    return {extent.partition("@")[0] for extent, records in extents.items() if "@" in extent and records}


@contextmanager
def start_run_with_late_replica(directory, tape, planted_bug, events=()):
    """Each of three machines has a replica of both groups, so sessions move from the first group to the second."""
    directory.mkdir()
    scenario = Scenario(cluster=TWO_GROUPS, events=list(events))
    with closing(MachineNetwork(directory)) as network, ChangingRun(network, tape, scenario, 3, planted_bug) as run:
        run.advance_to(0.01)
        pause_processes(run.draw_processes("journal-2", 1))
        yield run


def step_through_a_move(directory, tape, planted_bug):
    """The first group commits only while the test lets its slow replica run. Returns the violations."""
    slow_disk = {"action": "slow_disk", "node": "journal-1", "progress": 0, "duration": "1h"}
    with start_run_with_late_replica(directory, tape, planted_bug, [slow_disk]) as run:
        run.wait_until(lambda: run.read_counters()["faults_injected"])
        run.gate.set_limit(tape.get_time(0.99))

        def flush_once():
            slow_replica = run.draw_processes("journal-1", 1)
            send_signal(slow_replica, signal.SIGCONT)
            time.sleep(0.005)
            pause_processes(slow_replica)
            time.sleep(0.03)
            return list_moved_sessions(run)

        run.wait_until(flush_once)
        time.sleep(0.3)
        run.check_disks()
        return run.violations


def test_no_input_is_delivered_from_an_extent_before_its_link_is_saved(tmp_path, tape):
    assert step_through_a_move(tmp_path / "run", tape, "") == []


def test_append_before_the_link_is_a_violation(tmp_path, tape):
    assert any("is not saved" in violation for attempt in range(ATTEMPT_COUNT)
               for violation in step_through_a_move(tmp_path / str(attempt), tape, "append_before_link_commit"))


@pytest.mark.parametrize("planted_bug", ["", "match_checkpoint_by_count"])
def test_checkpoint_of_an_earlier_attempt_is_not_restored(tmp_path, tape, reference_run, planted_bug):
    """Sessions move to the second group and their checkpoints stay. Each group then loses its latest records in turn,
    as after two rebuilds with survivors that lag."""
    def save_group(group):
        for number in range(3 * group, 3 * group + 3):
            shutil.copytree(find_replica_directory(run, number), tmp_path / f"backup-{number}")

    def restore_group(group):
        for number in range(3 * group, 3 * group + 3):
            shutil.rmtree(directory := find_replica_directory(run, number))
            (tmp_path / f"backup-{number}").rename(directory)

    def run_until(progress):
        run.restore_machines()
        run.advance_to(progress, margin=0.02)
        run.power_off_cluster()

    with start_run_with_late_replica(tmp_path / "run", tape, planted_bug) as run:
        for step in range(4, 100):
            run.advance_to(step / 200)
            time.sleep(0.02)
            if moved_sessions := [name for name in list_moved_sessions(run) if "no_checkpoints" not in name]:
                break
        run.power_off_cluster()
        assert moved_sessions
        save_group(1)
        # With a prediction, the first attempt has fewer records for the same events.
        plain_arguments = run.launcher_arguments
        run.launcher_arguments = [*plain_arguments, "--predict-from", reference_run.output_directory]
        run_until(0.6)
        run.launcher_arguments = plain_arguments
        save_group(0)
        restore_group(1)
        spec = run.network.directory / "run.toml"  # A new checkpoint could be at the index of the old one.
        spec.write_text(spec.read_text().replace("checkpoint_slices = 4", "checkpoint_slices = 1000"))
        run_until(0.9)
        restore_group(0)
        run.restore_machines()
        run.finish_run()
        run.copy_disks()
        violations = Checker(run).check_finished_run(Checker(reference_run))
    assert bool(violations) == bool(planted_bug), violations


def hand_over_diverging_session(network, name, planted_bug):
    """Returns the cause of the halt of `live`, or None. The machine leaves by an edit, because 20 s after SIGTERM the
    session would be moved by force, and then rightly halt."""
    directory = network.directory / name
    directory.mkdir()
    (directory / "late.py").write_text(LATE_DIVERGENCE)
    network.planted_bug = planted_bug
    network.start_machines(5, MACHINES)
    spec = (f'[cluster]\nfailure_timeout = "20min"\nhosts = 1\n'
            f'[[strategy]]\npython = "{directory}/late.py"\nparameters.directory = "{directory}"\n')
    tape = generate_tape(directory / "day.itch", 60_000, 2)
    launcher, output_directory = start_on_machines(network, tape, spec, planted_bug=planted_bug)
    # The follower's first event must be far behind the source.
    wait_until(lambda: (directory / "progress").exists() and (directory / "progress").stat().st_size > 40)
    remaining_number = 5 if "live/late" in list_process_names(network.agents[4].pid).values() else 4
    network.cluster_file.write_text(network.cluster_file.read_text().replace("[4-5]", str(remaining_number)))
    finish_program(launcher, None)
    for number in list(network.agents):
        network.power_off_machine(number)
    [strategy] = read_summary(output_directory.rename(directory / "run"))["strategies"]
    return (strategy["live"].get("halt") or {}).get("cause")


def test_session_is_not_released_before_its_follower_has_every_record(network):
    assert hand_over_diverging_session(network, "correct", None) is None


def test_handover_before_verification_is_a_violation(network):
    assert "nondeterminism" in (hand_over_diverging_session(network, str(attempt), "hand_over_before_verification")
                                for attempt in range(ATTEMPT_COUNT))
