"""MoldUDP64, re-requests and GLIMPSE, as an outside client uses them."""

import random
from concurrent.futures import ThreadPoolExecutor

from nasdaq_client import MoldClient, build_book, fetch_snapshot


def receive_messages(receiver, first_sequence, message_count, is_lost=lambda sequence: False):
    messages = []
    while len(messages) < message_count:
        sequence, _, packet_messages = receiver.read_packet()
        if not is_lost(sequence):
            messages += receiver.request_range(first_sequence + len(messages), sequence)
            messages += packet_messages[first_sequence + len(messages) - sequence:]
    return messages[:message_count]


def test_prints_the_endpoints(venue):
    for entry in (
        venue.endpoints["order_entry"]["User0"],
        venue.endpoints["market_wide"],
        venue.endpoints["symbols"]["BUSY"],
    ):
        assert all(str(value) in venue.banner for value in entry.values())


def test_snapshot_joins_the_live_feed_across_an_engine_crash(venue):
    feed = venue.endpoints["symbols"]["BUSY"]
    expected = venue.get_feed_messages("BUSY")
    receiver = MoldClient(feed)
    while receiver.read_packet()[0] < 40:
        pass
    snapshot, next_sequence = fetch_snapshot(feed, "User0", venue.read_password("User0"))
    assert [message[:1] for message in snapshot[:2]] == [b"R", b"H"]
    assert next_sequence >= 40 and build_book(snapshot) == build_book(expected[: next_sequence - 1])
    venue.kill_nodes("engine")
    assert receive_messages(receiver, next_sequence, 100) == expected[next_sequence - 1:][:100]


def test_receivers_recover_from_independent_and_correlated_loss(venue):
    receivers = [MoldClient(venue.endpoints["symbols"]["BUSY"]) for _ in range(24)]
    first_sequence = receivers[-1].read_packet()[0]

    def receive_with_loss(index):
        seed = index % 2 * index  # Half of the receivers lose the same packets.
        return receive_messages(
            receivers[index], first_sequence, 150, lambda sequence: random.Random(f"{seed} {sequence}").random() < 0.3
        )

    with ThreadPoolExecutor(len(receivers)) as pool:
        for messages in pool.map(receive_with_loss, range(len(receivers))):
            assert messages == venue.get_feed_messages("BUSY")[first_sequence - 1:][:150]
