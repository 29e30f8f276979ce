"""Match requests that are invalid, or whose engine does not answer."""

import pytest
from harness import (NOISY_ENVIRONMENT, finish_program, generate_tape, read_summary, read_verdicts, run_spec,
                     start_program, wait_until, write_spec)

SPEC = NOISY_ENVIRONMENT + """
[cluster]
engines = 3
gateways = 1
slice_messages = 1000
checkpoint_slices = 4
feed = "unicast"
failure_timeout = "10min"
callback_timeout = "10min"
[[strategy]]
python = "held_quoter.py"
[[strategy]]
type = "momentum"
symbols = ["S0002", "S0003"]
"""
PARTITION = """
[[faults.event]]
action = "partition"
node = "engine-0"
time = "00:00:01"
duration = "600s"
"""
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
        context.cancel_all_orders(event.instrument_id)
        context.submit_order(event.instrument_id, Side.BUY, event.bid_price, 100)
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 40_000, 6)


@pytest.fixture
def hold_file(tmp_path, tmp_path_factory):
    """Writes the first strategy, which waits in the middle of the tape while this file exists."""
    path = tmp_path_factory.mktemp("hold") / "hold"
    (tmp_path / "held_quoter.py").write_text(HELD_QUOTER.format(hold_file=path))
    return path


def test_run_finishes_without_a_silent_engine(tmp_path, tape, hold_file):
    hold_file.touch()
    spec, output_directory = write_spec(tmp_path, tape, SPEC + PARTITION)
    launcher = start_program("run", spec, "--output", output_directory)
    annotations = output_directory / "annotations.txt"
    wait_until(lambda: annotations.exists() and "engine-0" in annotations.read_text())
    hold_file.unlink()
    finish_program(launcher)
    assert read_summary(output_directory)["counters"]["failover_match_requests"] > 0
    assert list(read_verdicts(output_directory).values()) == [("identical", "identical")] * 2


def test_invalid_request_halts_only_its_session(tmp_path, tape, hold_file):
    output_directory = run_spec(tmp_path, tape, SPEC, planted_bug="invalid_match_request", expected_status=None)
    [halt] = filter(None, (strategy["live"].get("halt") for strategy in read_summary(output_directory)["strategies"]))
    assert halt["cause"] == "venue" and "applied_event_count=4294967295" in halt["reason"]
    assert list(read_verdicts(output_directory).values()).count(("identical", "identical")) == 1
