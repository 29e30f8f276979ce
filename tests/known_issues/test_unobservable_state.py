"""Lomond cannot see what a stream has written, or which exception a failed allocation has caused."""

import os
import signal

from expected_failure import check_setup, expect_failure
from harness import (finish_program, generate_tape, read_verdicts, run_program, run_spec, start_program, wait_until,
                     write_spec)
from python_strategies import write_strategies


@expect_failure("a file with an open stream has no recorded content after a kill")
def test_edit_after_a_kill_with_an_open_stream_refuses_the_resume(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"cached": """
            size = open(__file__ + ".cache").read()
            def on_start(self, context):
                import ctypes
                ctypes.CDLL(None).fopen(f"{__file__}.cache".encode(), b"a")
                if not os.path.exists(__file__ + ".reached"):
                    os.mkdir(__file__ + ".reached")
                    time.sleep(600)
            """})
        (tmp_path / "cached.py.cache").write_text("7")
        spec, directory = write_spec(tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text)
        process = start_program("backtest", spec, "--output", directory)
        wait_until(lambda: os.path.exists(tmp_path / "cached.py.reached"))
        process.kill()
        finish_program(process, -signal.SIGKILL)
        (tmp_path / "cached.py.cache").write_text("8")
    run_program("backtest", spec, "--output", directory, expected_status=2)


@expect_failure("an exception after a failed allocation can be its consequence")
def test_exception_after_a_caught_allocation_failure_is_a_divergence(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"probing": """
            def on_start(self, context):
                import contextlib
                with contextlib.suppress(MemoryError):
                    bytes(1 << 60)
            def on_stop(self, context):
                assert open("/proc/self/comm").read() != "lomond-live\\n"
            """})
        directory = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text, expected_status=None)
    assert read_verdicts(directory)["probing"][0] == "strategy"
