"""A replay's clock is shifted only for the C library's functions. See journal/decisions/shifted-clock.md."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, read_verdicts, run_spec
from python_strategies import write_strategies

# 228 is clock_gettime on x86-64.
CLOCK_COMPARER = """
    ctypes = __import__("ctypes")
    call_kernel = ctypes.CDLL(None).syscall
    def on_start(self, context):
        raw_time = (self.ctypes.c_long * 2)()
        self.call_kernel(228, 0, raw_time)
        context.record_signal("clocks_agree", abs(raw_time[0] - time.time()) < 3600)
"""


@expect_failure("a raw system call reads the real clock while the C library's is shifted")
def test_strategy_that_compares_two_readings_of_the_clock_is_identical(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"comparer": CLOCK_COMPARER})
        verdicts = read_verdicts(run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 1), text,
                                          expected_status=None))
        assert verdicts["comparer"][0] == "identical"
    assert verdicts["comparer"][1] == "identical"
