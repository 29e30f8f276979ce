"""A run on one machine launches its strategies in batches, which change no result."""

import json
import os
from pathlib import Path

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, read_status, read_summary,
                     read_verdicts, run_program, run_spec, start_program, wait_until)
from held_run import HeldRun

QUOTERS = f"""{NOISY_ENVIRONMENT}
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0002"]
seeds = [0, 1, 2, 3, 4]
environment.sim.report_delay = "25us"
"""
OBSERVER = '[[strategy]]\nname = "{}"\ntype = "observer"\n'
IDENTICAL = ("identical", "identical")


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 20_000, 3)


def test_batches_have_the_results_and_totals_of_one_launch(tmp_path, tape):
    whole = run_spec(tmp_path, tape, "cluster.slice_messages = 500\n" + QUOTERS, name="whole")
    fault = '[[faults.event]]\naction = "kill"\nnode = "engine"\nprogress = 0\n'
    batched = run_spec(tmp_path, tape, "cluster = { slice_messages = 500, batch_size = 2 }\n" + QUOTERS + fault)
    assert digest_exports(batched) == digest_exports(whole)
    assert set(read_verdicts(batched).values()) == {("environment", "identical")}
    run_program("verify", batched)
    counters, expected_counters = (read_summary(run)["counters"] for run in (batched, whole))
    assert counters["faults_injected"] == 1
    assert all(counters[name] == expected_counters[name] for name in ("order_messages", "feed_events"))
    # Each of the three batches must get its feed from the sockets.
    assert counters["packets_sent"] > 2.5 * expected_counters["packets_sent"]
    assert read_status(batched)["sessions"].keys() == read_status(whole)["sessions"].keys()
    profile = json.loads(run_program("profile", batched, "--json").stdout)
    assert {phase["name"]: phase["finished_count"] for phase in profile["phases"]}["replays"] == 15


def test_copied_feed_has_the_symbols_of_later_batches(tmp_path, tape):
    text = "".join(f'[[strategy]]\nname = "{symbol}"\ntype = "market_maker"\nsymbols = ["{symbol}"]\n'
                   for symbol in ("S0001", "S0002"))
    whole = run_spec(tmp_path, tape, text, name="whole")
    batched = run_spec(tmp_path, tape, "cluster.batch_size = 1\n" + text, "--feed-from", whole)
    run_program("diff", f"{whole}:live", f"{batched}:live")


@pytest.mark.parametrize("resumed_batch_size", [1, 3])
def test_run_that_stops_in_a_later_batch_keeps_the_earlier_verdicts(tmp_path, resumed_batch_size):
    run = HeldRun(tmp_path)
    strategies = OBSERVER.format("first") + run.write_trader() + OBSERVER.format("last")
    try:
        run.start_launcher("batch_size = 1\n" + strategies)
        run.wait_for_hold()
        wait_until(lambda: '"first"' in (run.output_directory / "verdicts.jsonl").read_text())
        status = wait_until(lambda: (status := read_status(run.output_directory))["progress"] >= 0.33 and status)
        assert status["state"] == "running" and status["progress"] < 0.67
        run.stop_run()
        assert [name for name, pair in read_verdicts(run.output_directory).items() if pair == IDENTICAL] == ["first"]
        run.release_strategies()
        run.start_launcher(f"batch_size = {resumed_batch_size}\n" + strategies)
        finish_program(run.launcher)
    finally:
        run.close()
    assert read_verdicts(run.output_directory) == dict.fromkeys(("first", "trader", "last"), IDENTICAL)


def measure_read_size(*arguments):
    """Returns the bytes that the command has read from files."""
    process = start_program(*arguments, stdout=open(os.devnull, "w"))
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
    size = int(Path(f"/proc/{process.pid}/io").read_text().split()[1])
    assert finish_program(process, None).returncode in (0, 1)
    return size


def test_readers_do_not_scan_the_journal_for_each_strategy(tmp_path):
    tape = generate_tape(tmp_path / "day.itch", 300, 1)
    sizes = []
    for count in (10, 60):
        text = f'environment.live.report_delay = "1ms"\n[[strategy]]\ntype = "observer"\nseeds = {list(range(count))}\n'
        run = run_spec(tmp_path, tape, text, name=f"run{count}")
        sizes.append([measure_read_size("diff", f"{run}:sim", f"{run}:live"), measure_read_size("verify", run)])
    assert all(large < 6 * small for small, large in zip(*sizes))
