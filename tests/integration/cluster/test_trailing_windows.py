"""Strategies finish while others are held in a callback, and no byte depends on how far they are apart."""

import json
import os
import signal
from contextlib import contextmanager

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, get_plugin_path, read_status,
                     read_verdicts, run_program, run_spec, start_program, wait_until, write_spec)

# It blocks in the given second after the open while the file hold-SECOND exists; second 0 is on_start. It trades unless
# its name is `passive`.
HELD_STRATEGY = """
import os, time
import lomond

class Held(lomond.Strategy):
    def __init__(self, parameters):
        self.directory = parameters.get_string("directory", "")

    def wait_for_release(self, second):
        while os.path.exists(f"{self.directory}/hold-{second}"):
            open(f"{self.directory}/{open('/proc/self/comm').read().strip()}-{second}-{os.getpid()}", "w").close()
            time.sleep(0.05)

    def on_start(self, context):
        self.wait_for_release(0)

    def on_trade(self, context, event):
        self.wait_for_release(context.get_time() // lomond.SECOND - 34_200)
        if self.directory.endswith("passive"):
            return
        for order in context.get_open_orders(event.instrument_id):
            context.cancel_order(order.client_order_id)
        side = lomond.Side.BUY if context.get_position(event.instrument_id) <= 0 else lomond.Side.SELL
        context.submit_order(event.instrument_id, side, event.price // 100 * 100, 100)
"""
CHECKPOINT_METHODS = """
    def on_save(self):
        return b""

    def on_load(self, state):
        pass
"""
SIM_ENVIRONMENT = '[environment.sim]\norder_delay = "250us"'
SETTINGS = NOISY_ENVIRONMENT + SIM_ENVIRONMENT + """
[cluster]
slice_messages = 100
window_slices = 2
checkpoint_slices = 4
callback_timeout = "1h"
"""
OTHER_STRATEGIES = """
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0004"]
[[strategy]]
type = "twap"
symbols = ["S0002"]
start_time = "09:30:07"
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 5000, 4)


def write_held_strategy(directory, name, has_checkpoints=True, symbols=("S0001", "S0002", "S0003")):
    (directory / name).mkdir()
    (directory / f"{name}.py").write_text(HELD_STRATEGY + CHECKPOINT_METHODS * has_checkpoints)
    return f'[[strategy]]\npython = "{name}.py"\nsymbols = {json.dumps(symbols)}\n' \
           f'parameters.directory = "{directory / name}"\n'


class HeldRun:
    def __init__(self, directory):
        self.directory = directory
        self.output_directory = directory / "run"

    def release_strategy(self, name, second):
        (self.directory / name / f"hold-{second}").unlink()

    def wait_for_hold(self, name, second, process_count=1):
        """Waits until that many successive live workers have blocked there."""
        wait_until(lambda: len(list((self.directory / name).glob(f"lomond-live-{second}-*"))) >= process_count)

    def wait_for_verdicts(self, *expected_names):
        path = self.output_directory / "verdicts.jsonl"
        wait_until(lambda: path.exists() and path.read_text().count("\n") >= len(expected_names))
        assert {json.loads(line)["name"] for line in path.read_text().splitlines()} == set(expected_names)

    def read_counter(self, name):
        return read_status(self.output_directory)["counters"].get(name, 0)

    def kill_nodes(self, *roles):
        for node in read_status(self.output_directory)["nodes"]:
            if node["name"].startswith(roles):
                os.kill(node["pid"], signal.SIGKILL)


@contextmanager
def hold_run(directory, tape, text, hold_seconds, *arguments, planted_bug=None):
    """Finally compares the exports with those of backtests, which have no windows."""
    expected_digests = {path: digest_exports(run_spec(directory, tape, path_text, name=path, command="backtest"), "sim")
                        for path, path_text in (("sim", text), ("live", text.replace(SIM_ENVIRONMENT, "")))}
    for name, seconds in hold_seconds.items():
        for second in seconds:
            (directory / name / f"hold-{second}").touch()
    spec, output_directory = write_spec(directory, tape, text)
    with start_program("run", spec, "--output", output_directory, *arguments, planted_bug=planted_bug) as launcher:
        try:
            yield HeldRun(directory)
            finish_program(launcher)
        finally:
            launcher.kill()
    for name, verdicts in read_verdicts(output_directory).items():
        assert verdicts == ("identical" if name == "passive" else "environment", "identical")
    assert {path: digest_exports(output_directory, path) for path in expected_digests} == expected_digests
    run_program("verify", output_directory)


def test_others_get_verdicts_and_trailing_sessions_survive_kills(tmp_path, tape):
    text = SETTINGS + OTHER_STRATEGIES + write_held_strategy(tmp_path, "saving") + \
        write_held_strategy(tmp_path, "unsaved", has_checkpoints=False)
    with hold_run(tmp_path, tape, text, {"saving": [2, 4, 6], "unsaved": [3, 5]}) as run:
        run.wait_for_verdicts("market_maker", "twap")
        status = read_status(run.output_directory)
        assert status["slowest_strategy"] == "saving" and status["progress"] < 0.5
        run.release_strategy("saving", 2)
        run.wait_for_hold("saving", 4)
        wait_until(lambda: run.read_counter("chunks_reloaded"))
        run.release_strategy("saving", 4)
        run.release_strategy("unsaved", 3)
        run.kill_nodes("engine", "gateway")
        run.wait_for_hold("saving", 6)
        run.wait_for_hold("unsaved", 5)
        run.kill_nodes("host", "coordinator")
        run.wait_for_hold("unsaved", 5, process_count=2)
        run.release_strategy("saving", 6)
        run.wait_for_verdicts("market_maker", "twap", "saving")
        run.release_strategy("unsaved", 5)


@pytest.mark.parametrize("planted_bug", [None, "take_undelivered_feed_from_journal"])
@pytest.mark.parametrize("feed, counter", [("multicast", "chunks_reloaded"), ("unicast", "gap_requests")])
def test_restarted_host_takes_undelivered_feed_from_the_engines(tmp_path, tape, feed, counter, planted_bug):
    """The held strategy sends no order, so only its feed raises the counter. It is held from on_start, because it would
    keep the main window, and with it the engines' window, if slower strategies left that first."""
    def read_settled_count():
        start_time = read_status(run.output_directory)["elapsed_seconds"]
        wait_until(lambda: read_status(run.output_directory)["elapsed_seconds"] > start_time + 2)
        return run.read_counter(counter)

    # Heartbeats count as packets too, so with unicast only the requests for lost ones show where the feed comes from.
    faults = "[faults]\npacket_loss = 0.8\n" * (feed == "unicast")
    text = f'{SETTINGS}feed = "{feed}"\n{faults}{OTHER_STRATEGIES}{write_held_strategy(tmp_path, "passive")}'
    with hold_run(tmp_path, tape, text, {"passive": [0, 5]}, planted_bug=planted_bug) as run:
        run.wait_for_verdicts("market_maker", "twap")
        run.release_strategy("passive", 0)
        run.wait_for_hold("passive", 5)
        first_count = read_settled_count()
        # New engines have none of the chunks that the first host has requested.
        run.kill_nodes("host-0", "coordinator", "engine")
        run.wait_for_hold("passive", 5, process_count=2)
        # The slice of the hold was in the first host's memory, and is still undelivered.
        restart_count = read_settled_count()
        run.release_strategy("passive", 5)
    assert (restart_count > first_count) == (planted_bug is None)
    assert planted_bug or run.read_counter(counter) > restart_count + 50


