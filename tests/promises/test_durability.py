"""P2 against the replicas' disks. Each scenario that takes a planted bug must expose it."""

import os
import random
import shutil
import signal
import time

import pytest
from harness import read_summary

from promises.checker import Checker
from promises.cluster import pause_processes, send_signal
from promises.delayed_writes import delay_writes, list_log_flags
from promises.recorded_run import RecordedRun
from promises.scenario import Scenario

REPLICAS = ["journal-0", "journal-1", "journal-2"]
# How long a correct cluster is watched for a delivery that must not happen.
OUTAGE_SECONDS = 1.5


def find_replicas(run):
    return [run.find_running_node(name) for name in REPLICAS]


def find_unsaved_inputs(run):
    return [violation for violation in Checker(run).check_interrupted_run() if "not saved" in violation]


def make_small_disk_prefix(directory, free_size):
    """Returns a command prefix that runs with `directory` on a tmpfs, and copies the files in and out."""
    size = sum(path.stat().st_size for path in directory.rglob("*")) + free_size
    script = (f'cd "$0" && mount -t tmpfs -o size={size} tmpfs "$0" && cp -r . "$0" && "$@"; '
              'status=$?; cp -r "$0/." .; exit $status')
    return ["unshare", "--mount", "--map-root-user", "sh", "-c", script, directory]


@pytest.mark.parametrize("clock", ["virtual", "wall"])
def test_power_loss_of_the_whole_cluster_loses_no_delivered_input(tmp_path, tape, finish_and_check, clock):
    generator = random.Random(2)
    with RecordedRun(tmp_path, tape, Scenario(clock=clock)) as run:
        for first_progress in (0.05, 0.3, 0.55):
            run.advance_to(first_progress + generator.uniform(0, 0.1), margin=0.15)
            run.kill_cluster()
            assert Checker(run).check_interrupted_run() == []
            run.start_cluster()
        assert len(finish_and_check(run).incarnations["live/all_symbols"]) > 1


@pytest.mark.parametrize("planted_bug", ["", "acknowledge_before_flush"])
def test_delivered_inputs_are_on_two_disks_at_every_moment(tmp_path, tape, planted_bug):
    """The files of paused replicas are what a power loss at that moment leaves."""
    violations = []
    with RecordedRun(tmp_path, tape, Scenario(), planted_bug) as run:
        run.advance_to(0)
        replicas = find_replicas(run)
        for step in range(1, 48 if planted_bug else 8):
            run.advance_to(0.02 * step, margin=0.019)
            pause_processes(replicas)
            if violations := find_unsaved_inputs(run):
                break
            send_signal(replicas, signal.SIGCONT)
    assert bool(violations) == bool(planted_bug), violations


@pytest.mark.parametrize("planted_bug", ["", "acknowledge_before_blocking_write", "deliver_unsaved_report"])
def test_no_input_is_delivered_before_its_writes_have_returned(tmp_path, tape, planted_bug):
    """A pause rarely falls between an early acknowledgement and its write. This stops each replica exactly there."""
    violations = []
    scenario = Scenario(cluster={"failure_timeout": "20min"}, drops_unflushed_writes=False)
    with RecordedRun(tmp_path, tape, scenario, planted_bug) as run:
        run.advance_to(0)
        replicas = find_replicas(run)
        assert [flags & os.O_DSYNC for pid in replicas for flags in list_log_flags(pid)] == [os.O_DSYNC] * 6
        for step in range(1, 48 if planted_bug else 6):
            run.advance_to(0.02 * step - 0.01)
            with delay_writes(dict.fromkeys(replicas, 3600)):
                run.gate.set_limit(tape.get_time(0.02 * step))
                time.sleep(0.2)
                if violations := find_unsaved_inputs(run):
                    break
    assert bool(violations) == bool(planted_bug), violations


@pytest.mark.parametrize("planted_bug", ["", "commit_on_one_acknowledgement"])
def test_no_new_input_is_delivered_while_two_replicas_are_down(tmp_path, tape, finish_and_check, planted_bug):
    with RecordedRun(tmp_path, tape, Scenario(cluster={"failure_timeout": "20min"}), planted_bug) as run:
        run.advance_to(0.1)
        replicas = find_replicas(run)[1:]
        pause_processes(replicas)
        run.gate.set_limit(tape.get_time(0.9))
        if planted_bug:
            assert run.wait_until(lambda: find_unsaved_inputs(run))
            return
        time.sleep(OUTAGE_SECONDS)
        assert find_unsaved_inputs(run) == []
        send_signal(replicas[:1], signal.SIGCONT)
        run.advance_to(0.9)
        send_signal(replicas[1:], signal.SIGKILL)
        finish_and_check(run)


