"""[limits] apply to each outside client."""

import re
import signal

import pytest
from harness import export_rows, finish_program, read_summary, run_program, wait_until
from nasdaq_client import encode_cancel, encode_enter, encode_replace
from report_checks import check_report
from report_page import evaluate_script
from served_venue import ASK, PASSIVE_PRICE, ServedVenue
from statement_checks import create_checkers, list_false_statements

SPEC = """[limits]
max_peak_position = 100
[[session]]
username = "SMALL"
[[session]]
username = "LARGE"
"""


def test_position_beyond_its_limit_fails_the_run(tmp_path):
    with ServedVenue(tmp_path, SPEC) as venue:
        for username, shares in (("SMALL", 100), ("LARGE", 5000)):
            client = venue.start_session(username)
            client.send_messages(encode_enter("1", ASK, shares))
            client.read_reports(2)
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, 1)
    assert {session["name"]: [(breach["symbol"], breach["value"]) for breach in session["limit_breaches"]]
            for session in read_summary(venue.output_directory)["strategies"]} == {
        "SMALL": [], "LARGE": [("CALM", 5000)]}
    text = evaluate_script(venue.output_directory, tmp_path, "return detail.innerText;")
    assert "5,000 against a limit of 100" in text and "context is missing" not in text
    assert check_report(venue.output_directory) == {"Orders, with their tokens", "Reports"}


def test_order_beyond_a_limit_has_its_arrival_time(tmp_path):
    with ServedVenue(tmp_path, "[limits]\nmax_peak_open_orders = 0\n") as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("1", ASK))
        client.read_reports(2)
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, 1)
    [breach] = read_summary(venue.output_directory)["strategies"][0]["limit_breaches"]
    [order] = export_rows(venue.output_directory, "live", "outputs")
    assert breach["first_event"]["send_timestamp"] == order["arrival_timestamp"]
    check_report(venue.output_directory)


def test_context_of_a_breach_states_no_send_time(tmp_path):
    with ServedVenue(tmp_path, "[limits]\nmax_peak_position = 50\n") as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("1", ASK), encode_cancel("1"), encode_enter("2", PASSIVE_PRICE))
        client.read_reports(3)
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, 1)
    [breach] = read_summary(venue.output_directory)["strategies"][0]["limit_breaches"]
    assert "race" not in breach
    page = (venue.output_directory / "report.html").read_text()
    assert list(map(int, re.findall(r'"kind": ?"order", ?"strategy_time": ?(\d+)', page))) == [
        row["arrival_timestamp"] for row in export_rows(venue.output_directory, "live", "outputs")]


def test_timeline_has_the_fill_of_a_breach_before_a_burst_of_orders(tmp_path):
    with ServedVenue(tmp_path, "[limits]\nmax_peak_position = 50\n") as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("take", ASK),
                             *(encode_enter(str(index), PASSIVE_PRICE) for index in range(50)))
        client.read_reports(52)
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, 1)
    assert re.search(r'"kind": ?"fill", ?"strategy_time"', (venue.output_directory / "report.html").read_text())


@pytest.mark.parametrize("has_cancels", [False, True])
def test_order_is_open_until_its_final_report_has_committed(tmp_path, has_cancels):
    with ServedVenue(tmp_path, 'failure_timeout = "60s"\n[limits]\nmax_peak_open_orders = 2\n') as venue:
        client = venue.start_session()
        with venue.pause_nodes("journal"):
            messages = []
            for token in "123":
                messages += ([encode_enter(token, PASSIVE_PRICE), encode_cancel(token)] if has_cancels
                             else [encode_enter(token, PASSIVE_PRICE, time_in_force=0)])
            for index, message in enumerate(messages):
                client.send_messages(message)
                wait_until(lambda: venue.read_counter("order_messages") > index)
        assert [report.type for report in client.read_reports(6)] == ["A", "C"] * 3
        client.send_messages(encode_enter("after the answers", PASSIVE_PRICE))
        client.read_reports(1)
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, 1)
    assert read_summary(venue.output_directory)["strategies"][0]["live"]["peak_open_orders"] == 3
    run_program("verify", venue.output_directory, expected_status=3)
    [checker] = create_checkers(venue.output_directory)
    assert list_false_statements([checker]) == []
    for false_peak in (2, 4):
        checker.summary["live"]["peak_open_orders"] = false_peak
        assert list_false_statements([checker]) == [("TRADER", "total peak_open_orders")]


def test_client_that_awaits_each_final_report_has_one_open_order(tmp_path):
    with ServedVenue(tmp_path) as venue:
        client = venue.start_session()
        for index in range(20):
            client.send_messages(encode_enter(str(index), PASSIVE_PRICE), encode_cancel(str(index)))
            client.read_reports(2)
        venue.interrupt_venue()
    assert read_summary(venue.output_directory)["strategies"][0]["live"]["peak_open_orders"] == 1


def test_fill_after_a_cancel_is_counted(tmp_path):
    with ServedVenue(tmp_path, duration_seconds=4) as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("1", ASK), encode_cancel("1"),
                             # The venue ignores the cancel of a replaced token, so no fill crosses it.
                             encode_enter("2", PASSIVE_PRICE), encode_replace("2", "3", PASSIVE_PRICE, 100),
                             encode_cancel("2"), encode_replace("3", "4", ASK, 100))
        assert [report.type for report in client.read_reports(6)] == ["A", "E", "A", "U", "U", "E"]
        finish_program(venue.process)
    [checker] = create_checkers(venue.output_directory)
    assert checker.summary["live"]["cancel_fill_races"] == 1
    assert list_false_statements([checker]) == []
