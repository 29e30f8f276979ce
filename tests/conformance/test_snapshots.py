"""The content of GLIMPSE snapshots beyond the book."""

import struct

import pytest
from harness import wait_until
from nasdaq_client import SoupClient, add_length_prefix, fetch_snapshot, pad_text
from served_venue import LOCATES, PASSIVE_PRICE, ServedVenue

SYMBOL = pad_text("CALM", 8)


def encode_attributed_order(reference, shares, mpid):
    return b"F" + struct.pack(">QcI8sI4s", reference, b"B", shares, SYMBOL, PASSIVE_PRICE, mpid)


# Each is the type and the fields after the header.
ADDED_MESSAGES = [
    b"Y" + SYMBOL + b"0", b"N" + SYMBOL + b"B", b"h" + SYMBOL + b"BH", b"h" + SYMBOL + b"XH", b"Y" + SYMBOL + b"1",
    encode_attributed_order(11, 300, b"KEEP"), encode_attributed_order(12, 100, b"MOVE"),
    encode_attributed_order(13, 100, b"FILL"), b"X" + struct.pack(">QI", 11, 100),
    b"U" + struct.pack(">QQII", 12, 14, 500, PASSIVE_PRICE), b"E" + struct.pack(">QIQ", 13, 100, 10**6),
]
EXPECTED_DETAILS = [
    *ADDED_MESSAGES[1:5], encode_attributed_order(11, 200, b"KEEP"), encode_attributed_order(14, 500, b"MOVE")]


@pytest.fixture(scope="module")
def venue(tmp_path_factory):
    directory = tmp_path_factory.mktemp("venue")
    venue = ServedVenue(directory, "engines = 2\ncheckpoint_slices = 1\n")
    messages = venue.tape_messages
    indices = range(20, 20 + 15 * len(ADDED_MESSAGES), 15)
    for index, message in [*zip(indices, ADDED_MESSAGES), (-5, b"Y" + SYMBOL + b"2")]:
        header = message[:1] + struct.pack(">H", LOCATES["CALM"]) + messages[index - 1][3:11]
        messages.insert(index, header + message[1:])
    (directory / "tape.itch").write_bytes(b"".join(map(add_length_prefix, messages)))
    with venue:
        yield venue


def test_snapshot_has_statuses_and_attribution_across_an_engine_crash(venue):
    def fetch_details():
        feed = venue.endpoints["symbols"]["CALM"]
        snapshot, next_sequence = fetch_snapshot(feed, "TRADER", venue.read_password("TRADER"))
        if next_sequence < len(venue.get_feed_messages("CALM")):
            return None
        return [message[:1] + message[11:] for message in snapshot]

    assert wait_until(fetch_details)[4:] == EXPECTED_DETAILS
    venue.kill_nodes("engine")
    assert wait_until(fetch_details)[4:] == EXPECTED_DETAILS


def test_blank_session_selects_the_first_session_of_each_engine(venue):
    for feed in (venue.endpoints["market_wide"], venue.endpoints["symbols"]["CALM"]):
        client = SoupClient(feed["glimpse"]).log_in("TRADER", venue.read_password("TRADER"), "")
        assert client.session == feed["session"]
        client.close()
