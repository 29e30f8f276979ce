"""A venue whose tape has ended passes only after its audits."""

import signal

from harness import finish_program, generate_tape, read_summary, run_spec
from nasdaq_client import encode_enter
from report_checks import check_report
from report_page import evaluate_script
from served_venue import ASK, ServedVenue

SPEC = 'wall = { start_time = "09:30", speed = 100 }\ncluster.journal_groups = 2\n' + "".join(
    f'[[session]]\nusername = "USER{index}"\n' for index in range(6))


def test_audit_of_an_unreadable_journal_is_repeated(tmp_path):
    tape = generate_tape(tmp_path / "day.itch", 1_000, 2)
    run = run_spec(tmp_path, tape, SPEC, command="serve")
    (run / "summary.json").unlink()
    hidden = [replica.rename(tmp_path / replica.name) for replica in list(run.glob("journal/journal-[345]"))]
    run_spec(tmp_path, tape, SPEC, command="serve", expected_status=3)
    for replica in hidden:
        replica.rename(run / "journal" / replica.name)
    assert read_summary(run_spec(tmp_path, tape, SPEC, command="serve"))["result"] == "passed"


def test_page_of_a_failed_audit_is_true(tmp_path):
    with ServedVenue(tmp_path, planted_bug="wrong_fill_price") as venue:
        client = venue.start_session()
        client.send_messages(*(encode_enter(token, ASK) for token in "123"))  # The third fill gets the wrong price.
        client.read_reports(6)
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, 1)
    assert read_summary(venue.output_directory)["strategies"][0]["live_vs_audit"]["verdict"] == "venue"
    assert "For a bug report" in check_report(venue.output_directory)


def test_passed_audit_does_not_read_as_a_parity_verdict(tmp_path):
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1_000, 2), SPEC, command="serve")
    table = (run / "table.txt").read_text()
    assert table.endswith("Venue audit of 6 clients: 6 passed, 0 failed, 0 incomplete\n")
    for text in (table, evaluate_script(run, tmp_path, "return document.body.innerText;")):
        assert "Only the venue was checked" in text and "identical" not in text and "divergence" not in text
