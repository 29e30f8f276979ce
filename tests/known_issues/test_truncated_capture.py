"""A capture that lacks messages gives status 2."""

from expected_failure import check_setup, expect_failure
from handmade_capture import encode_packet, write_records
from harness import generate_tape, run_program


@expect_failure("a packet that is truncated in its header counts as the copy of the gap at its position")
def test_truncated_last_packet_at_a_gap_that_another_channel_fills_is_reported(tmp_path):
    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 1000, 2)
        packets = [encode_packet(tape, sequence, 10) for sequence in (1, 11, 21, 31)]
        run_program("tape", "info", write_records(tmp_path, packets, "A0 B0 B1 A2"))
        # Channel A lacks packet 1. The only copy of packet 3 is early and truncated.
        result = run_program("tape", "info", write_records(tmp_path, packets, "A0 B0 A3t B1 A2"), expected_status=None)
        assert result.returncode in (0, 2), result.stderr
    assert "sequence numbers 31 to" in result.stderr
