"""Checks the Spin model of secondary instances exhaustively, and shows that the check fails without each rule."""

import pytest
from test_journal_model import MODEL_PATH, run_verifier

SECONDARY_MODEL_PATH = MODEL_PATH.with_name("secondary.pml")
PLANTED_BUGS = [
    "ACCEPT_OTHER_PROPOSAL",
    "ACCEPT_REVOKED_GRANT",
    "ADOPT_WITHOUT_PROPOSAL",
    "COPY_EPOCH_WITHOUT_PROPOSAL",
    "GRANT_BEFORE_COMMIT",
    "PREFER_PROPOSAL",
    "RECOVER_WITHOUT_PROPOSAL",
]


def test_protocol_keeps_saved_records(tmp_path):
    report = run_verifier(tmp_path, "ALL_RULES", SECONDARY_MODEL_PATH)
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "max search depth too small" not in report


@pytest.mark.parametrize("planted_bug", PLANTED_BUGS)
def test_verifier_catches_planted_bug(tmp_path, planted_bug):
    assert "assertion violated" in run_verifier(tmp_path, planted_bug, SECONDARY_MODEL_PATH)
