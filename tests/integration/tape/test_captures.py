"""Packet captures of MoldUDP64 as tapes."""

import gzip
import struct
import subprocess

import pytest
from harness import export_stream, generate_tape, run_program, run_spec
from nasdaq_client import add_length_prefix, split_frames

MESSAGE_COUNT, MESSAGES_PER_PACKET = 1000, 10
# The link type and the bytes before the IP header.
LINK_LAYERS = {"ethernet": (1, bytes(12) + b"\x08\0"), "vlan": (1, bytes(12) + b"\x88\xa8\0\1\x81\0\0\2\x08\0"),
               "cooked": (113, bytes(14) + b"\x08\0"), "cooked2": (276, b"\x08\0" + bytes(18)), "raw": (101, b""),
               "ipv6": (1, bytes(12) + b"\x86\xdd"), "wireless": (105, b"")}


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", MESSAGE_COUNT, 2)


def encode_packet(tape, sequence, count, session=b"SESSION001"):
    messages = split_frames(tape.read_bytes())[sequence - 1:][:count]
    return struct.pack(">10sQH", session, sequence, count) + b"".join(map(add_length_prefix, messages))


@pytest.fixture(scope="module")
def packets(tape):
    return [encode_packet(tape, first, MESSAGES_PER_PACKET) for first in range(1, MESSAGE_COUNT, MESSAGES_PER_PACKET)]


def write_capture(path, payloads, link_layer="ethernet", snapshot_length=65_535, byte_order="<"):
    link_type, link_header = LINK_LAYERS[link_layer]
    content = struct.pack(byte_order + "IHH8xII", 0xA1B2C3D4, 2, 4, snapshot_length, link_type)
    for payload in payloads:
        datagram = struct.pack(">HHH2x", 26_400, 26_400, 8 + len(payload)) + payload
        ip_header = (struct.pack(">B3xHB33x", 0x60, len(datagram), 17) if link_layer == "ipv6"
                     else struct.pack(">BxH5xB10x", 0x45, 20 + len(datagram), 17))
        frame = link_header + ip_header + datagram + b"trailer"
        captured = frame[:snapshot_length]
        content += struct.pack(byte_order + "8xII", len(captured), len(frame)) + captured
    path.write_bytes(content)
    return path


def summarize_tape(path):
    return run_program("tape", "info", path, "--json").stdout


def get_error(path):
    return run_program("tape", "info", path, expected_status=2).stderr


@pytest.mark.parametrize("link_layer", [name for name in LINK_LAYERS if name != "wireless"])
def test_every_link_layer_gives_the_messages_of_the_tape(tmp_path, tape, packets, link_layer):
    assert summarize_tape(write_capture(tmp_path / "day.pcap", packets, link_layer)) == summarize_tape(tape)


def test_big_endian_pcapng_and_compressed_captures_are_read(tmp_path, tape, packets):
    capture = write_capture(tmp_path / "big_endian", packets, byte_order=">")
    for file_format in ("pcapng", "nsecpcap"):
        subprocess.run(["editcap", "-F", file_format, capture, tmp_path / file_format], check=True)
    (tmp_path / "compressed").write_bytes(gzip.compress((tmp_path / "pcapng").read_bytes()))
    assert [summarize_tape(path) for path in tmp_path.iterdir()] == [summarize_tape(tape)] * 4


def test_duplicates_late_packets_and_other_traffic_change_no_byte(tmp_path, tape, packets):
    request, heartbeat = encode_packet(tape, 995, 50)[:20], encode_packet(tape, MESSAGE_COUNT + 1, 0)
    payloads = [b"an unrelated UDP datagram of 38 bytes.", packets[1], *packets[:5], *packets[6:], *packets[20:40],
                request, encode_packet(tape, 45, 20), heartbeat]
    capture = write_capture(tmp_path / "day.pcap", payloads)
    runs = [run_spec(tmp_path, path, '[[strategy]]\ntype = "twap"', name=path.suffix[1:], command="backtest")
            for path in (tape, capture)]
    for stream in ("feed", "reports"):
        assert export_stream(runs[0], "sim", stream, "twap") == export_stream(runs[1], "sim", stream, "twap") != b""


def test_incomplete_capture_is_refused_with_its_cause(tmp_path, tape, packets):
    path = tmp_path / "day.pcap"
    payloads_by_error = {
        "sequence numbers 51 to 70": packets[:5] + packets[7:],
        "sequence numbers 1 to 10": packets[1:],
        "sequence numbers 991 to 1000": packets[:-1] + [encode_packet(tape, MESSAGE_COUNT + 1, 0)],
        "numbers 991 to 1000": packets[:-1] + [packets[-1][:100]],
        "sessions 'SESSION001' and 'SESSION002'": packets + [encode_packet(tape, 1, 1, b"SESSION002")],
        "no ITCH 5.0 messages": [b"other"],
    }
    for expected, payloads in payloads_by_error.items():
        assert expected in get_error(write_capture(path, payloads))
    assert "snapshot length" in get_error(write_capture(path, packets, snapshot_length=96))
    assert "link type 105" in get_error(write_capture(path, packets, "wireless"))
    path.write_bytes(write_capture(path, packets).read_bytes()[:-1])
    assert "truncated dump file" in get_error(path)
