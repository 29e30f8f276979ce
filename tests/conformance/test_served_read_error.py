"""A stopped venue that cannot read its journal neither passes nor forgets a failure."""

import signal

import pytest
from harness import finish_program, read_summary
from nasdaq_client import encode_enter
from served_venue import ASK, ServedVenue


@pytest.mark.parametrize("shares, expected_status, expected_result", [(5000, 1, "failed"), (100, 3, "incomplete")])
def test_stopped_venue_keeps_a_breach_that_it_cannot_read_again(tmp_path, shares, expected_status, expected_result):
    with ServedVenue(tmp_path, "[limits]\nmax_peak_position = 100\n") as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("1", ASK, shares))
        client.read_reports(2)
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, int(expected_result == "failed"))
        venue.start_venue()
        venue.start_session()  # The gateway has now read the session.
        for name in ("journal-0", "journal-1"):
            (venue.output_directory / "journal" / name).rename(tmp_path / name)
        segments = venue.output_directory / "journal/journal-2/segments"
        segments.write_bytes(bytes(segments.stat().st_size))
        venue.process.send_signal(signal.SIGINT)
        finish_program(venue.process, expected_status)
    assert read_summary(venue.output_directory)["result"] == expected_result
