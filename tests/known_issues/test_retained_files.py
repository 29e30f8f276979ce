"""Retention deletes only what Lomond has written."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, run_program, run_spec


@expect_failure("a run's subdirectories are deleted whole")
def test_user_file_among_the_logs_is_kept(tmp_path):
    with check_setup():
        run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1000, 1), '[[strategy]]\ntype = "momentum"\n')
        (run / "logs/notes.txt").write_text("notes")
        run_program("runs", tmp_path, "--delete-older-than", 0)
        assert not (run / "run.bin").exists()
    assert (run / "logs/notes.txt").exists()
