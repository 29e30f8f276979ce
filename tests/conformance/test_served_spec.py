"""How `lomond serve` checks its spec."""

import gzip

import pytest
from handmade_tape import encode_frame, encode_listing, encode_quote, encode_system_event
from harness import run_program, write_spec
from served_venue import ServedVenue


@pytest.mark.parametrize("settings", ['type = "observer"\nsymbols = ["ABSENT"]', 'library = "absent.so"'],
                         ids=["symbol", "library"])
def test_ignores_an_invalid_strategy(tmp_path, settings):
    with ServedVenue(tmp_path, f"[[strategy]]\n{settings}\n", duration_seconds=60) as venue:
        venue.start_session()


def test_reports_a_start_time_after_the_end_of_a_tape_above_256_mib(tmp_path):
    tape = tmp_path / "day.itch.gz"
    mebibyte = gzip.compress(encode_frame("Z", "09:00:00", bytes(1011)) * 1024)
    tape.write_bytes(gzip.compress(encode_listing("08:00:00") + encode_quote("08:00:00", 1, 10, 11)) + mebibyte * 260)
    spec, output_directory = write_spec(tmp_path, tape, 'wall.start_time = "21:30"\ncluster.slice_messages = 8192\n')
    errors = run_program("serve", spec, "--output", output_directory, expected_status=2).stderr
    assert "'start_time' is 21:30" in errors


def test_interval_without_a_message_is_not_called_the_end_of_the_tape(tmp_path):
    (tmp_path / "day.itch").write_bytes(
        encode_listing("09:00:00") + encode_system_event("09:30:00", "Q") + encode_system_event("16:00:00", "M"))
    spec, output_directory = write_spec(tmp_path, "day.itch", 'wall = { start_time = "10:00", end_time = "10:00:01" }')
    result = run_program("serve", spec, "--output", output_directory, expected_status=2)
    assert "the tape's last message before [wall] 'end_time' is at 09:30:00" in result.stderr
