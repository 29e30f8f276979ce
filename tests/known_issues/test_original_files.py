"""Some uses of an absolute path still differ from those of the snapshot's copy."""

import gzip

from expected_failure import check_setup, expect_failure
from harness import export_rows, generate_tape, run_program, run_spec

SCRIPT = """import gzip, os, pathlib, signal, lomond
{constructor}
class Subject(lomond.Strategy):
    def on_start(self, context): context.record_signal("value", {expression})
"""


def run_backtest(directory, constructor, expression):
    (directory / "a.py").write_text(SCRIPT.format(constructor=constructor, expression=expression))
    tape = generate_tape(directory / "day.itch", 300, 1)
    return run_spec(directory, tape, '[[strategy]]\npython = "a.py"', command="backtest")


def replay_session(run):
    return run_program("replay", f"{run}:sim", "--strategy", "a", expected_status=None).returncode


@expect_failure("neither a construction nor a text shows the path, so the session has no listener", strict=False)
def test_compressed_absolute_path_in_a_callback_gives_the_snapshot(tmp_path):
    with check_setup():
        (tmp_path / "lot").write_text("7")
        (tmp_path / "index").write_bytes(gzip.compress(f"{tmp_path}/lot".encode().ljust(1000), mtime=0))
        run = run_backtest(tmp_path, "PATH = gzip.open(pathlib.Path(__file__).with_name('index')).read().strip()\n"
                           "pathlib.Path(__file__).with_name('lot').read_text()", "int(open(PATH).read())")
        (tmp_path / "lot").write_text("8")
    assert replay_session(run) == 0


@expect_failure("a signal interrupts the wait for the listener", strict=False)
def test_signal_does_not_interrupt_a_path_lookup(tmp_path):
    with check_setup():
        (tmp_path / "lot").write_text("7")
        run = run_backtest(tmp_path, f"""open('{tmp_path}/lot').read()
def count_failures():
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
    count = sum(not os.path.exists('{tmp_path}/lot') for _ in range(5000))
    signal.setitimer(signal.ITIMER_REAL, 0)
    return count""", "count_failures()")
    assert [row["value"] for row in export_rows(run, "sim", "outputs")] == [0]
