"""An order's answer depends neither on TCP batching nor on a stall of the venue."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import export_stream, finish_program, read_summary, run_program, wait_until
from nasdaq_client import END_OF_SESSION_COUNT, MoldClient, encode_cancel, encode_enter, encode_replace, split_frames
from served_venue import PASSIVE_PRICE, ServedVenue

THROTTLE_RATE = 100
SPEC_TEXT = f"[venue]\nthrottle_rate = {THROTTLE_RATE}\nthrottle_burst = 10\n"


def test_token_of_an_ignored_replace_is_unused_within_one_write(venue, username, client):
    client.send_messages(
        encode_enter("old", PASSIVE_PRICE), encode_cancel("old"), encode_replace("old", "new", PASSIVE_PRICE, 100),
        encode_enter("new", PASSIVE_PRICE), encode_replace("new", "used", PASSIVE_PRICE, 100),
        encode_enter("used", PASSIVE_PRICE), encode_cancel("used"))
    assert [(report.type, report.token) for report in client.read_reports(5)] == [
        ("A", "old"), ("C", "old"), ("A", "new"), ("U", "used"), ("C", "used")]
    venue.kill_nodes("gateway")
    resumed = venue.log_in(username, sequence=0)
    resumed.send_messages(*(encode_enter(token, PASSIVE_PRICE) for token in ("new", "used", "last")))
    assert resumed.read_reports(1)[0].token == "last"


@pytest.mark.parametrize("node", ["engine-0", "gateway-0"])
def test_stall_does_not_throttle_a_client_at_half_its_rate(tmp_path, node):
    faults = "".join(f'[[faults.event]]\naction = "pause"\nnode = "{node}"\ntime = "09:30:0{second}"\n'
                     'duration = "500ms"\n' for second in (1, 2))
    order_count = 3 * THROTTLE_RATE // 2
    with ServedVenue(tmp_path, "engines = 1\n" + SPEC_TEXT + faults, duration_seconds=120) as venue:
        client = venue.start_session()
        for index in range(order_count):
            client.send_messages(encode_enter(str(index), PASSIVE_PRICE))
            time.sleep(2 / THROTTLE_RATE)
        assert {report.type for report in client.read_reports(order_count)} == {"A"}


def test_stall_of_20_ms_does_not_throttle_a_client_at_half_its_rate(tmp_path):
    order_count = 20
    spec_text = "engines = 1\n[venue]\nthrottle_rate = 2000\nthrottle_burst = 10\n"
    with ServedVenue(tmp_path, spec_text, duration_seconds=120) as venue:
        client = venue.start_session()
        for stall_index in range(5):
            with venue.pause_nodes("gateway"):
                for index in range(order_count):
                    client.send_messages(encode_enter(f"{stall_index} {index}", PASSIVE_PRICE))
                    time.sleep(0.001)
            assert {report.type for report in client.read_reports(order_count)} == {"A"}


def test_venue_waits_for_a_client_that_has_not_received_its_reports(tmp_path):
    order_count = 9_000  # The answers exceed the client's socket buffer.
    with ServedVenue(tmp_path, duration_seconds=4) as venue:
        client = venue.start_session()
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
        client.send_messages(*(encode_enter(str(index), PASSIVE_PRICE) for index in range(order_count)))
        for _ in range(8):
            time.sleep(1)
            client.send_packet(b"R")
        assert sum(message[:1] in b"CJ" for message in iter(client.read_message, None)) == order_count
        finish_program(venue.process)


def test_order_of_a_client_that_reconnects_after_the_end_of_the_day_is_rejected(tmp_path):
    spec_text = '[[session]]\nusername = "TRADER"\n[[session]]\nusername = "ABSENT"\n'
    # The planted window for the login is 30 s instead of 2 s. The connected client's session ends after 250 ms.
    with ServedVenue(tmp_path, "gateways = 1\n" + spec_text, duration_seconds=4,
                     planted_bug="long_login_window") as venue:
        client, late_client = venue.start_session(), venue.open_connection("ABSENT")
        password = venue.read_password("ABSENT")
        assert client.read_reports(1)[0].event == "E" and client.read_message() is None
        time.sleep(0.5)
        late_client.send_login("ABSENT", password, sequence=2)
        late_client.send_messages(encode_enter("resent", PASSIVE_PRICE))
        assert late_client.read_packet()[:1] == b"A"
        assert [message[:1] + message[-1:] for message in iter(late_client.read_message, None)] == [b"SE", b"JC"]
        finish_program(venue.process)


def test_unread_backlog_at_the_end_of_the_day_is_answered(tmp_path):
    orders = [encode_enter(str(index), PASSIVE_PRICE) for index in range(70_000)]
    with ServedVenue(tmp_path, 'failure_timeout = "60s"\n', duration_seconds=4) as venue:
        client = venue.start_session()
        venue.wait_for_journalled_tape()
        with ThreadPoolExecutor() as pool, venue.pause_nodes("journal"):
            receiver = MoldClient(venue.endpoints["symbols"]["BUSY"])
            while receiver.read_packet()[1] != END_OF_SESSION_COUNT:
                pass
            sender = pool.submit(client.send_messages, *orders)
            wait_until(lambda: venue.read_counter("order_messages") > 0)
        sender.result()
        assert sum(message[:1] in b"AJ" for message in iter(client.read_message, None)) == len(orders)


def test_order_after_the_tape_and_before_the_end_of_day_event_is_rejected(tmp_path):
    with ServedVenue(tmp_path, 'failure_timeout = "60s"\n', duration_seconds=4) as venue:
        client = venue.start_session()
        venue.wait_for_journalled_tape()
        with venue.pause_nodes("journal"):
            receiver = MoldClient(venue.endpoints["symbols"]["BUSY"])
            while receiver.read_packet()[1] != END_OF_SESSION_COUNT:
                pass
            time.sleep(0.2)  # The gateway reaches the end of the tape meanwhile.
            client.send_messages(encode_enter("late", PASSIVE_PRICE))
        end_of_day, answer = client.read_reports(2)
        assert (end_of_day.event, answer.type, answer.reason) == ("E", "J", "C")
        assert client.read_message() is None
        finish_program(venue.process)
    run_program("verify", venue.output_directory)
    assert split_frames(export_stream(venue.output_directory, "live", "reports", "TRADER")) == client.messages
    assert read_summary(venue.output_directory)["strategies"][0]["live_vs_audit"]["verdict"] == "identical"
