"""`lomond import` on captures with reordering, reconnects, other traffic and holes."""

import gzip
import random
import subprocess

import pytest
from harness import run_program
from order_capture import (CLIENT, DAY_FILLS, DAY_TAPE, PASSWORD, VENUE, Connection, ImportedRun, Session,
                           encode_capture, make_day_session, merge_packets, to_nanoseconds)


def check_day(run):
    assert run.list_fills("production") == run.list_fills("sim") == DAY_FILLS
    assert (run.login["order_message_count"], run.login["report_count"], run.summary["warnings"]) == (5, 8, [])


@pytest.mark.parametrize("has_handshake", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_split_repeated_overlapping_and_reordered_segments_change_nothing(tmp_path, has_handshake, seed):
    generator = random.Random(seed)
    packets = make_day_session().encode_packets(7, has_handshake)
    packets += generator.sample(make_day_session().encode_packets(19, has_handshake), 20)
    packets.sort(key=lambda packet: (packet[0], len(packet[2]) > 40, generator.random()))
    check_day(ImportedRun(tmp_path, packets, DAY_TAPE))


@pytest.mark.parametrize("file_format", ["pcapng", "pcap"])
def test_compressed_capture_of_wireshark_has_the_same_times(tmp_path, file_format):
    (tmp_path / "original").write_bytes(encode_capture(merge_packets(make_day_session())))
    subprocess.run(["editcap", "-F", file_format, tmp_path / "original", tmp_path / "converted"], check=True)
    run = ImportedRun(tmp_path, gzip.compress((tmp_path / "converted").read_bytes()), DAY_TAPE)
    check_day(run)
    assert (run.summary["order_delay"]["max"], run.summary["are_clocks_synchronized"]) == (30_000, True)


def split_day(sequence, port):
    """The first connection ends after the fill, which is report 3. The second starts with report `sequence`."""
    first, second = make_day_session(), Session(3.5, sequence=sequence, port=port, first_byte=77_000)
    reports = [packet for _, _, packet in first.messages if packet[2:3] == b"S"]
    second.messages += [(to_nanoseconds(3.6), VENUE, packet) for packet in reports[sequence - 1:3]]
    second.send_replace(3.7, "first", "second", 200, 9.96)
    second.messages += [message for message in first.messages if message[0] > to_nanoseconds(3.5)]
    first.messages = [message for message in first.messages if message[0] < to_nanoseconds(3.5)]
    return first, second


@pytest.mark.parametrize("sequence, port, has_handshake", [(1, 40_001, True), (4, 40_000, True), (2, 40_000, False)])
def test_reconnect_repeats_no_order_or_report(tmp_path, sequence, port, has_handshake):
    run = ImportedRun(tmp_path, merge_packets(*split_day(sequence, port), has_handshake=has_handshake), DAY_TAPE)
    check_day(run)
    assert [run.login[f"{name}_count"] for name in ("connection", "repeated_report", "repeated_order_message")] == [
        2, 4 - sequence, 1]


@pytest.mark.parametrize("sequence, expected_status", [(2, 0), (4, 2)])
def test_later_connection_fills_a_hole_in_the_reports_only_if_it_repeats_them(tmp_path, sequence, expected_status):
    first, second = (connection.encode_packets() for connection in split_day(sequence, 40_001))
    first = [packet for packet in first if packet[2][42:44] != b"SU"]
    run = ImportedRun(tmp_path, first + second, DAY_TAPE, expected_status)
    if expected_status == 0:
        check_day(run)
        assert run.summary["report_delay"]["max"] == 50_000
    else:
        assert "a hole: the reports of login 'DESK1' with the sequence numbers 2 to 3 are missing" in run.errors


@pytest.mark.parametrize("has_handshake", [True, False])
def test_every_missing_segment_is_named(tmp_path, has_handshake):
    packets = make_day_session().encode_packets(has_handshake=has_handshake)
    # Nothing reveals a missing last packet.
    for index in (index for index, packet in enumerate(packets[:-1]) if len(packet[2]) > 40):
        errors = ImportedRun(tmp_path, packets[:index] + packets[index + 1:], DAY_TAPE, expected_status=2).errors
        assert "has a hole" in errors and "192.0.2.1 port 40000" in errors and PASSWORD.decode() not in errors
        assert not (tmp_path / "imported").exists()


@pytest.mark.parametrize("make_capture, expected_text", [
    (lambda packets: encode_capture(packets[8:]), "has OUCH messages from 2019-12-30 15:00:03.000050 UTC on, but no"),
    (lambda packets: encode_capture([packet for packet in packets if packet[1] == CLIENT]), "bytes of the reports"),
    (lambda packets: encode_capture(packets, snapshot_length=96), "its snapshot length has truncated packets"),
    (lambda packets: encode_capture(packets)[:-10], "truncated dump file"),
    (lambda packets: encode_capture(packets).replace(b"SE\0\0", b"Se\0\0"), "DESK1 with sequence number 3: unsupp"),
    (lambda packets: encode_capture(packets).replace(b"UOfirst", b"UOother"), "lacks the order with token 'first'"),
    (lambda packets: encode_capture(packets).replace(b"UXsecond", b"?Xsecond"), "login 'DESK1' from 192.0.2.1"),
    (lambda packets: encode_capture([]), "no SoupBinTCP login that sent an OUCH Enter Order"),
    (lambda packets: DAY_TAPE, "not a pcap or pcapng file"),
])
def test_unusable_capture_is_refused_with_its_cause(tmp_path, make_capture, expected_text):
    capture = make_capture(merge_packets(make_day_session()))
    assert expected_text in ImportedRun(tmp_path, capture, DAY_TAPE, expected_status=2).errors


def test_other_traffic_and_rejected_logins_are_ignored(tmp_path):
    shell, snapshot, rejected = Connection(port=1), Connection(port=2), Connection(username="hunter", port=3)
    shell.messages = [(to_nanoseconds(1), direction, b"SSH-2.0-OpenSSH\r\n") for direction in (CLIENT, VENUE)]
    snapshot.messages[1] = (*snapshot.messages[1][:2], snapshot.messages[1][2].replace(b"SESSION001", b"SNAPSHOT01"))
    snapshot.add_packet(to_nanoseconds(1), VENUE, b"S" + DAY_TAPE[2:14])
    rejected.messages[1] = (*rejected.messages[1][:2], b"\0\2JA")
    run = ImportedRun(tmp_path, merge_packets(make_day_session(), shell, snapshot, rejected), DAY_TAPE)
    check_day(run)
    assert [login["name"] for login in run.summary["logins"]] == ["DESK1"]


def test_mutated_capture_gives_a_run_or_an_error(tmp_path):
    generator, capture = random.Random(0), encode_capture(merge_packets(make_day_session()))
    (tmp_path / "day.itch").write_bytes(DAY_TAPE)
    statuses = set()
    for index in range(60):
        content = bytearray(capture)
        for _ in range(2):
            content[generator.randrange(len(content))] = generator.choice([0, 1, 0x7F, 0xFF, *b"AUXCEMJ"])
        (tmp_path / "orders.pcap").write_bytes(content)
        statuses.add(run_program("import", "--orders", tmp_path / "orders.pcap", "--tape", tmp_path / "day.itch",
                                 "--output", tmp_path / str(index), expected_status=None).returncode)
    assert statuses == {0, 2}
