"""P1: crashes and restarts change no result."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, read_summary, run_spec
from python_strategies import write_strategies

# It stands in for a machine that kills the process for lack of memory. The size of the file `kills` is their count.
KILLED_STRATEGY = """
    def on_start(self, context):
        with open("{directory}/kills", "ab", buffering=0) as kills:
            if kills.tell() < 32:
                kills.write(b".")
                os.kill(os.getpid(), signal.SIGKILL)
"""


@expect_failure("the 32nd kill without progress seals the session as halted")
def test_session_finishes_after_32_kills(tmp_path):
    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 1000, 1)
        text = write_strategies(tmp_path, {"killed": KILLED_STRATEGY.format(directory=tmp_path)})
        for _ in range(2):  # The first command may stop, if the second one resumes the session.
            output_directory = run_spec(tmp_path, tape, text, command="backtest", expected_status=None)
        halt = read_summary(output_directory)["strategies"][0]["sim"].get("halt")
        assert (tmp_path / "kills").stat().st_size == 32 and (halt is None or halt["cause"] == "worker_failure")
    assert halt is None
