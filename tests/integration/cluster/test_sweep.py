"""`lomond sweep`."""

import json
import shutil
import signal

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, export_stream, finish_program, generate_tape, read_status,
                     read_summary, run_program, run_spec, start_program, wait_until, write_spec)
from held_run import HeldRun
from python_strategies import write_strategies
from report_page import evaluate_script

QUOTERS = """[[strategy]]
name = "quoter"
type = "market_maker"
symbols = ["S0001"]
environment.live.feed_delay = ["20us", "5ms"]
"""
# Only the second day has a third instrument.
CHECKER = """
    def on_trade(self, context, event):
        context.check_invariant(context.get_symbol(event.instrument_id) != "S0003", "known symbol")
"""
HELD_AT_START = """
    def on_start(self, context):
        import os, time
        while os.path.exists({!r}):
            time.sleep(0.05)
"""
MACHINES = """feed = "unicast"
[[machine]]
name = "machine[1-8]"
address = "192.0.2.[1-8]"
roles = ["journal", "engine", "gateway", "host"]
[[machine]]
name = "machine9"
address = "192.0.2.9"
roles = ["sequencer", "coordinator"]
"""
ADDED_MACHINE = """[[machine]]
name = "machine10"
address = "192.0.2.10"
roles = ["journal", "engine", "gateway", "host"]
"""


