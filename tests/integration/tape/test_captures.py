"""Packet captures of MoldUDP64 as tapes."""

import gzip
import struct
import subprocess

import pytest
from handmade_capture import (CLIENT, CLIENT_REQUESTS, FEED_A, FEED_B, LINK_LAYERS, OTHER_PORT, SERVER, encode_frame,
                              encode_frames, encode_packet, write_capture, write_frames, write_records)
from harness import export_stream, generate_tape, run_program, run_spec
from nasdaq_client import add_length_prefix

MESSAGE_COUNT, MESSAGES_PER_PACKET = 1000, 10


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", MESSAGE_COUNT, 2)


@pytest.fixture(scope="module")
def packets(tape):
    return [encode_packet(tape, first, MESSAGES_PER_PACKET) for first in range(1, MESSAGE_COUNT, MESSAGES_PER_PACKET)]


def encode_pcapng_section(payloads, packet_block_type, byte_order):
    def encode_block(block_type, body):
        body += bytes(-len(body) % 4)
        size = struct.pack(byte_order + "I", len(body) + 12)
        return struct.pack(byte_order + "I", block_type) + size + body + size

    blocks = [encode_block(0x0A0D0D0A, struct.pack(byte_order + "IHHq", 0x1A2B3C4D, 1, 0, -1)),
              encode_block(1, struct.pack(byte_order + "H6x", 1)), encode_block(0xBAD, b"custom block")]
    for frame in encode_frames(payloads):
        size = struct.pack(byte_order + "I", len(frame))
        blocks.append(encode_block(packet_block_type, (bytes(12) + size) * (packet_block_type != 3) + size + frame))
    return b"".join(blocks)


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


@pytest.mark.parametrize("payload_size", [0, 12, 20, 21])
def test_truncated_last_packet_is_a_gap(tmp_path, packets, payload_size):
    *frames, last_frame = encode_frames(packets)
    frames.append(last_frame[:last_frame.index(packets[-1]) + payload_size])
    assert "sequence numbers 991 to" in get_error(write_frames(tmp_path / "day.pcap", frames))


@pytest.mark.parametrize("count", [0, 0xFFFF], ids=["heartbeat", "end_of_session"])
def test_truncated_duplicate_before_a_stated_end_is_no_gap(tmp_path, tape, packets, count):
    frames = encode_frames(packets)
    frames += [frames[-1][:54], encode_frame(struct.pack(">10sQH", b"SESSION001", MESSAGE_COUNT + 1, count))]
    assert summarize_tape(write_frames(tmp_path / "day.pcap", frames)) == summarize_tape(tape)


@pytest.mark.parametrize("records, has_gap", [
    ("A0 B0 B1 A2t", True), ("A0 B0 A2t B1", True), ("A0 A2t A1", True), ("A0 A2t R1", True),
    ("A0 B0 A1t B1 A2", False), ("A0 B0 A1t B1 B2h", False), ("A0 A2 R1 R1t", False), ("A0 A0t A1 A2 A3h", False),
    ("A0 A3t A1", True), ("A0 A2t A1h A1", True), ("A2t A0 A1", True), ("A0 A1 B2t", True), ("B2t A0 A1", True),
    ("A2b A0 A1", True), ("A0 A1 B2b", True), ("A0 A1 B1b", False), ("A0 B0t B1 A1", False), ("A0 A1 B1t A2h", False)])
def test_truncated_header_is_a_gap_unless_a_later_packet_bounds_it(tmp_path, packets, records, has_gap):
    result = run_program("tape", "info", write_records(tmp_path, packets, records), expected_status=2 * has_gap)
    assert not has_gap or "sequence numbers 21 to" in result.stderr


@pytest.mark.parametrize("records", ["A0 A3t A1 A2", "A0 A0t A1 A2", "A0 A3t A2 A1", "A0 B0 A3t A2 B1 A1"])
def test_truncated_header_before_reordered_packets_is_a_gap(tmp_path, packets, records):
    assert "sequence numbers 31 to" in get_error(write_records(tmp_path, packets, records))


@pytest.mark.parametrize("frame_size", [4, 14, 30, 36, 40])
def test_last_frame_that_is_truncated_before_its_payload_is_a_gap(tmp_path, packets, frame_size):
    frames = encode_frames(packets[:3])
    frames[-1] = frames[-1][:frame_size]
    assert "sequence numbers 21 to" in get_error(write_frames(tmp_path / "day.pcap", frames))


def test_truncated_packets_of_other_traffic_are_no_gap_in_an_excerpt(tmp_path, packets):
    other_frame, tcp_frame = encode_frame(b"other" * 10, OTHER_PORT), encode_frame(packets[2])
    ipv6_frame = encode_frame(packets[2], link_layer="ipv6")
    other_frames = [other_frame[:54], other_frame[:70], tcp_frame[:23] + b"\6" + tcp_frame[24:30],
                    ipv6_frame[:20] + b"\6" + ipv6_frame[21:54]]
    path = write_frames(tmp_path / "day.pcap", other_frames + encode_frames(packets[:2]) + other_frames)
    assert summarize_tape(path) == summarize_tape(write_capture(tmp_path / "intact.pcap", packets[:2]))


def test_truncated_header_of_a_redundant_channel_is_no_gap_in_a_whole_day(tmp_path, tape, packets):
    frames = [encode_frame(packets[0], FEED_B), encode_frame(packets[1], FEED_B)[:54], *encode_frames(packets)]
    assert summarize_tape(write_frames(tmp_path / "day.pcap", frames)) == summarize_tape(tape)


