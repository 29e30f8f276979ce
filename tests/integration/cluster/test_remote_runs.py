"""Verdict tasks, `lomond verify` and retention for runs whose journals are on other machines."""

import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from harness import (digest_exports, finish_program, generate_tape, get_plugin_path, read_status, read_verdicts,
                     run_program, run_spec, start_program, write_spec)
from machine_network import run_shell, start_held_run
from promises.cluster import pause_processes
from promises.replica_disks import FRAME_HEADER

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


@pytest.mark.parametrize("is_local", [True, False])
def test_feed_comes_from_the_journal_on_the_cluster(tmp_path, network, start_run, is_local):
    finish_program(start_run(tmp_path / "night"))
    (network.directory / "day.itch").unlink()
    run_program("run", network.directory / "run.toml", "--output", tmp_path / "rerun", "--feed-from",
                tmp_path / "night", *([] if is_local else ["--cluster", network.cluster_file]))
    assert digest_exports(tmp_path / "rerun") == digest_exports(tmp_path / "night")


def stop_verdict_tasks(agent):
    for pid in Path(f"/proc/{agent.pid}/task/{agent.pid}/children").read_text().split():
        with suppress(OSError):
            if b"internal-verdict" in Path(f"/proc/{pid}/cmdline").read_bytes():
                pause_processes([int(pid)])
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


def test_retention_deletes_only_the_replicas_of_launch_directories_unless_asked(tmp_path, network, start_run):
    runs = tmp_path / "runs"
    for name in ("expired", "removed", "moved"):
        finish_program(start_run(runs / name))
    run_shell(f"cp -a {runs} {tmp_path}/scratch")
    shutil.copytree(runs / "removed", tmp_path / "restored")
    shutil.rmtree(runs / "removed")
    (runs / "moved").rename(tmp_path / "kept")

    def delete_runs(days, *arguments, parent=runs, **options):
        """No file can grow meanwhile, as on a full disk."""
        run_program("runs", parent, "--delete-older-than", days, *arguments, prefix=["prlimit", "--fsize=0"], **options)
        return [len(list(tmp_path.glob(f"data{number}/run-*"))) for number in range(1, 5)]

    assert delete_runs(0, parent=tmp_path / "scratch") == [3, 3, 3, 3]
    assert delete_runs(1, "--delete-orphaned-replicas") == [3, 3, 3, 3]
    (runs / "damaged").mkdir()
    (runs / "damaged/run.bin").touch()
    os.utime(runs / "damaged/run.bin", (0, 0))
    network.power_off_machine(1)
    assert delete_runs(0, expected_status=3) == [3, 2, 2, 2]
    shutil.rmtree(runs / "damaged")
    network.start_machine(1)
    assert delete_runs(0) == [2, 2, 2, 2]
    run_program("verify", tmp_path / "restored")
    assert delete_runs(0, "--delete-orphaned-replicas") == [1, 1, 1, 1]
    run_program("verify", tmp_path / "kept")
    result = run_program("export", f"{tmp_path}/restored:live", "--stream", "reports", "--format", "csv",
                         expected_status=3)
    assert "another copy of the output directory" in result.stderr


def test_retention_deletes_replicas_once_the_cluster_file_names_their_machines_again(tmp_path, network, start_run):
    runs = tmp_path / "runs"
    finish_program(start_run(runs / "run"))
    text = network.cluster_file.read_text()
    for numbers, expected_count in (("[2-3]", 1), ("1", 0)):
        network.cluster_file.write_text(text.replace("[1-3]", numbers))
        errors = run_program("runs", runs, "--delete-older-than", 0).stderr
        assert len(list(tmp_path.glob("data*/run-*"))) == errors.count("keeps a replica") == expected_count
    assert not list(runs.glob(".lomond-remote-runs/*"))


def test_finished_run_stores_a_new_cluster_path_only_if_the_old_one_fails(tmp_path, network, start_run):
    run = tmp_path / "runs/run"
    finish_program(start_run(run))
    os.utime(run / "run.bin", (0, 0))
    expected_record = (run / "run.bin").read_bytes()
    old_file, text = network.cluster_file, network.cluster_file.read_text()
    network.cluster_file = shutil.copy(old_file, tmp_path / "new.toml")
    finish_program(start_run(run))
    assert (run / "run.bin").read_bytes() == expected_record
    old_file.unlink()
    network.cluster_file.write_text(text.replace("machine[1-3]", "other[1-3]"))
    finish_program(start_run(run))
    assert (run / "run.bin").read_bytes() == expected_record
    network.cluster_file.write_text(text)
    finish_program(start_run(run))
    run_program("verify", run)
    run_program("runs", run.parent, "--delete-older-than", 1)
    assert not list(tmp_path.glob("data*/run-*"))


