"""Where match requests run, also if they are invalid or their engine does not answer."""

import signal
from contextlib import contextmanager

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, read_summary, read_verdicts,
                     run_spec, start_program, wait_for_progress, wait_until, write_spec)

from promises.cluster import pause_processes

SETTINGS = NOISY_ENVIRONMENT + """
[cluster]
engines = 3
gateways = 1
slice_messages = 1000
checkpoint_slices = 4
feed = "unicast"
"""
MOMENTUM = """
[[strategy]]
type = "momentum"
symbols = ["S0002", "S0003"]
"""
SPEC = SETTINGS + 'callback_timeout = "10min"\n[[strategy]]\npython = "held_quoter.py"' + MOMENTUM
MARKET_MAKER = """
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0002", "S0003", "S0004", "S0005", "S0006"]
"""
PARTITION = """
[[faults.event]]
action = "partition"
node = "engine-0"
time = "00:00:01"
duration = "600s"
"""
PAUSE = PARTITION.replace("partition", "pause")
BUNDLED_SPEC = SETTINGS + MARKET_MAKER + MOMENTUM
HELD_QUOTER = """
import os
import time
from lomond import *

class HeldQuoter(Strategy):
    trade_count = 0

    def on_trade(self, context, event):
        self.trade_count += 1
        while self.trade_count == 300 and os.path.exists("{hold_file}"):
            time.sleep(0.02)
        # The gateway thus has no copy of the instruments that only this strategy trades.
        if self.trade_count < 300:
            return
        context.cancel_all_orders(event.instrument_id)
        context.submit_order(event.instrument_id, Side.BUY, event.bid_price, 100)

    def on_stop(self, context):
        open("{hold_file}-stopped-" + open("/proc/self/comm").read().strip(), "w").close()
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 80_000, 12)


def write_held_quoter(directory):
    """The strategy waits in the middle of the tape while the returned file exists."""
    path = directory / "markers" / "hold"
    path.parent.mkdir()
    (directory / "held_quoter.py").write_text(HELD_QUOTER.format(hold_file=path))
    return path


@pytest.fixture(scope="module")
def local_run(tmp_path_factory, tape):
    directory = tmp_path_factory.mktemp("local")
    write_held_quoter(directory)
    return run_spec(directory, tape, SPEC + MARKET_MAKER)


@contextmanager
def hold_run(directory, tape, spec_text, expected_digests):
    """Finally checks that the gateway matched for an engine, and that no byte changed."""
    hold_file = write_held_quoter(directory)
    hold_file.touch()
    spec, output_directory = write_spec(directory, tape, spec_text + MARKET_MAKER)
    with start_program("run", spec, "--output", output_directory) as launcher:
        try:
            yield launcher, output_directory, hold_file
            finish_program(launcher)
        finally:
            launcher.kill()
    assert read_summary(output_directory)["counters"]["failover_match_requests"] > 0
    assert list(read_verdicts(output_directory).values()) == [("identical", "identical")] * 3
    assert digest_exports(output_directory) == expected_digests


def test_run_finishes_without_a_silent_engine(tmp_path, tape, expected_digests):
    spec_text = SPEC.replace("[cluster]", '[cluster]\nfailure_timeout = "10min"') + PARTITION
    with hold_run(tmp_path, tape, spec_text, expected_digests) as (_, output_directory, hold_file):
        annotations = output_directory / "annotations.txt"
        wait_until(lambda: annotations.exists() and "engine-0" in annotations.read_text())
        hold_file.unlink()


def test_gateway_matches_for_a_paused_engine(tmp_path, tape, expected_digests):
    with hold_run(tmp_path, tape, SPEC, expected_digests) as (launcher, output_directory, hold_file):
        def read_engine_pid():
            nodes = wait_for_progress(output_directory, 0.01)["nodes"]
            return next(node["pid"] for node in nodes if node["name"] == "engine-0")

        # The launcher would replace the paused engine, possibly before any request had timed out.
        pause_processes([launcher.pid, wait_until(read_engine_pid)])
        hold_file.unlink()
        wait_until(hold_file.with_name("hold-stopped-lomond-live").exists)
        launcher.send_signal(signal.SIGCONT)


def test_engine_that_pauses_during_trading_changes_no_byte(tmp_path, tape):
    expected_digests = digest_exports(run_spec(tmp_path, tape, BUNDLED_SPEC, name="plain"))
    output_directory = run_spec(tmp_path, tape, BUNDLED_SPEC + PAUSE)
    assert "engine-0" in (output_directory / "annotations.txt").read_text()
    assert digest_exports(output_directory) == expected_digests


def test_gateway_matches_the_requests_of_a_busy_session_itself(local_run):
    counters = read_summary(local_run)["counters"]
    assert counters["instrument_copies"] > 0
    assert 0 < counters["engine_match_requests"] < counters["match_requests"]


def test_invalid_request_halts_only_its_session(tmp_path, tape):
    output_directory = run_spec(tmp_path, tape, BUNDLED_SPEC, planted_bug="invalid_match_request", expected_status=None)
    [halt] = filter(None, (strategy["live"].get("halt") for strategy in read_summary(output_directory)["strategies"]))
    assert halt["cause"] == "venue" and "applied_event_count=4294967295" in halt["reason"]
    assert list(read_verdicts(output_directory).values()).count(("identical", "identical")) == 1
