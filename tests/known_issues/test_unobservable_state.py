"""Lomond cannot see which exception a failed allocation has caused."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, read_verdicts, run_spec
from python_strategies import write_strategies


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