def test_retention_keeps_a_run_that_continues_without_its_launcher(tmp_path, network):
    tape = generate_tape(tmp_path / "day.itch", 10_000, 2)
    network.start_machines(4, MACHINES)
    spec_text = ('[cluster]\nslice_messages = 100\ncallback_timeout = "10min"\n'
                 f'[[strategy]]\nlibrary = "{get_plugin_path("failing_strategy")}"\n')
    with start_held_run(network, tape, spec_text) as (launcher, run):
        launcher.kill()
        finish_program(launcher, -signal.SIGKILL)
        run_program("runs", tmp_path, "--delete-older-than", 0)
        assert read_status(run)["state"] == "detached"
        for number in range(1, 5):
            network.disconnect_machine(number)
        assert "may be running" in run_program("runs", tmp_path, "--delete-older-than", 0, expected_status=3).stderr
        assert (run / "run.bin").exists()


def test_retention_keeps_what_the_run_did_not_write(tmp_path):
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 3_000, 2), SPEC, command="backtest")
    nested_run = shutil.move(shutil.copytree(run, tmp_path / "retry"), run / "builds")
    (run / "notes.txt").touch()
    assert "another run" in run_program("runs", tmp_path, "--delete-older-than", 0, expected_status=3).stderr
    shutil.move(nested_run, run)
    run_program("verify", run)
    run_program("runs", tmp_path, "--delete-older-than", 0)
    assert sorted(path.name for path in run.iterdir()) == ["notes.txt", "retry"]
    run_program("verify", run / "retry")


def test_retention_keeps_a_users_files_in_the_subdirectories_of_a_run(tmp_path):
    (tmp_path / "settings.py").touch()
    (tmp_path / "idle.py").write_text("import lomond, settings\nclass Idle(lomond.Strategy):\n"
                                      "    def on_start(self, context): open(__file__ + '.log', 'a').close()\n")
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 1), '[[strategy]]\npython = "idle.py"\n')
    assert (run / "work/live/idle/idle.py.log").exists()
    expected_files = {run / name for name in ("logs/notes.txt", "logs/mine.log", "builds/idle.py", "unpacked/a/b",
                                              "journal/notes.txt", "journal/journal-0/segments.copy")}
    for path in expected_files:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    run_program("runs", tmp_path, "--delete-older-than", 0)
    expected_directories = {path.parent for path in expected_files} | {run / "unpacked"}
    assert set(run.rglob("*")) == expected_files | expected_directories


def test_machines_delete_a_run_in_a_shared_data_directory(tmp_path, network):
    (tmp_path / "shared").mkdir()
    for number in range(1, 5):
        (tmp_path / f"data{number}").symlink_to("shared")
    network.start_machines(4, MACHINES)
    spec, run = write_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 1), SPEC)
    run_program("run", spec, "--cluster", network.cluster_file, "--output", run)
    [directory] = tmp_path.glob("shared/run-*/logs")
    for index in range(3000):  # The machines' removals then overlap.
        (directory / str(index)).touch()
    run_program("collect", run, "--delete-replicas")
    assert not list(tmp_path.glob("shared/*"))


def test_replicas_are_deleted_only_after_a_complete_copy_is_flushed(tmp_path, start_run):
    run = tmp_path / "run"
    finish_program(start_run(run))
    run_program("collect", run)
    segments = run / "journal/local/segments"
    content = segments.read_bytes()
    segments.write_bytes(content[:-1])
    for _ in ("with the manifest", "without it"):
        run_program("verify", run, expected_status=1)
        run_program("collect", run, "--delete-replicas", expected_status=3)
        (run / "journal/local/manifest").unlink(missing_ok=True)
    segments.write_bytes(content)
    trace = run_program("collect", run, "--delete-replicas", prefix=["strace", "-y", "--trace=fsync"]).stderr
    assert all(f"<{path}>" in trace for path in (segments, segments.parent, run / "run.bin", run, tmp_path))
    assert not list(tmp_path.glob("data*/run-*/journal"))
    run_program("verify", run)


def test_collection_refuses_replicas_that_lack_a_check(tmp_path, start_run):
    run = tmp_path / "run"
    finish_program(start_run(run))
    for segments in tmp_path.glob("data*/run-*/journal/*/segments"):
        content, offset, frames = segments.read_bytes(), 0, []
        while offset < len(content):
            size = FRAME_HEADER.size + sum(FRAME_HEADER.unpack_from(content, offset)[3:5])
            frames.append(content[offset:offset + size])
            offset += size
        # As on a replica that stopped before the audit had a result.
        segments.write_bytes(b"".join(
            frame for frame in frames if not frame.startswith(b"audit-live/", FRAME_HEADER.size + 1)))
        segments.with_name("manifest").unlink()
    assert "audit-live/twap is not sealed" in run_program("collect", run, "--delete-replicas", expected_status=3).stderr
    assert len(list(tmp_path.glob("data*/run-*/journal"))) == 3


def test_first_collection_flushes_the_whole_directory_before_it_deletes_replicas(tmp_path, start_run):
    run = tmp_path / "run"
    finish_program(start_run(run))
    trace = run_program("collect", run, "--delete-replicas", prefix=["strace", "-y", "--trace=fsync"]).stderr
    assert all(f"<{path}>" in trace for path in (run / "run.bin", run / "summary.json", run, tmp_path))
