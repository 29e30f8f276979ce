"""The workload exercises what the checker checks, and each check fails on a planted fault."""

import copy
import re
import shutil

import pytest

from promises.checker import Checker
from promises.recorded_run import RecordedRun
from promises.order_checks import ADDED_LIQUIDITY_CODE, CLOSED_CODE, THROTTLE_CODE, check_cross_queues
from promises.recording import ACCEPTED, CANCELED, FILLED, REJECTED, ROW_TYPES, Feed, Report, Signal, Submit, Timer
from promises.scenario import PACKET_FAULTS, Scenario
from promises.stream_formats import SavedReport, merge_forecasts


def match_report(report_type, code=None):
    return lambda row: isinstance(row, Report) and row.report_type == report_type and code in (None, row.code)


def test_run_without_faults_keeps_every_promise(reference_run):
    checker = Checker(reference_run)
    assert checker.check_finished_run() == []
    rows = [row for stream, rows in checker.sessions.items() if stream.startswith("live") for row in rows]
    assert set(map(type, rows)) == set(ROW_TYPES)
    assert {row.report_type for row in rows if isinstance(row, Report)} == set(range(6))
    assert sum(map(match_report(FILLED, ADDED_LIQUIDITY_CODE), rows)) > 20
    assert sum(map(match_report(REJECTED, THROTTLE_CODE), rows)) > 20


@pytest.mark.parametrize("is_selected, edit_row, expected", [
    (lambda row: isinstance(row, Feed), lambda row: [], "differs from the tape"),
    (lambda row: isinstance(row, Timer), lambda row: [row, row], "is a duplicate"),
    (match_report(FILLED, ADDED_LIQUIDITY_CODE), lambda row: [row._replace(exchange_time=1)], "the tape has 0"),
    (match_report(FILLED), lambda row: [row._replace(exchange_time=1)], "outside market hours"),
    (match_report(FILLED), lambda row: [row._replace(code=ord("O"))], "the cross has 0"),
    (match_report(FILLED), lambda row: [row._replace(price=1)], "expected cash"),
    (match_report(FILLED), lambda row: [row._replace(price=1)], "is not saved"),
    (match_report(CANCELED), lambda row: [], "no final state"),
    (match_report(CANCELED), lambda row: [row, row], "is final"),
    (match_report(ACCEPTED), lambda row: [], "P5"),
    (match_report(REJECTED, THROTTLE_CODE), lambda row: [row._replace(code=0)], "the bucket held"),
    (match_report(REJECTED, THROTTLE_CODE), lambda row: [row._replace(code=CLOSED_CODE)], "reason C before"),
], ids=lambda value: value.replace(" ", "_") if isinstance(value, str) else "")
def test_edited_recording_is_a_violation(reference_run, is_selected, edit_row, expected):
    checker = Checker(reference_run)
    checker.sessions["live/throttled"] = [edited_row for row in checker.sessions["live/throttled"]
                                          for edited_row in (edit_row(row) if is_selected(row) else [row])]
    violations = "\n".join(checker.check_sessions())
    assert expected in violations and "P1: throttled differs" in violations


def test_fill_ahead_of_the_executed_orders_of_a_cross_is_a_violation(tape):
    (time, symbol), [execution] = next(item for item in tape.cross_executions.items() if len(item[1]) == 1)
    order = Submit(*[0] * len(Submit._fields))._replace(symbol=symbol, is_sell=execution.is_sell)
    report = Report(*[0] * len(Report._fields))._replace(price=execution.order_price, quantity=1)
    fill = report._replace(report_type=FILLED, code=ord("O"), exchange_time=time)
    for arrival_time, expected_count in ((execution.order_time - 1, 0), (execution.order_time, 1)):
        rows = [order, report._replace(report_type=ACCEPTED, exchange_time=arrival_time), fill]
        assert len(list(check_cross_queues(rows, tape))) == expected_count


def test_wrong_event_index_is_a_violation(reference_run):
    checker = Checker(reference_run)
    rows = checker.sessions["live/late_joiner"]
    index = list(map(type, rows)).index(Signal)
    rows[index - 1], rows[index] = rows[index], rows[index - 1]
    assert [violation[:2] for violation in checker.check_finished_run()] == ["P4", "P4"]


def test_wrong_portfolio_in_the_summary_is_a_violation(tmp_path, reference_run):
    run = copy.copy(reference_run)
    run.output_directory = shutil.copytree(reference_run.output_directory, tmp_path / "output")
    summary = run.output_directory / "summary.json"
    summary.write_text(re.sub(r'("self_cross_count": *)', r"\g<1>1", summary.read_text()))
    [violation] = Checker(run).check_finished_run()
    assert "the summary's portfolio" in violation


def test_later_forecast_voids_an_earlier_one_from_their_first_difference():
    def make_forecast(record_index, *times):
        return [SavedReport(time, time, FILLED, 1, 0, 0, 0, 0, record_index) for time in times]

    earlier = make_forecast(1, 10, 20, 30)
    assert merge_forecasts(earlier, make_forecast(2, 10)) == earlier
    assert merge_forecasts(earlier, make_forecast(2, 10, 20, 30, 40)) == earlier + make_forecast(2, 40)
    assert merge_forecasts(earlier, make_forecast(2, 10, 21)) == earlier[:1] + make_forecast(2, 21)


@pytest.mark.parametrize("planted_bug, expected", [
    ("skip_gap", "P3: the feed of live/"),  # The host's hash check halts the sessions before the gap.
    ("fill_twice", "P3: two fills have the same match number"),
    ("unsaved_forecast", "P2: Report("),
])
def test_planted_bug_is_a_violation(tmp_path, tape, planted_bug, expected):
    with RecordedRun(tmp_path, tape, Scenario(faults=PACKET_FAULTS), planted_bug) as run:
        run.finish_run()
    assert expected in "\n".join(Checker(run).check_sessions())
