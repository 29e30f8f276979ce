"""`live` takes its feed and reports only from its sockets, and its defects reach no other path, also with predictions.

The planted bugs act only on what `live` receives. A `live` session that took a predictor's reports or another path's
books would hide them.
"""

import pytest

from promises.checker import Checker
from promises.recorded_run import RecordedRun
from promises.recording import Feed, Report
from promises.scenario import STRATEGIES, Scenario

CENT = 100
pytestmark = pytest.mark.parametrize("prediction", ["none", "predictor", "earlier_run"])


def make_scenario(prediction, reference_run, **cluster):
    return Scenario(cluster={"predictor": prediction == "predictor", **cluster},
                    prediction_directory=reference_run.output_directory if prediction == "earlier_run" else None)


def record_defective_run(directory, tape, scenario, planted_bug, reference):
    """Returns the sessions, after checking that `sim` is that of the run without the bug."""
    with RecordedRun(directory, tape, scenario, planted_bug) as run:
        assert run.finish_run() == 1
    is_predicted = scenario.cluster["predictor"] or scenario.prediction_directory is not None
    assert (run.read_counters()["predicted_steps"] > 0) == is_predicted
    sessions = Checker(run).sessions
    for strategy in STRATEGIES:
        assert sessions[f"sim/{strategy.name}"] == reference[f"sim/{strategy.name}"]
    return sessions


def select_rows(rows, row_type):
    return [row for row in rows if isinstance(row, row_type)]


def test_live_receives_the_wrong_fill_price_of_the_gateway(tmp_path, tape, reference_run, prediction):
    reference = Checker(reference_run).sessions
    sessions = record_defective_run(tmp_path, tape, make_scenario(prediction, reference_run), "wrong_fill_price",
                                    reference)
    for name in (strategy.name for strategy in STRATEGIES):
        reports = select_rows(sessions[f"live/{name}"], Report)
        [(report, expected_report)] = [pair for pair in zip(reports, select_rows(reference[f"live/{name}"], Report),
                                                            strict=True) if pair[0] != pair[1]]
        assert report == expected_report._replace(price=expected_report.price + CENT)
        assert select_rows(sessions[f"replay/{name}"], Report) == reports


@pytest.mark.parametrize("feed", ["multicast", "unicast"])
@pytest.mark.parametrize("planted_bug", ["alter_unchecked_chunk", "alter_live_books"])
def test_only_live_receives_the_feed_of_its_defective_host(tmp_path, tape, reference_run, prediction, planted_bug,
                                                           feed):
    reference = Checker(reference_run).sessions
    sessions = record_defective_run(tmp_path, tape, make_scenario(prediction, reference_run, feed=feed), planted_bug,
                                    reference)
    for name in (strategy.name for strategy in STRATEGIES):
        expected_events, live_events, replayed_events = (
            select_rows(rows, Feed) for rows in
            (reference[f"live/{name}"], sessions[f"live/{name}"], sessions[f"replay/{name}"]))
        # The replay stops at the first digest that differs.
        assert replayed_events == expected_events[:len(replayed_events)]
        assert live_events[:len(replayed_events)] != replayed_events
