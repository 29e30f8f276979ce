"""Nodes and workers fail under load, and every promise still holds."""

import random
import signal
import time

import pytest

from promises.cluster import send_signal
from promises.recorded_run import RecordedRun
from promises.scenario import (MARKET_OPEN, MARKET_SECONDS, PACKET_FAULTS, SECOND, Scenario, draw_scenario,
                               draw_scenario_without_replica_restarts, format_time_of_day)

# The hosts are those of the live, sim and replay paths.
HOSTS = ["host-0", "host-1", "host-2"]
NODES = ["sequencer-0", "journal-0", "coordinator-0", "engine-0", "gateway-0", *HOSTS]
WORKERS = ["live/all_symbols", "live/no_checkpoints", "live/late_joiner", "sim/all_symbols", "replay/all_symbols"]
on_both_clocks = pytest.mark.parametrize("clock", ["virtual", "wall"])


def make_event(action, node, duration="300ms", **trigger):
    return {"action": action, "node": node, "duration": duration, **trigger}


def format_burst_time(market_fraction):
    return format_time_of_day(MARKET_OPEN + int(market_fraction * MARKET_SECONDS * SECOND))


def read_restart_counts(run):
    return {node["name"]: node["restarts"] for node in run.read_status()["nodes"]}


@on_both_clocks
def test_every_role_fails_in_a_burst_and_again_during_recovery(tmp_path, tape, finish_and_check, clock):
    failures = [(0.25, "kill", "kill"), (0.5, "pause", "kill"), (0.75, "kill", "pause")]
    events = [make_event(action, node, time=format_burst_time(fraction), delay=f"{10 * index + delay_ms}ms")
              for fraction, *actions in failures for index, node in enumerate(NODES)
              for action, delay_ms in zip(actions, (0, 40))]
    events += [make_event("kill_worker", host, progress=step / 10) for step in range(1, 10) for host in HOSTS]
    with RecordedRun(tmp_path, tape, Scenario(clock=clock, faults=PACKET_FAULTS, events=events)) as run:
        checker = finish_and_check(run)
    assert all(read_restart_counts(run)[node] > 0 for node in NODES)
    assert run.read_counters()["gap_requests"] > 0
    assert checker.incarnations["live/no_checkpoints"][1].offset == 0
    assert checker.incarnations["sim/all_symbols"][-1].offset > 0


@on_both_clocks
def test_every_role_is_paused_and_killed_from_outside(tmp_path, tape, finish_and_check, clock):
    generator = random.Random(1)
    with RecordedRun(tmp_path, tape, Scenario(clock=clock, faults=PACKET_FAULTS)) as run:
        for index, name in enumerate(NODES + WORKERS):
            run.advance_to(0.05 + 0.07 * index, margin=0.06)
            pid = run.find_running_node(name) if name in NODES else run.find_process(name)
            for _ in range(2):
                send_signal([pid], signal.SIGSTOP)
                time.sleep(0.1)
                send_signal([pid], signal.SIGCONT)
                time.sleep(generator.uniform(0, 0.02))
                send_signal([pid], signal.SIGKILL)
                pid = run.find_process(name, previous_pid=pid)
        checker = finish_and_check(run)
    assert all(read_restart_counts(run)[node] >= 2 for node in NODES)
    assert run.read_counters()["worker_restarts"] >= 2 * len(WORKERS)
    assert len(checker.incarnations["live/all_symbols"]) > 1
    assert checker.incarnations["live/all_symbols"][-1].offset > 0


@on_both_clocks
def test_partitions_resets_and_disk_faults(tmp_path, tape, finish_and_check, clock):
    actions = ["partition", "block_send", "block_receive", "reset"]
    events = [make_event(action, node, progress=0.05 + 0.2 * action_index + 0.025 * node_index)
              for action_index, action in enumerate(actions) for node_index, node in enumerate(NODES)]
    events += [make_event("slow_disk", "journal-1", "1s", progress=0.1),
               make_event("slow_disk", "journal-2", "1s", progress=0.1),
               make_event("power_loss", "journal-1", progress=0.1, delay="500ms"),
               make_event("wipe_disk", "journal-2", progress=0.35),
               make_event("roll_back_disk", "journal-2", progress=0.5),
               *(make_event("power_loss", f"journal-{index}", progress=0.85) for index in range(3))]
    with RecordedRun(tmp_path, tape, Scenario(clock=clock, faults=PACKET_FAULTS, events=events)) as run:
        run.advance_to(0.99)
        run.wait_until(lambda: read_restart_counts(run)["journal-2"] >= 2)
        finish_and_check(run)
    assert run.read_counters()["journal_transferred_records"] > 0
    # The other nodes must survive by reconnecting.
    assert {name.split("-")[0] for name, count in read_restart_counts(run).items() if count > 0} == {"journal"}


def test_process_that_is_paused_beyond_the_failure_timeout_is_replaced(tmp_path, tape, finish_and_check):
    with RecordedRun(tmp_path, tape, Scenario(cluster={"failure_timeout": "3s"})) as run:
        for progress, names in ((0.3, NODES[:5]), (0.5, WORKERS), (0.7, HOSTS)):
            run.advance_to(progress, margin=0.1)
            pids = [run.find_process(name) for name in names]
            send_signal(pids, signal.SIGSTOP)
            run.wait_until(lambda: run.list_processes().keys().isdisjoint(pids))
        finish_and_check(run)


@pytest.mark.parametrize("seed, clock", [(1, "virtual"), (2, "virtual"), (3, "wall")])
def test_random_schedule(tmp_path, tape, finish_and_check, seed, clock):
    with RecordedRun(tmp_path, tape, draw_scenario(seed, clock)) as run:
        finish_and_check(run)
    assert run.read_counters()["node_restarts"] > 0


@pytest.mark.parametrize("seed, clock", [(4, "virtual"), (5, "wall")])
def test_random_schedule_with_a_replica_that_never_returns(tmp_path, tape, finish_and_check, seed, clock):
    generator = random.Random(seed)
    replica = f"journal-{generator.randrange(3)}"
    with RecordedRun(tmp_path, tape, draw_scenario_without_replica_restarts(seed, clock)) as run:
        run.advance_to(generator.uniform(0.1, 0.6), margin=0.2)
        run.break_replica(replica)
        finish_and_check(run)
    assert (run.journal_directory / replica).is_file()
