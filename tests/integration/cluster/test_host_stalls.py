"""No slow strategy or paused host holds the others."""

import os
import signal
from contextlib import closing, suppress
from pathlib import Path

import pytest
from harness import finish_program, read_status, read_summary, read_verdicts
from held_run import HeldRun
from promises.cluster import pause_processes


def has_verdict(run):
    path = run.output_directory / "verdicts.jsonl"
    return path.exists() and path.read_text() != ""


def list_relay_listeners(pid):
    """Returns the inodes of the relays' listening sockets in the network namespace of pid."""
    rows = [line.split() for line in Path(f"/proc/{pid}/net/unix").read_text().splitlines()]
    return {row[6] for row in rows if row[3] == "00010000" and "lomond-relay" in row[-1]}


def list_socket_inodes(pid):
    inodes = set()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            inodes.add(os.readlink(link).removeprefix("socket:[").removesuffix("]"))
    return inodes


@pytest.fixture
def run(tmp_path):
    with closing(HeldRun(tmp_path)) as held_run:
        yield held_run


def test_live_continues_when_the_host_that_took_over_its_relay_is_paused(run):
    run.start_launcher('hosts = 1\nfailure_timeout = "1h"\n' + run.write_trader())
    run.wait_for_hold()
    live_pid, *other_pids = (node["pid"] for node in run.wait_for_nodes("host").values())
    previous_listeners = list_relay_listeners(live_pid)
    # A restarted `live` host would take the relay back.
    pause_processes([run.launcher.pid])
    live_listeners = previous_listeners & list_socket_inodes(live_pid)
    os.kill(live_pid, signal.SIGKILL)
    run.wait_while_running(
        lambda: len(list_relay_listeners(other_pids[0]) - live_listeners) >= len(previous_listeners))
    run.get_marker("held").unlink()
    run.launcher.send_signal(signal.SIGCONT)
    run.wait_for_hold()
    pause_processes(other_pids)
    run.release_strategies()
    run.wait_while_running(lambda: run.has_marker("stopped"))


def test_strategy_finishes_beside_more_slow_ones_than_trailing_windows(run):
    """Each blocks at another slice, so no two leave the main window together."""
    text = "".join(run.write_trader(f"slow{index}", 1 + 8 * index) for index in range(8))
    run.start_launcher(f'hosts = 1\nwindow_slices = 2\n{text}[[strategy]]\ntype = "twap"\n')
    run.wait_while_running(lambda: has_verdict(run))
    run.release_strategies()
    finish_program(run.launcher)
    assert set(read_verdicts(run.output_directory).values()) == {("identical", "identical")}


def test_unicast_host_finishes_while_another_is_held(run):
    """The second strategy starts from a snapshot that is far beyond the engines' window."""
    late_strategy = '[[strategy]]\ntype = "market_maker"\nstart_time = "09:30:07"\n'
    run.start_launcher('feed = "unicast"\nhosts = 2\n'
                       + run.write_trader(held_fill_number=1) + late_strategy)
    run.wait_for_hold()
    run.wait_while_running(lambda: has_verdict(run))
    counters = read_status(run.output_directory)["counters"]
    assert "window_splits" not in counters
    run.release_strategies()
    finish_program(run.launcher)
    assert set(read_verdicts(run.output_directory).values()) == {("identical", "identical")}
    assert read_summary(run.output_directory)["counters"]["snapshots_served"] > 0
