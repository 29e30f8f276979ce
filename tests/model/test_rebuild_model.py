"""Checks the Spin model of a group's rebuild exhaustively, and shows that the check fails without each rule."""

import pytest
from test_journal_model import MODEL_PATH, run_verifier

REBUILD_MODEL_PATH = MODEL_PATH.with_name("group_rebuild.pml")
PLANTED_BUGS = ["ACCEPT_EARLIER_CONFIRMATION", "CONFIRM_BY_REPLACED_WRITER", "CONFIRM_ON_ONE_REPLICA",
                "CONFIRM_UNCONFIRMED_LOG", "SERVE_WITHOUT_REBUILD_NUMBER"]


def test_successor_finds_every_commit_or_knows_that_it_may_not(tmp_path):
    report = run_verifier(tmp_path, "NO_BUG", REBUILD_MODEL_PATH)
    print(report)
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "max search depth too small" not in report


@pytest.mark.parametrize("planted_bug", PLANTED_BUGS)
def test_verifier_catches_planted_bug_in_rebuild(tmp_path, planted_bug):
    assert "assertion violated" in run_verifier(tmp_path, planted_bug, REBUILD_MODEL_PATH)
