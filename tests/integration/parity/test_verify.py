"""lomond verify under resource limits, and without a journal."""

import os
import shutil

from harness import generate_tape, run_program, run_spec


def test_verify_fails_instead_of_deadlocking_if_a_session_thread_cannot_start(tmp_path):
    text = "[cluster]\nslice_messages = 100\n" + "".join(
        f'[[strategy]]\nname = "observer-{index}"\ntype = "observer"\n' for index in range(12))
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 2), text, command="backtest")
    # The address space holds the stacks of 5 threads.
    prefix = ["taskset", "--cpu-list", min(os.sched_getaffinity(0)), "prlimit", f"--stack={1 << 30}", f"--as={6 << 30}"]
    assert "Resource temporarily unavailable" in run_program("verify", run, prefix=prefix, expected_status=3).stderr


def test_absent_journal_is_a_violation_only_after_progress(tmp_path):
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 2), '[[strategy]]\ntype = "observer"\n')
    shutil.rmtree(run / "journal")
    run_program("verify", run, expected_status=1)
    for name in ("status.bin", "summary.json"):
        (run / name).unlink()
    run_program("verify", run, expected_status=3)