def test_retransmission_of_an_unknown_message_type_fills_a_gap(tmp_path, tape, packets):
    unknown_packet = struct.pack(">10sQH", b"SESSION001", MESSAGE_COUNT + 1, 1) + add_length_prefix(b"Z" + bytes(13))
    frames = encode_frames([*packets, encode_packet(tape, MESSAGE_COUNT + 2, 0)])
    original, retransmitted = (
        summarize_tape(write_frames(tmp_path / "day.pcap", [*frames, encode_frame(unknown_packet, destination)]))
        for destination in (FEED_A, CLIENT))
    assert retransmitted == original


@pytest.mark.parametrize("header_type", [0, 43, 44, 51, 60])
def test_ipv6_extension_header_is_skipped(tmp_path, tape, packets, header_type):
    frames = [frame[:20] + bytes([header_type]) + frame[21:54] + struct.pack("B7x", 17) + frame[54:]
              for frame in encode_frames(packets, link_layer="ipv6")]
    assert summarize_tape(write_frames(tmp_path / "day.pcap", frames)) == summarize_tape(tape)


def test_duplicate_is_compared_after_millions_of_small_messages(tmp_path):
    def encode_events(sequence, code):
        return struct.pack(">10sQH", b"SESSION001", sequence, 4000) + add_length_prefix(b"S" + bytes(10) + code) * 4000

    capture = write_capture(tmp_path / "day.pcap", [])
    header_size = capture.stat().st_size
    with capture.open("ab") as file:
        for sequence, code in [*((sequence, b"Q") for sequence in range(1, 8_400_000, 4000)), (1, b"M")]:
            part = write_capture(tmp_path / "part.pcap", [encode_events(sequence, code)])
            file.write(part.read_bytes()[header_size:])
    assert "differ at sequence number 1;" in get_error(capture)
    capture.unlink()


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


def test_merged_and_concatenated_pcapng_files_are_read(tmp_path, tape, packets):
    parts = [write_capture(tmp_path / "first", packets[::2]),
             write_capture(tmp_path / "second", packets[1::2], "cooked2", snapshot_length=2000),
             write_capture(tmp_path / "third", [b"other"], "wireless")]
    subprocess.run(["mergecap", "-F", "pcapng", "-w", tmp_path / "merged", *parts], check=True)
    assert summarize_tape(tmp_path / "merged") == summarize_tape(tape)

    path = tmp_path / "sections"
    content = (encode_pcapng_section(packets[:30], 6, ">") + encode_pcapng_section(packets[30:60], 3, "<")
               + encode_pcapng_section(packets[60:], 2, ">"))
    path.write_bytes(content)
    assert summarize_tape(path) == summarize_tape(tape)
    path.write_bytes(content[:-1] + b"\xff")
    assert "does not end with its size" in get_error(path)


def test_other_protocols_with_the_same_session_name_are_ignored(tmp_path, tape, packets):
    def encode_other(sequence, *messages):
        blocks = b"".join(map(add_length_prefix, messages))
        return struct.pack(">10sQH", b"SESSION001", sequence, len(messages)) + blocks

    quotes = encode_frames([encode_other(1, b"Q" + bytes(33)), packets[1], encode_other(5000)], FEED_B)
    trades = encode_frames([encode_other(1, b"T" + bytes(40)), encode_other(1001, b"T" + bytes(40))], OTHER_PORT)
    path = write_frames(tmp_path / "day.pcap", trades + quotes + encode_frames(packets))
    assert summarize_tape(path) == summarize_tape(tape)
    assert "numbers 11 to 20" in get_error(write_frames(path, quotes + encode_frames(packets[:1] + packets[2:])))


def test_redundant_channels_and_retransmissions_fill_gaps(tmp_path, tape, packets):
    incomplete = packets[:5] + packets[6:]
    request = encode_frame(packets[5][:20], SERVER, source=CLIENT_REQUESTS)
    largest_request = encode_frame(packets[5][:18] + b"\xff\xff", SERVER, source=CLIENT_REQUESTS)
    retransmission = encode_frame(packets[5], CLIENT_REQUESTS)
    for frames in (encode_frames(incomplete) + encode_frames([encode_packet(tape, 45, 20)], FEED_B),
                   encode_frames(incomplete) + [retransmission],
                   encode_frames(incomplete, CLIENT) + [request, retransmission],
                   encode_frames(incomplete, CLIENT) + [largest_request, retransmission]):
        assert summarize_tape(write_frames(tmp_path / "day.pcap", frames)) == summarize_tape(tape)


@pytest.mark.parametrize("first, second", [(FEED_A, FEED_B), (FEED_A, OTHER_PORT), (CLIENT, CLIENT_REQUESTS)])
def test_itch_channels_with_one_session_name_are_not_spliced(tmp_path, packets, first, second):
    other_messages = packets[1][:20] + packets[7][20:]
    for payloads, expected in (([packets[0], other_messages], "differ at sequence number 11"),
                               (packets[50:], "have no common message")):
        frames = encode_frames(packets[:50], first) + encode_frames(payloads, second)
        error = get_error(write_frames(tmp_path / "day.pcap", frames))
        assert f"to {first[0]} port {first[1]} and to {second[0]} port {second[1]}, which {expected}" in error