@pytest.fixture(scope="module")
def tapes(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tapes")
    return [generate_tape(directory / name, 4000, instrument_count)
            for name, instrument_count in (("monday.itch", 2), ("<b>tuesday.itch", 3))]


def write_sweep_spec(directory, text):
    (directory / "night.toml").write_text(text)
    return ["sweep", directory / "night.toml", "--output", directory / "sweep"]


def read_sweep(directory):
    sweep = json.loads((directory / "sweep/sweep.json").read_text())
    return sweep["runs"], {row["name"]: row for row in sweep["strategies"]}


def list_counts(rows, key):
    return [(row[key], row["failed_run_count"], row["run_count"]) for row in rows]


def test_counts_failures_by_day_and_seed_and_equals_single_runs(tmp_path, tapes):
    text = "seed = 7\n" + NOISY_ENVIRONMENT + QUOTERS + write_strategies(tmp_path, {"checker": CHECKER})
    output = run_program(*write_sweep_spec(tmp_path, text), "--tapes", *tapes, "--seeds", 2, expected_status=1).stdout
    assert output.decode().splitlines()[1].split()[:4] == ["checker", "4", "2", "0"]
    runs, strategies = read_sweep(tmp_path)
    assert [(run["tape"], run["seed"], run["result"]) for run in runs] == [
        ("monday.itch", 7, "passed"), ("_b_tuesday.itch", 7, "failed"),
        ("monday.itch", 8, "passed"), ("_b_tuesday.itch", 8, "failed")]
    checker = strategies["checker"]
    assert list_counts(checker["tapes"], "tape") == [("_b_tuesday.itch", 2, 2), ("monday.itch", 0, 2)]
    assert list_counts(checker["seeds"], "seed") == [(7, 1, 2), (8, 1, 2)]
    assert checker["failed_runs"] == [{"run_index": 1, "reason": "check"}, {"run_index": 3, "reason": "check"}]

    name, directories = "quoter-live_feed_delay_5ms", [tmp_path / "sweep" / run["directory"] for run in runs]
    profits = sorted(row["live"]["pnl"] for directory in directories
                     for row in read_summary(directory)["strategies"] if row["name"] == name)
    assert (strategies[name]["latency"], strategies[name]["failed_run_count"]) == ("live_feed_delay_5ms", 0)
    assert [strategies[name]["pnl"][key] for key in ("min", "median", "max", "mean")] == pytest.approx(
        [profits[0], (profits[1] + profits[2]) / 2, profits[3], sum(profits) / 4], abs=1e-4)
    assert profits[0] < profits[3]
    assert [read_summary(directory)["run"]["tape"] for directory in directories[2:]] == ["seed-7", "seed-7"]
    single_run = run_spec(tmp_path, tapes[0], text, "--seed", 8)
    assert export_stream(directories[2], "live", "reports", name) == export_stream(single_run, "live", "reports", name)

    page = evaluate_script(tmp_path / "sweep", tmp_path, f"""
        [...document.querySelectorAll("td button")].find((button) => button.textContent === "{name}").click();
        const [first, second] = document.querySelectorAll(".breakdown");
        return {{ links: [...first.querySelectorAll("a")].map((link) => link.getAttribute("href")),
                 latencies: second.children[2].innerText.split("\\n").slice(1) }};""")
    assert page["links"] == [f"{runs[index]['directory']}/report.html#checker" for index in (1, 3)]
    assert page["latencies"] == ["live_feed_delay_20us\t0 of 4 (0%)", "live_feed_delay_5ms\t0 of 4 (0%)"]


def test_bad_tape_costs_only_its_day_and_is_repeated_once_corrected(tmp_path, tapes):
    bad_tape = tmp_path / "wednesday.itch"
    bad_tape.write_bytes(tapes[0].read_bytes()[:-5])
    command = [*write_sweep_spec(tmp_path, QUOTERS), "--tapes", bad_tape, tapes[0], "--seeds", 2]
    assert "wednesday.itch with seed 0 was refused" in run_program(*command, expected_status=3).stderr
    runs, strategies = read_sweep(tmp_path)
    assert [run["result"] for run in runs] == ["incomplete", "passed"] * 2
    assert "truncated" in runs[0]["message"]
    assert {(row["run_count"], row["incomplete_run_count"]) for row in strategies.values()} == {(2, 2)}

    summary_path = tmp_path / "sweep" / runs[1]["directory"] / "summary.json"
    write_time = summary_path.stat().st_mtime_ns
    shutil.copy(tapes[0], bad_tape)
    assert "holds a run with a different tape" in run_program(*command, expected_status=3).stderr
    shutil.rmtree(tmp_path / "sweep" / runs[0]["directory"])
    run_program(*command)
    assert {row["run_count"] for row in read_sweep(tmp_path)[1].values()} == {4}
    assert summary_path.stat().st_mtime_ns == write_time


def test_interrupted_sweep_resumes(tmp_path):
    run = HeldRun(tmp_path)
    other_tape = tmp_path / "other" / run.tape.name
    other_tape.parent.mkdir()
    shutil.copy(run.tape, other_tape)
    command = [*write_sweep_spec(tmp_path, '[cluster]\ncallback_timeout = "1h"\n' + run.write_trader()),
               "--tapes", run.tape, other_tape, "--seeds", 2]
    sweep = start_program(*command, "--jobs", 2)
    wait_until(lambda: run.has_marker("held") and len(list(tmp_path.glob("sweep/runs/*/*/status.bin"))) == 2)
    assert "another sweep is running" in run_program(*command, expected_status=2).stderr
    sweep.send_signal(signal.SIGINT)
    finish_program(sweep, 3)
    assert read_sweep(tmp_path)[1]["trader"]["run_count"] == 0
    run.release_strategies()
    run_program(*command)
    assert read_sweep(tmp_path)[1]["trader"]["run_count"] == 4


def test_later_seeds_start_when_the_feed_is_journalled(tmp_path):
    run = HeldRun(tmp_path)
    command = write_sweep_spec(tmp_path, '[cluster]\ncallback_timeout = "1h"\n' + run.write_trader())
    with start_program(*command, "--tapes", run.tape, "--seeds", 3, "--jobs", 3) as sweep:
        try:
            wait_until(lambda: len(list(tmp_path.glob("sweep/runs/*/*/status.bin"))) == 3)
        finally:
            run.release_strategies()
        finish_program(sweep)
    assert read_sweep(tmp_path)[1]["trader"]["run_count"] == 3


def test_other_input_never_mixes_into_a_sweep(tmp_path, tapes):
    text = write_strategies(tmp_path, {"checker": CHECKER})
    command = write_sweep_spec(tmp_path, text)
    run_program(*command, "--tapes", tapes[0])
    expected_results = read_sweep(tmp_path)
    write_sweep_spec(tmp_path, "seed = 5\n" + text)
    assert "a sweep of another spec" in run_program(*command, "--tapes", tapes[0], expected_status=2).stderr
    write_sweep_spec(tmp_path, text)
    write_strategies(tmp_path, {"checker": CHECKER.replace("S0003", "S0001")})
    assert "every run was refused" in run_program(*command, "--tapes", tapes[0], expected_status=2).stderr
    assert read_sweep(tmp_path) == expected_results


@pytest.mark.parametrize("options, expected_message", [
    ([], "--tapes is required"),
    (["--tapes", "day.itch", "./day.itch"], "twice"),
    (["--tapes", "first.itch", "second.itch", "--seeds", 6000], "exceed the limit of 10000 runs"),
    (["--tapes", "missing.itch"], "missing.itch"),
])
def test_invalid_arguments_are_refused(tmp_path, options, expected_message):
    assert expected_message in run_program(*write_sweep_spec(tmp_path, QUOTERS), *options, expected_status=2).stderr


def test_sweep_names_a_breach_of_the_limits_of_the_firm(tmp_path, tapes):
    command = write_sweep_spec(tmp_path, '[firm.limits]\nmax_peak_position = 1\n[[strategy]]\ntype = "twap"\n')
    output = run_program(*command, "--tapes", tapes[0], "--seeds", 2, expected_status=1).stdout.decode()
    assert "with seed 0: The firm exceeded max_peak_position = 1" in output and "for 1 more runs" in output
    assert all("max_peak_position" in run["message"] for run in read_sweep(tmp_path)[0])


def list_host_machines(run):
    return {node["machine"] for node in read_status(run)["nodes"] if node["role"] in ("host", "journal")}


def write_held_quoters(directory):
    """Returns the text of a spec whose runs do not end while the file `hold` exists."""
    (directory / "hold").touch()
    return (NOISY_ENVIRONMENT + QUOTERS.replace('["20us", "5ms"]', json.dumps([f"{delay}us" for delay in range(1, 9)]))
            + write_strategies(directory, {"held": HELD_AT_START.format(str(directory / "hold"))}))


def wait_for_start(runs):
    wait_until(lambda: all((run / "status.bin").exists() and "startup_ms" in read_status(run)["counters"]
                           for run in runs))


# The second run starts while the first is held.
@pytest.mark.parametrize("day_count, seed_count", [(2, 1), (1, 2)])
def test_runs_divide_a_cluster_and_equal_local_runs(tmp_path, network, tapes, day_count, seed_count):
    network.start_machines(9, MACHINES)
    text = write_held_quoters(tmp_path)
    runs = [tmp_path / "sweep/runs" / name / f"seed-{seed}"
            for name in ("monday.itch", "_b_tuesday.itch")[-day_count:] for seed in range(seed_count)]
    with start_program(*write_sweep_spec(tmp_path, text), "--tapes", *tapes[-day_count:], "--seeds", seed_count,
                       "--cluster", network.cluster_file) as sweep:
        try:
            wait_for_start(runs)
            first_machines, second_machines = map(list_host_machines, runs)
        finally:
            (tmp_path / "hold").unlink()
        finish_program(sweep)
    assert (len(first_machines), len(second_machines), first_machines & second_machines) == (4, 4, set())
    assert digest_exports(runs[1]) == digest_exports(run_spec(tmp_path, tapes[1], text, "--seed", seed_count - 1))
    assert read_summary(runs[1])["run"]["tape"] == tapes[1].name


def test_later_seed_copies_the_running_feed_if_the_cluster_is_not_divided(tmp_path, network, tapes):
    network.start_machines(4, MACHINES.replace("[1-8]", "[1-3]").replace('9"', '4"'))
    text = write_held_quoters(tmp_path)
    runs = [tmp_path / "sweep/runs/_b_tuesday.itch" / name for name in ("seed-0", "seed-1")]
    with start_program(*write_sweep_spec(tmp_path, text), "--tapes", tapes[1], "--seeds", 2, "--jobs", 2, "--cluster",
                       network.cluster_file) as sweep:
        try:
            wait_for_start(runs)
        finally:
            (tmp_path / "hold").unlink()
        finish_program(sweep)
    assert digest_exports(runs[1]) == digest_exports(run_spec(tmp_path, tapes[1], text, "--seed", 1))
    assert read_summary(runs[1])["run"]["tape"] == "seed-0"
    assert len({(run / "tape-profile.bin").read_bytes() for run in runs}) == 1


def test_edit_of_the_cluster_file_reaches_the_running_runs(tmp_path, network, tapes):
    network.start_machines(9, MACHINES)
    text = write_held_quoters(tmp_path)
    runs = [tmp_path / "sweep/runs" / name / "seed-0" for name in ("monday.itch", "_b_tuesday.itch")]

    def count_logs(message):
        return sum(message in run.with_suffix(".log").read_text() for run in runs)

    with start_program(*write_sweep_spec(tmp_path, text), "--tapes", *tapes, "--cluster",
                       network.cluster_file) as sweep:
        try:
            wait_for_start(runs)
            network.cluster_file.write_text(network.cluster_file.read_text().replace("[1-8]", "[2-8]") + ADDED_MACHINE)
            network.start_machine(10)
            wait_until(lambda: count_logs("machine10 can take nodes") > 0)
            wait_until(lambda: count_logs("it is no longer in the cluster file") == 2)
        finally:
            (tmp_path / "hold").unlink()
        finish_program(sweep)
    for part_file in tmp_path.glob("sweep/runs/*/*.cluster.toml"):
        part_file.unlink()
    for index, run in enumerate(runs):
        assert digest_exports(run) == digest_exports(run_spec(tmp_path, tapes[index], text, name=f"local{index}"))


def test_interrupted_sweep_resumes_on_the_machines_of_its_runs(tmp_path, network, tapes):
    network.start_machines(9, MACHINES)
    text = QUOTERS + write_strategies(tmp_path, {"held": HELD_AT_START.format(str(tmp_path / "hold"))})
    command = [*write_sweep_spec(tmp_path, text), "--tapes", *tapes, "--seeds", 2, "--cluster", network.cluster_file]
    (tmp_path / "hold").touch()
    # The seeds of a day start together.
    runs = [tmp_path / "sweep/runs/monday.itch" / name for name in ("seed-0", "seed-1")]
    with start_program(*command, "--jobs", 2) as sweep:
        try:
            wait_for_start(runs)
            sweep.send_signal(signal.SIGINT)
            finish_program(sweep, 3)
        finally:
            (tmp_path / "hold").unlink()
    run_program(*command)
    assert {row["run_count"] for row in read_sweep(tmp_path)[1].values()} == {4}
    run_program(*command)
    run_program("verify", runs[0])


def test_two_commands_with_a_machine_count_choose_other_machines(tmp_path, network, tapes):
    network.start_machines(9, MACHINES)
    spec, _ = write_spec(tmp_path, tapes[0], write_held_quoters(tmp_path))
    command = ["run", spec, "--cluster", network.cluster_file]
    assert "--start-on names machine10, which is not in the cluster file" in run_program(
        *command, "--output", tmp_path / "refused", "--start-on", "machine10", expected_status=2).stderr
    launchers, machines = [], []
    try:
        for run in (tmp_path / "first", tmp_path / "second"):
            launchers.append(start_program(*command, "--output", run, "--machines", 4))
            wait_for_start([run])
            machines.append(list_host_machines(run))
    finally:
        (tmp_path / "hold").unlink()
    for launcher in launchers:
        finish_program(launcher)
    assert (len(machines[0]), len(machines[1]), machines[0] & machines[1]) == (4, 4, set())


@pytest.mark.parametrize("option", ["--machines", "--start-on"])
def test_choice_of_machines_needs_a_cluster(tmp_path, tapes, option):
    spec, run = write_spec(tmp_path, tapes[0], QUOTERS)
    assert f"{option} needs --cluster" in run_program("run", spec, "--output", run, option, 4, expected_status=2).stderr
