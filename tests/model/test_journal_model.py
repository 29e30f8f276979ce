"""Checks the Spin models of the journal exhaustively, and shows that each check fails without each rule."""

import os
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).with_name("journal.pml").resolve()
MOVE_MODEL_PATH = MODEL_PATH.with_name("stream_move.pml")
PLANTED_MOVE_BUGS = ["APPEND_BEFORE_LINK_COMMIT", "FOLLOW_UNCOMMITTED_LINK", "IGNORE_ADOPTED_LINK"]
PLANTED_BUGS = [
    "ACKNOWLEDGE_BEFORE_FLUSH",
    "COMMIT_ON_ONE_ACKNOWLEDGEMENT",
    "IGNORE_INCARNATIONS",
    "RECOVER_FROM_ONE_PEER",
    "VOTE_AFTER_HIGHER_FENCE",
    "VOTE_BEFORE_RECOVERY",
]


def run_verifier(build_directory, definition, model_path=MODEL_PATH):
    """Returns the verifier's report for the model with the preprocessor macro `definition`."""
    commands = [
        ["spin", f"-D{definition}", "-a", model_path],
        ["cc", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-m100000", "-n"],
    ]
    for command in commands:
        result = subprocess.run(command, cwd=build_directory, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("model_path", [MODEL_PATH, MOVE_MODEL_PATH], ids=lambda path: path.stem)
def test_protocol_keeps_commits(tmp_path, model_path):
    restart_limit = os.environ.get("LOMOND_MODEL_RESTART_LIMIT", "1")
    report = run_verifier(tmp_path, f"RESTART_LIMIT={restart_limit}", model_path)
    print(report)
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "max search depth too small" not in report


@pytest.mark.parametrize("planted_bug", PLANTED_BUGS)
def test_verifier_catches_planted_bug(tmp_path, planted_bug):
    assert "assertion violated" in run_verifier(tmp_path, planted_bug)


@pytest.mark.parametrize("planted_bug", PLANTED_MOVE_BUGS)
def test_verifier_catches_planted_bug_in_move(tmp_path, planted_bug):
    assert "assertion violated" in run_verifier(tmp_path, planted_bug, MOVE_MODEL_PATH)