@pytest.mark.parametrize("planted_bug", ["", "vote_before_recovery"])
def test_empty_and_stale_replicas_do_not_form_a_quorum(tmp_path, tape, finish_and_check, planted_bug):
    def count_incarnations():
        return len(Checker(run).incarnations["sim/no_checkpoints"])

    def advance_sim_path(progress):
        run.advance_to(progress)
        run.wait_until(lambda: any(row.time > tape.get_time(progress)
                                   for row in Checker(run).sessions.get("sim/no_checkpoints", [])[-1:]))

    with RecordedRun(tmp_path, tape, Scenario(cluster={"failure_timeout": "20min"}), planted_bug) as run:
        current_disk, wiped_disk, _stale_disk = (run.journal_directory / name for name in REPLICAS)
        advance_sim_path(0.1)
        pause_processes(find_replicas(run)[2:])
        advance_sim_path(0.3)
        run.kill_cluster()
        shutil.rmtree(wiped_disk)
        # A file in place of its directory keeps the only current replica from starting.
        current_disk.rename(tmp_path / "detached")
        current_disk.touch()

        run.gate.set_limit(tape.get_time(0.1))
        run.start_cluster()
        if planted_bug:
            run.wait_until(lambda: count_incarnations() > 1)
        else:
            run.wait_until(lambda: run.read_node_states()["journal-0"] == "failed")
            time.sleep(OUTAGE_SECONDS)
            assert count_incarnations() == 1
        run.kill_cluster()

        current_disk.unlink()
        (tmp_path / "detached").rename(current_disk)
        run.start_cluster()
        run.find_running_node("journal-1")
        run.kill_cluster()
        assert bool(find_unsaved_inputs(run)) == bool(planted_bug)
        if not planted_bug:
            run.start_cluster()
            finish_and_check(run)


def test_restart_while_a_peer_has_failed_ends_the_run_with_an_error(tmp_path, tape, finish_and_check):
    with RecordedRun(tmp_path, tape, Scenario(cluster={"failure_timeout": "3s"})) as run:
        run.advance_to(0)
        find_replicas(run)
        run.kill_cluster()
        shutil.rmtree(run.journal_directory / "journal-0")
        (run.journal_directory / "journal-0").touch()
        run.start_cluster()
        assert run.finish_run() == 3
        assert "cannot recover, because journal-0 has failed" in run.log_path.read_text()
        assert run.log_path.read_text().endswith("repeat the command with --abandon-disk journal-0\n")

        run.launcher_arguments = ["--abandon-disk", "journal-0", "--abandon-disk", "journal-1"]
        run.start_cluster()
        assert run.wait_for_exit() == 2 and "could lose commits" in run.log_path.read_text()
        run.launcher_arguments = ["--abandon-disk", "journal-0"]
        run.start_cluster()
        assert finish_and_check(run).check_interrupted_run(copy_count=3) == []


def test_repaired_replica_rejoins_so_that_a_peer_can_restart(tmp_path, tape, finish_and_check):
    with RecordedRun(tmp_path, tape, Scenario()) as run:
        run.advance_to(0.1, margin=0.1)
        run.break_replica("journal-1")
        run.wait_until(lambda: run.read_node_states()["journal-1"] == "failed")
        run.advance_to(0.4, margin=0.1)
        (run.journal_directory / "journal-1").unlink()
        send_signal(find_replicas(run)[:1], signal.SIGKILL)
        assert finish_and_check(run).check_interrupted_run(copy_count=3) == []


def tear_files(directory):
    for path in directory.iterdir():
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2 | 1)


def corrupt_files(directory):
    for path in directory.iterdir():
        content = bytearray(path.read_bytes())
        for offset in range(len(content) // 4, len(content), 61):
            content[offset] ^= 0x10
        path.write_bytes(content)


def test_torn_corrupted_and_deleted_files_are_repaired(tmp_path, tape, finish_and_check):
    with RecordedRun(tmp_path, tape, Scenario()) as run:
        for index, damage_disk in enumerate([tear_files, corrupt_files, shutil.rmtree]):
            run.advance_to(0.15 * (index + 1), margin=0.1)
            run.kill_cluster()
            checker = Checker(run)
            damage_disk(run.journal_directory / REPLICAS[index])
            assert checker.check_interrupted_run(copy_count=3) != []
            run.start_cluster()
            replicas = find_replicas(run)
            pause_processes(replicas)
            assert checker.check_interrupted_run(copy_count=3) == []
            send_signal(replicas, signal.SIGCONT)
        finish_and_check(run)


@pytest.mark.usefixtures("user_namespaces")
def test_full_disk_is_never_acknowledged(tmp_path, tape, finish_and_check):
    with RecordedRun(tmp_path, tape, Scenario()) as run:
        run.advance_to(0)
        run.kill_cluster()
        run.start_cluster(make_small_disk_prefix(run.journal_directory, 512 << 10))
        assert run.finish_run() == 3
        message = run.log_path.read_text().splitlines()[-1]
        assert "No space left on device" in message and str(run.journal_directory) in message
        summary = read_summary(run.output_directory)
        assert (summary["result"], summary["run"]["is_final"]) == ("incomplete", False)
        assert not any(strategy["is_evaluated"] for strategy in summary["strategies"])
        assert Checker(run).check_interrupted_run() == []

        # One full disk does not stop the run.
        run.gate.set_limit(tape.get_time(0.99))
        run.start_cluster(make_small_disk_prefix(run.journal_directory / "journal-0", 64 << 10))
        run.wait_until(lambda: run.read_node_states()["journal-0"] == "failed")
        finish_and_check(run)
