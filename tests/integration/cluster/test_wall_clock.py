"""The start of the wall clock."""

from harness import generate_tape, run_spec

SECOND = 10**9
START_TIME = 34_201 * SECOND

# The live worker writes the tape time of its first book update, and the real time from the end of on_start until then.
SLOW_STARTER = """
import pathlib
import time
from lomond import Strategy

class SlowStarter(Strategy):
    def __init__(self, parameters):
        self.output_path = pathlib.Path(parameters.get_string("output_path", ""))
        self.is_live = pathlib.Path("/proc/self/comm").read_text().strip() == "lomond-live"

    def on_start(self, context):
        time.sleep(1)
        self.start_time = time.time_ns()

    def on_book_update(self, context, event):
        if self.is_live and not self.output_path.exists():
            self.output_path.write_text(f"{context.get_time()} {time.time_ns() - self.start_time}")
"""
SPEC = """clock = "wall"
wall = {{ start_time = "09:30:01", end_time = "09:30:02" }}
[[strategy]]
name = "slow"
python = "slow.py"
symbols = ["S0001"]
parameters.output_path = "{output_path}"
"""


def test_clock_starts_after_on_start(tmp_path):
    (tmp_path / "slow.py").write_text(SLOW_STARTER)
    output_path = tmp_path / "times.txt"
    run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 5_000, 2), SPEC.format(output_path=output_path))
    tape_time, real_duration = map(int, output_path.read_text().split())
    assert tape_time - START_TIME <= real_duration
