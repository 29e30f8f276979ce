"""The promises hold while orders are predicted, from an earlier run or by predictors."""

import signal
from dataclasses import replace

import pytest

from promises.checker import Checker
from promises.cluster import pause_processes, send_signal
from promises.recorded_run import RecordedRun
from promises.scenario import Scenario


@pytest.fixture(params=["earlier_run", "predictor"])
def add_prediction(request, reference_run):
    """Returns a function that makes a scenario predict its orders."""
    if request.param == "predictor":
        return lambda scenario: replace(scenario, cluster=scenario.cluster | {"predictor": True})
    return lambda scenario: replace(scenario, prediction_directory=reference_run.output_directory)


def test_kills_and_power_loss_lose_no_delivered_input(tmp_path, tape, finish_and_check, add_prediction):
    with RecordedRun(tmp_path, tape, add_prediction(Scenario(cluster={"slice_messages": 2000}))) as run:
        for index, name in enumerate(["live/all_symbols", "gateway-0", "sim/no_checkpoints"]):
            run.advance_to(0.1 + 0.25 * index, margin=0.05)
            send_signal([run.find_process(name)], signal.SIGKILL)
            run.advance_to(0.2 + 0.25 * index, margin=0.05)
            run.kill_cluster()
            assert Checker(run).check_interrupted_run() == []
            run.start_cluster()
        finish_and_check(run)
    counters = run.read_counters()
    assert counters["predicted_steps"] > 0 and counters["failed_predictions"] == 0


def test_checker_detects_delivery_of_an_unsaved_prediction(tmp_path, tape, add_prediction):
    with RecordedRun(tmp_path, tape, add_prediction(Scenario()), "unsaved_prediction") as run:
        run.advance_to(0.2)
        run.kill_cluster()
        assert any("is not saved (live/" in violation for violation in Checker(run).check_interrupted_run())


def test_sessions_continue_without_a_killed_or_stopped_predictor(tmp_path, tape, finish_and_check):
    # With many slices, a predictor cannot finish while its session is near the start.
    cluster = {"predictor": True, "slice_messages": 80, "failure_timeout": "3s"}
    with RecordedRun(tmp_path, tape, Scenario(cluster=cluster)) as run:
        run.advance_to(0.02)
        send_signal([run.find_process("predictor/live/all_symbols")], signal.SIGKILL)
        pause_processes([run.find_process("predictor/sim/all_symbols")])
        finish_and_check(run)
    assert run.read_counters()["worker_restarts"] == 0
