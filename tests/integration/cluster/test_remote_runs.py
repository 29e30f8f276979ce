"""Verdict tasks, `lomond verify` and retention for runs whose journals are on other machines."""

import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from harness import finish_program, generate_tape, read_verdicts, run_program, start_program, write_spec
from machine_network import run_shell

SPEC = '[cluster]\nfailure_timeout = "4s"\n[environment.live]\nreport_delay = "1ms"\n[[strategy]]\ntype = "twap"\n'
MACHINES = """feed = "unicast"
[[machine]]
name = "machine[1-3]"
address = "192.0.2.[1-3]"
roles = ["journal"]
[[machine]]
name = "machine4"
address = "192.0.2.4"
roles = ["sequencer", "coordinator", "engine", "gateway", "host"]
"""


@pytest.fixture
def start_run(network):
    network.start_machines(4, MACHINES)
    spec, _ = write_spec(network.directory, generate_tape(network.directory / "day.itch", 3_000, 2), SPEC)
    return lambda run: start_program("run", spec, "--output", run, "--cluster", network.cluster_file)


def test_verify_checks_the_files_of_every_journal_machine(tmp_path, start_run):
    finish_program(start_run(tmp_path / "other"))
    other_replica = shutil.move(*tmp_path.glob("data1/run-*/journal/journal-0"), tmp_path)
    run_program("runs", tmp_path, "--delete-older-than", 0)
    run = tmp_path / "run"
    finish_program(start_run(run))
    assert b"on 3 replicas" in run_program("verify", run).stdout

    def damage_segments(replica):
        with (replica / "segments").open("r+b") as file:
            file.write(bytes((replica / "segments").stat().st_size // 2))

    first, second, third = sorted(tmp_path.glob("data*/run-*/journal/journal-*"))
    shutil.rmtree(first)
    damage_segments(second)
    output = run_program("verify", run).stdout.decode()
    assert f"warning: {first} is missing" in output and f"warning: {second}/segments is damaged" in output
    shutil.copytree(other_replica, first)
    assert f"violation: {first} belongs to" in run_program("verify", run, expected_status=1).stdout.decode()
    shutil.rmtree(first)
    damage_segments(third)
    run_program("verify", run, expected_status=1)


def stop_verdict_tasks(agent):
    for pid in Path(f"/proc/{agent.pid}/task/{agent.pid}/children").read_text().split():
        with suppress(OSError):
            if b"internal-verdict" in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(int(pid), signal.SIGSTOP)
                return True
    return False


def test_run_ends_although_its_verdict_task_is_stopped_or_cannot_reach_a_replica(tmp_path, network, start_run):
    run_shell("ip route add blackhole 192.0.2.4", network.get_prefix(1))
    finish_program(start_run(tmp_path / "cut"))
    launcher = start_run(tmp_path / "stopped")
    while launcher.poll() is None and not stop_verdict_tasks(network.agents[4]):
        os.sched_yield()
    finish_program(launcher)
    assert read_verdicts(tmp_path / "stopped") == read_verdicts(tmp_path / "cut") == {
        "twap": ("environment", "identical")}


def test_retention_outlasts_errors_and_finds_the_replicas_of_deleted_directories(tmp_path, network, start_run):
    runs = tmp_path / "runs"
    for name in ("expired", "removed", "moved"):
        finish_program(start_run(runs / name))
    shutil.rmtree(runs / "removed")
    (runs / "moved").rename(tmp_path / "kept")

    def delete_runs(days, **options):
        run_program("runs", runs, "--delete-older-than", days, **options)
        return [len(list(tmp_path.glob(f"data{number}/run-*"))) for number in range(1, 5)]

    assert delete_runs(1) == [3, 3, 3, 3]
    (runs / "damaged").mkdir()
    (runs / "damaged/run.bin").touch()
    os.utime(runs / "damaged/run.bin", (0, 0))
    network.power_off_machine(1)
    assert delete_runs(0, expected_status=3) == [3, 1, 1, 1]
    shutil.rmtree(runs / "damaged")
    network.start_machine(1)
    assert delete_runs(0) == [1, 1, 1, 1]
    run_program("verify", tmp_path / "kept")
