"""Tapes whose timestamps go back."""

import json

import pytest
from handmade_tape import encode_deletes, encode_hidden_trade, encode_listing, encode_quote
from harness import read_summary, run_program, write_spec
from report_page import evaluate_script

TWAP = '[[strategy]]\ntype = "twap"\n'


def write_tape(directory, *trade_times):
    """The trades have the message indices from 3 on."""
    (directory / "day.itch").write_bytes(
        encode_listing("09:30:00") + encode_quote("09:30:00", 1, 9.99, 10.01)
        + b"".join(encode_hidden_trade(time, 100, 10) for time in trade_times) + encode_deletes("09:30:01", 1, 2))
    return directory / "day.itch"


@pytest.mark.parametrize("command", ["run", "backtest", "tape info"])
@pytest.mark.parametrize("late_time, next_time", [("15:59:00", "09:30:00.5"), ("23:59:59", "00:00:01")])
def test_large_regression_is_refused_and_names_both_messages(tmp_path, command, late_time, next_time):
    tape = write_tape(tmp_path, late_time, next_time)
    spec, run = write_spec(tmp_path, tape, TWAP)
    arguments = ["tape", "info", tape] if command == "tape info" else [command, spec, "--output", run]
    errors = run_program(*arguments, expected_status=2).stderr
    assert f"message index 4: the timestamp {next_time}" in errors
    assert f"the timestamp {late_time}.000000000 of message index 3" in errors


def test_late_timestamps_do_not_pass_for_the_end_time(tmp_path):
    # They fill more than one of the reader's blocks.
    tape = write_tape(tmp_path, *["15:59:00"] * 10_000)
    spec, run = write_spec(tmp_path, tape, 'clock = "wall"\n[wall]\nend_time = "09:30:02"\n' + TWAP)
    errors = run_program("run", spec, "--output", run, expected_status=2).stderr
    assert "message index 10003: the timestamp 09:30:01" in errors


def test_small_regressions_are_counted(tmp_path):
    tape = write_tape(tmp_path, "09:30:00.5", "09:30:00.499", "09:30:00.498", "09:30:00.5")
    information = json.loads(run_program("tape", "info", tape, "--json").stdout)
    assert (information["raised_timestamp_count"], information["max_timestamp_regression"]) == (2, 2_000_000)
    assert b"Raised timestamps 2, by at most 2ms" in run_program("tape", "info", tape).stdout
    spec, run = write_spec(tmp_path, tape, TWAP)
    run_program("run", spec, "--output", run)
    assert read_summary(run)["run"]["raised_timestamp_count"] == 2
    assert "raised to the highest before them: 2." in evaluate_script(run, tmp_path, "return document.body.innerText;")
