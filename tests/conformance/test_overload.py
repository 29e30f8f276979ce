"""Under overload, every order gets an explicit answer in order, and cancels work."""

import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import run_program, wait_until
from nasdaq_client import encode_cancel, encode_enter, split_frames
from served_venue import ASK, PASSIVE_PRICE, ServedVenue

THROTTLE_RATE, THROTTLE_BURST = 100, 50
THROTTLE_REASON, OVERLOAD_REASON, OPEN_ORDER_LIMIT_REASON = "t", "a", "n"
# The throttle takes precedence over overload, so the shared venue's never engages.
SPEC_TEXT = "[venue]\nthrottle_burst = 1_000_000\n"


def encode_orders(count):
    return [encode_enter(str(index), PASSIVE_PRICE) for index in range(count)]


def read_answers(client, order_count):
    """Reads the answers to encode_orders and to a cancel of order 0."""
    *answers, canceled = client.read_reports(order_count + 1)
    assert [answer.token for answer in answers] == [str(index) for index in range(order_count)]
    assert (canceled.type, canceled.token, canceled.reason) == ("C", "0", "U")
    return answers


@contextmanager
def send_heartbeats(client):
    """The gateway disconnects a client that sends nothing for 15 s."""
    stop_event = threading.Event()

    def send_until_stopped():
        while not stop_event.wait(1):
            client.send_packet(b"R")

    with ThreadPoolExecutor() as pool:
        sender = pool.submit(send_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
    sender.result()


def count_outcomes(answers):
    return Counter(answer.reason if answer.type == "J" else answer.type for answer in answers)


def read_gateway_memory(venue):
    status = Path(f"/proc/{venue.find_pids('gateway')[0]}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) * 1024


def test_ten_times_the_throttle_gets_rejects_in_order(tmp_path):
    order_count = 20 * THROTTLE_RATE
    limits = f"[venue]\nthrottle_rate = {THROTTLE_RATE}\nthrottle_burst = {THROTTLE_BURST}\n"
    with ServedVenue(tmp_path, limits, duration_seconds=120) as venue:
        client = venue.start_session()
        for message in [*encode_orders(order_count), encode_cancel("0")]:
            client.send_messages(message)
            time.sleep(1 / (10 * THROTTLE_RATE))
        answers = read_answers(client, order_count)
    outcomes = count_outcomes(answers)
    assert set(outcomes) == {"A", THROTTLE_REASON}
    elapsed_seconds = (answers[-1].timestamp - answers[0].timestamp) / 1e9
    assert THROTTLE_BURST <= outcomes["A"] <= THROTTLE_BURST + THROTTLE_RATE * elapsed_seconds


@pytest.mark.parametrize("stalled_role", ["engine", "journal"])
def test_flood_beyond_capacity_gets_journalled_rejects(venue, username, client, stalled_role):
    order_count = 80_000
    previous_count = venue.read_counter("overload_rejects")
    messages = [*encode_orders(order_count), encode_cancel("0")]
    with ThreadPoolExecutor() as pool, venue.pause_nodes(stalled_role):
        sender = pool.submit(client.send_messages, *messages)
        wait_until(lambda: venue.read_counter("overload_rejects") > previous_count)
    sender.result()
    assert set(count_outcomes(read_answers(client, order_count))) == {"A", OPEN_ORDER_LIMIT_REASON, OVERLOAD_REASON}
    venue.kill_nodes("gateway")
    resumed = venue.log_in(username)
    assert [resumed.read_message() for _ in client.messages] == client.messages
    # Reading the inputs checks the stream's digest mark.
    # The venue is running, so the session may get further records.
    result = run_program("export", f"{venue.output_directory}:live", "--stream", "inputs", "--format", "raw",
                         "--strategy", username, expected_status=3)
    assert "may have further records" in result.stderr
    assert split_frames(result.stdout) == client.messages


def test_client_that_stops_reading_affects_no_other(venue, client, unused_usernames):
    order_count = 400_000  # The answers exceed the socket buffers.
    with send_heartbeats(client):
        messages = [*encode_orders(order_count), encode_cancel("0")]
    previous_count, previous_memory = venue.read_counter("order_messages"), read_gateway_memory(venue)
    client.send_messages(*messages)
    with send_heartbeats(client):
        wait_until(lambda: venue.read_counter("order_messages") > previous_count + order_count)

        other = venue.start_session(next(unused_usernames))
        other.send_messages(encode_enter("other", ASK))
        assert [report.type for report in other.read_reports(2)] == ["A", "E"]
        assert read_gateway_memory(venue) - previous_memory < 64 << 20
        read_answers(client, order_count)


def test_overload_is_no_difference_of_order_messages(tmp_path):
    orders, batch_size = encode_orders(60_000), 10_000
    with ServedVenue(tmp_path / "idle", SPEC_TEXT) as venue:
        client = venue.start_session()
        for start in range(0, len(orders), batch_size):
            client.send_messages(*orders[start:start + batch_size])
            assert OVERLOAD_REASON not in count_outcomes(client.read_reports(batch_size))
        venue.interrupt_venue()
    with ServedVenue(tmp_path / "overloaded", 'failure_timeout = "60s"\n' + SPEC_TEXT) as venue:
        client = venue.start_session()
        with ThreadPoolExecutor() as pool, venue.pause_nodes("journal"):
            sender = pool.submit(client.send_messages, *orders)
            wait_until(lambda: venue.read_counter("overload_rejects") > 0)
        sender.result()
        assert OVERLOAD_REASON in count_outcomes(client.read_reports(len(orders)))
        venue.interrupt_venue()
    result = run_program("diff", f"{tmp_path}/idle/run:live", f"{tmp_path}/overloaded/run:live", "--orders")
    assert b"Nor were the display options" in result.stdout
