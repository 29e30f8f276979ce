"""`lomond profile`, its view in the report, and the progress that `lomond status` shows."""

import json
import shutil
import signal

import pytest
from harness import (finish_program, generate_tape, read_status, run_program, run_spec, start_program, wait_until,
                     write_spec)
from held_run import HeldRun
from machine_network import start_on_machines
from promises.cluster import pause_processes
from report_page import evaluate_script

QUOTER = '[[strategy]]\nname = "quoter"\ntype = "market_maker"\nsymbols = ["S0001"]\n'


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 10_000, 2)


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory, tape):
    return run_spec(tmp_path_factory.mktemp("finished"), tape, QUOTER)


def read_profile(output_directory):
    """Returns None until the run has one."""
    result = run_program("profile", output_directory, "--json", expected_status=None)
    return json.loads(result.stdout) if result.returncode == 0 else None


def find_session(profile, path):
    return next((session for session in profile["slowest_sessions"] if session["path"] == path), None)


def wait_for_session_time(output_directory, path, part, seconds):
    def read_matching_profile():
        profile = read_profile(output_directory)
        session = profile and find_session(profile, path)
        return profile if session and session["seconds"][part] >= seconds else None

    return wait_until(read_matching_profile)


def test_finished_run_has_every_phase_and_counts_each_commit(finished_run):
    profile = read_profile(finished_run)
    phases = {phase["name"]: phase for phase in profile["phases"]}
    assert {name: phase["finished_count"] for name, phase in phases.items() if name != "start-up"} == {
        "tape": 1, "sim": 1, "live": 1, "replays": 1, "verdicts": 1}
    assert 0 < phases["live"]["last_seconds"] <= phases["verdicts"]["last_seconds"] <= profile["duration_seconds"]
    assert (profile["state"], profile["machine_count"]) == ("finished", 1)
    assert sum(profile["usage"].values()) == pytest.approx(1, abs=0.001)
    assert 0 < profile["limit"]["seconds"] <= profile["duration_seconds"]

    session = find_session(profile, "live")
    commit_count = read_status(finished_run)["sessions"]["live/quoter"]["dependent_commits"]
    assert session["commit_count"] == commit_count > 100
    assert sum(session["seconds"].values()) <= profile["duration_seconds"]
    assert [hop["name"] for hop in profile["commit_hops"]] == ["round", "quorum", "flush", "wakeup", "total"]
    # The header, checkpoints and the last record are committed too.
    assert all(commit_count <= hop["count"] < commit_count + 20 for hop in session["commit_hops"])
    assert all(0 < hop["p50_us"] <= hop["p99_us"] for hop in session["commit_hops"])


def test_text_and_report_show_the_profile(finished_run, tmp_path):
    commit_count = find_session(read_profile(finished_run), "live")["commit_count"]
    rows = [line.split() for line in run_program("profile", finished_run).stdout.decode().splitlines()]
    assert [(row[1], row[3]) for row in rows if row[:1] == ["live/quoter"]] == [("localhost", str(commit_count))]
    view = evaluate_script(finished_run, tmp_path, """
        document.querySelector("#views a[href='#/profile']").click();
        return { plots: document.querySelectorAll("main svg .area").length,
                 rows: [...document.querySelectorAll("main tr")].map((row) => row.innerText.split("\\t")) };""")
    assert view["plots"] == 4
    assert [row[3] for row in view["rows"] if row[0] == "live/quoter"] == [f"{commit_count:,}"]


def test_profile_without_the_later_members_opens(finished_run, tmp_path):
    profile = read_profile(finished_run)
    for name in ("machines", "critical_machines", "machine_quorums_us"):
        del profile[name]
    for hop in profile["commit_hops"]:
        del hop["mean_us"]
    directory = shutil.copytree(finished_run, tmp_path / "run")
    (directory / "profile.json").write_text(json.dumps(profile))
    rows = [line.split() for line in run_program("profile", directory).stdout.decode().splitlines()]
    assert [row[6] for row in rows if row[:1] == ["quorum"]] == ["-"]


def test_running_and_stopped_run_name_a_strategy_that_blocks(tmp_path):
    run = HeldRun(tmp_path)
    run.start_launcher(run.write_trader())
    profile = wait_for_session_time(run.output_directory, "live", "compute", 1)
    assert profile["state"] == "running"
    assert {phase["name"]: phase["last_seconds"] for phase in profile["phases"]}["live"] == -1
    wait_until(lambda: find_session(read_profile(run.output_directory), "live")["reason"] == "compute")
    run.launcher.send_signal(signal.SIGINT)
    finish_program(run.launcher, 3)
    profile = read_profile(run.output_directory)
    assert (profile["state"], find_session(profile, "live")["reason"]) == ("interrupted", "compute")


def test_wait_for_a_commit_counts_before_it_ends(tmp_path, network):
    run = HeldRun(tmp_path)
    network.start_machines(4, """feed = "unicast"
        machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
            { name = "machine4", address = "192.0.2.4", roles = [
                "sequencer", "coordinator", "engine", "gateway", "host"] }]""")
    run.launcher, run.output_directory = start_on_machines(
        network, run.tape, '[cluster]\ncallback_timeout = "1h"\nfailure_timeout = "10min"\n' + run.write_trader())
    run.wait_for_hold()
    replica_pids = [node["pid"] for node in run.wait_for_nodes("journal").values()]
    pause_processes([network.agents[number].pid for number in (1, 2)] + replica_pids[:2])
    session = find_session(wait_for_session_time(run.output_directory, "live", "commit", 0), "live")
    run.release_strategies()
    profile = wait_for_session_time(run.output_directory, "live", "commit", session["seconds"]["commit"] + 3)
    assert (profile["machine_count"], find_session(profile, "live")["machine"]) == (4, "machine4")
    assert profile["critical_machines"][0]["name"] == "machine4"
    assert not run.has_marker("stopped")
    run.launcher.kill()


def test_run_without_a_profile_gets_a_message(tmp_path, tape, finished_run):
    backtest = run_spec(tmp_path, tape, QUOTER, command="backtest")
    assert "has no profile.json" in run_program("profile", backtest, expected_status=2).stderr
    (backtest / "profile.json").write_bytes((finished_run / "profile.json").read_bytes()[:100])
    assert "profile.json is damaged" in run_program("profile", backtest, expected_status=2).stderr


def test_progress_on_the_wall_clock_counts_from_the_start_time(tmp_path):
    tape = generate_tape(tmp_path / "day.itch", 400_000, 2, duration="400s")
    spec, output_directory = write_spec(
        tmp_path, tape, 'clock = "wall"\nwall = { start_time = "09:35:00", end_time = "09:35:06" }\n' + QUOTER)
    launcher = start_program("run", spec, "--output", output_directory)
    samples = []
    while launcher.poll() is None:
        if status := read_status(output_directory):
            samples.append(((status["tape_time"] / 1e9 - 34_500) / 6, status["progress"]))
    finish_program(launcher)
    samples = [(time_share, progress) for time_share, progress in samples if 0 < time_share < 1]
    assert samples and all(0.9 * time_share - 0.01 <= progress <= time_share + 0.01 for time_share, progress in samples)
