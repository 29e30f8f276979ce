"""A served venue sends its whole feed whatever stalls, and reveals no message before it sends it."""

import struct
import time

from handmade_tape import encode_frame, encode_listing, encode_quote, encode_system_event
from harness import finish_program
from nasdaq_client import END_OF_SESSION_COUNT, MoldClient, SoupClient, fetch_snapshot
from served_venue import MARKET_OPEN, ServedVenue

SPEED = 20
FAST_SPEC_TEXT = f"engines = 1\nwindow_slices = 2\n[wall]\nspeed = {SPEED}\n"


def check_remaining_feed(venue, receiver, first_sequence):
    messages, count = [], 0
    while count != END_OF_SESSION_COUNT:
        sequence, count, packet_messages = receiver.read_packet()
        messages += receiver.request_range(first_sequence + len(messages), sequence)
        messages += packet_messages[first_sequence + len(messages) - sequence:]
    assert messages == venue.get_feed_messages("BUSY")[first_sequence - 1:]
    finish_program(venue.process)


def test_feed_is_complete_after_a_journal_stall_longer_than_its_history(tmp_path):
    with ServedVenue(tmp_path, FAST_SPEC_TEXT, duration_seconds=7 * SPEED) as venue:
        receiver = MoldClient(venue.endpoints["symbols"]["BUSY"])
        first_sequence = sum(receiver.read_packet()[:2])
        with venue.pause_nodes("journal"):
            time.sleep(6.5)
        check_remaining_feed(venue, receiver, first_sequence)


def test_venue_waits_for_an_engine_that_is_unreachable_when_the_tape_ends(tmp_path):
    fault = '[[faults.event]]\naction = "partition"\nnode = "engine-0"\ntime = "09:30:05"\nduration = "4500ms"\n'
    with ServedVenue(tmp_path, FAST_SPEC_TEXT + fault, duration_seconds=2 * SPEED) as venue:
        receiver = MoldClient(venue.endpoints["symbols"]["BUSY"])
        check_remaining_feed(venue, receiver, sum(receiver.read_packet()[:2]))


def test_snapshot_attributes_equal_references_by_instrument(tmp_path):
    venue = ServedVenue(tmp_path, '[wall]\nstart_time = "09:30"\n')
    attributed_order = struct.pack(">QcI8sI4s", 1, b"B", 100, b"OTHER   ", 200_000, b"MPID")
    (tmp_path / "tape.itch").write_bytes(
        encode_listing("09:00:00") + encode_frame("R", "09:00:00", b"OTHER".ljust(28), locate=256)
        + encode_quote("09:10:00", 1, 10, 11) + encode_frame("F", "09:20:00", attributed_order, locate=256)
        + encode_system_event("16:00:00", "M"))
    with venue:
        snapshot, _ = fetch_snapshot(venue.endpoints["symbols"]["ACME"], "TRADER", venue.read_password("TRADER"))
    assert bytes(message[0] for message in snapshot) == b"RRAAF"


def test_snapshot_of_a_time_waits_for_the_end_of_its_tick(tmp_path):
    venue = ServedVenue(tmp_path, '[wall]\nstart_time = "09:30"\ntick = "1s"\n')
    (tmp_path / "tape.itch").write_bytes(
        encode_listing("09:00:00") + encode_quote("09:30:01.1", 1, 10, 11) + encode_system_event("16:00:00", "M"))
    with venue:
        feed, password = venue.endpoints["symbols"]["ACME"], venue.read_password("TRADER")
        client = SoupClient(feed["glimpse"])
        client.send_packet(b"+time=%d" % (MARKET_OPEN + 1_100_000_000))
        client.log_in("TRADER", password, feed["session"])
        assert [client.read_message()[:1] for _ in range(4)] == [b"R", b"A", b"A", b"G"]
        assert fetch_snapshot(feed, "TRADER", password)[0] == client.messages[:-1]
