"""On the wall clock, `lomond run` answers a listener's re-requests after its hosts have passed the packets."""

import os
import re
import signal
import socket
from contextlib import suppress
from pathlib import Path

import pytest
from harness import read_status, start_program, wait_until, write_spec
from nasdaq_client import MoldClient, add_length_prefix
from promises.cluster import pause_processes
from served_venue import LOCATES, build_messages

SLICE_MESSAGES = 15
SPEC_TEXT = f"""clock = "wall"
[cluster]
engines = 1
slice_messages = {SLICE_MESSAGES}
[[strategy]]
type = "market_maker"
symbols = ["BUSY"]
"""


def list_multicast_endpoints():
    """Returns the endpoints in 239.255.0.0/16 to which sockets of the test's network namespace are bound."""
    return {f"{socket.inet_ntoa(bytes.fromhex(address)[::-1])}:{int(port, 16)}"
            for address, port in re.findall(r": (\w{4}FFEF):(\w{4})", Path("/proc/self/net/udp").read_text())}


def join_feed(multicast_endpoint):
    listener = MoldClient({"session": "", "multicast": multicast_endpoint})
    while listener.session[7:] != b"%03d" % LOCATES["BUSY"]:
        packet, (_, port) = listener.multicast_socket.recvfrom(65_536)
        listener.session, listener.feed["rerequest"] = packet[:10], f"127.0.0.1:{port}"
    return listener


def read_last_sequence(listener, sequence):
    timeout = listener.multicast_socket.gettimeout()
    listener.multicast_socket.setblocking(False)
    with suppress(BlockingIOError):
        while True:
            sequence = listener.read_packet()[0]
    listener.multicast_socket.settimeout(timeout)
    return sequence


def wait_for_sequence(listener, sequence):
    while listener.read_packet()[0] < sequence:
        pass


@pytest.mark.usefixtures("user_namespaces")
def test_restarted_engine_answers_requests_for_packets_before_its_window(tmp_path):
    messages = build_messages(40)
    (tmp_path / "tape.itch").write_bytes(b"".join(map(add_length_prefix, messages)))
    expected = [message for message in messages if message[2] == LOCATES["BUSY"]]
    spec, output_directory = write_spec(tmp_path, tmp_path / "tape.itch", SPEC_TEXT)
    other_endpoints = list_multicast_endpoints()
    # An unmapped user cannot create a network namespace, so the launcher stays in that of the test.
    process = start_program("run", spec, "--output", output_directory, prefix=["unshare", "--user"])
    try:
        wait_until(lambda: list_multicast_endpoints() - other_endpoints)
        listener = join_feed(*list_multicast_endpoints() - other_endpoints)
        wait_for_sequence(listener, 100)
        [pid] = [node["pid"] for node in read_status(output_directory)["nodes"] if node["role"] == "engine"]
        assert pid > 0
        pause_processes([pid])
        last_sequence = read_last_sequence(listener, 100)
        os.kill(pid, signal.SIGKILL)
        first_sequence, end_sequence = last_sequence - 2 * SLICE_MESSAGES, last_sequence + 4 * SLICE_MESSAGES
        wait_for_sequence(listener, end_sequence)
        assert listener.request_range(first_sequence, end_sequence) == expected[first_sequence - 1:end_sequence - 1]
    finally:
        process.kill()
        process.wait()
