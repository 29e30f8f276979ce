"""A capture that lacks its last message is refused."""

import struct

from expected_failure import check_setup, expect_failure
from handmade_tape import encode_system_event
from harness import run_program


def encode_record(channel_index, sequence, snapshot_length=None):
    payload = struct.pack(">10sQH", b"SESSION001", sequence, 1) + encode_system_event("09:30:00", "OSQ"[sequence - 1])
    datagram = struct.pack(">HHH2x", 26_400, 26_400, 8 + len(payload)) + payload
    ip_header = struct.pack(">BxH5xB2x8B", 0x45, 20 + len(datagram), 17, 192, 0, 2, 1, 233, 252, 0, channel_index)
    frame = bytes(12) + b"\x08\0" + ip_header + datagram
    return struct.pack("<8xII", len(frame[:snapshot_length]), len(frame)) + frame[:snapshot_length]


@expect_failure("a packet without its sequence number is taken for the one that its channel has lost")
def test_truncated_last_header_after_a_loss_is_a_gap(tmp_path):
    capture = tmp_path / "day.pcap"
    content = (struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 65_535, 1)
               + encode_record(1, 1) + encode_record(2, 1) + encode_record(2, 2))
    capture.write_bytes(content)
    with check_setup():
        run_program("tape", "info", capture)
    capture.write_bytes(content + encode_record(1, 3, snapshot_length=54))
    run_program("tape", "info", capture, expected_status=2)