def test_trailing_session_overtakes_and_rejoins_the_main_window(tmp_path, tape):
    text = SETTINGS + write_held_strategy(tmp_path, "early") + write_held_strategy(tmp_path, "late")
    with hold_run(tmp_path, tape, text, {"early": [0, 8], "late": [4]}) as run:
        run.wait_for_hold("late", 4)
        run.release_strategy("early", 0)
        run.wait_for_hold("early", 8)
        log_path = run.output_directory / "logs" / "host-0.log"
        wait_until(lambda: "live/early moves from window 1 to window 0" in log_path.read_text())
        run.kill_nodes("engine")
        run.release_strategy("early", 8)
        run.wait_for_verdicts("early")
        run.release_strategy("late", 4)


@pytest.mark.parametrize("host_count", [1, 3])
def test_trailing_session_joins_by_a_snapshot_of_released_slices(tmp_path, tape, host_count):
    """With 3 hosts, the held strategy has a host to itself."""
    text = f'{SETTINGS}hosts = {host_count}\n{OTHER_STRATEGIES}{write_held_strategy(tmp_path, "joiner")}' \
           'start_time = "09:30:03.5"\n'
    with hold_run(tmp_path, tape, text, {"joiner": [0]}) as run:
        run.wait_for_verdicts("market_maker", "twap")
        run.release_strategy("joiner", 0)


def test_late_start_follows_the_halt_of_the_only_running_strategy(tmp_path, tape):
    text = f"""cluster.slice_messages = 100
strategy = [{{ type = "twap", start_time = "09:30:09" }},
            {{ library = "{get_plugin_path("failing_strategy")}", parameters.failure = "throw" }}]
"""
    assert read_verdicts(run_spec(tmp_path, tape, text, expected_status=3))["twap"] == ("identical", "identical")
