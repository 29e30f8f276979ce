"""Runs `lomond serve` on a tape whose fills are predictable."""

import json
import os
import signal
import struct
from contextlib import contextmanager, suppress
from pathlib import Path

from harness import finish_program, read_status, start_program, wait_until, write_spec
from nasdaq_client import SoupClient, add_length_prefix, pad_text
from promises.cluster import pause_processes

MARKET_OPEN = 34_200 * 10**9
BID, MIDPOINT, ASK = 1_000_000, 1_000_500, 1_001_000
PASSIVE_PRICE = 500_000
LOCATES = {"CALM": 1, "BUSY": 2}
STEPS_PER_SECOND = 20


def build_messages(duration_seconds):
    """Both symbols are quoted at BID and ASK. In each step, BUSY trades 100 shares at MIDPOINT and moves a low bid."""
    messages = []

    def add_message(message_type, symbol, step, layout, *fields):
        timestamp = MARKET_OPEN + step * 10**9 // STEPS_PER_SECOND + len(messages)
        header = message_type + struct.pack(">HH", LOCATES.get(symbol, 0), 0) + timestamp.to_bytes(6, "big")
        messages.append(header + struct.pack(">" + layout, *fields))

    def add_order(symbol, step, reference, side, shares, price):
        add_message(b"A", symbol, step, "QcI8sI", reference, side, shares, pad_text(symbol, 8), price)

    for event in (b"O", b"S", b"Q"):
        add_message(b"S", None, 0, "c", event)
    for symbol, locate in LOCATES.items():
        add_message(b"R", symbol, 0, "8s2sI9sIc", pad_text(symbol, 8), b"QN", 100, b"NCZ PNN1N", 0, b"N")
        add_message(b"H", symbol, 0, "8s6s", pad_text(symbol, 8), b"T     ")
        add_order(symbol, 0, 2 * locate, b"B", 900_000, BID)
        add_order(symbol, 0, 2 * locate + 1, b"S", 900_000, ASK)
    step_count = duration_seconds * STEPS_PER_SECOND
    for step in range(1, step_count):
        add_message(b"P", "BUSY", step, "QcI8sIQ", 0, b"B", 100, pad_text("BUSY", 8), MIDPOINT, step)
        add_order("BUSY", step, 100 + step, b"B", 100, BID - 100 * (1 + step % 7))
        if step > 10:
            add_message(b"D", "BUSY", step, "Q", 90 + step)
    for event in (b"M", b"E", b"C"):
        add_message(b"S", None, step_count, "c", event)
    return messages


class ServedVenue:
    """A context manager that kills the venue on exit."""

    def __init__(self, directory, spec_text="", duration_seconds=600, arguments=(), **options):
        directory.mkdir(exist_ok=True)
        self.tape_messages = build_messages(duration_seconds)
        tape = directory / "tape.itch"
        tape.write_bytes(b"".join(map(add_length_prefix, self.tape_messages)))
        spec, self.output_directory = write_spec(directory, tape, "[cluster]\nslice_messages = 120\n" + spec_text)
        self.command = ("serve", spec, "--output", self.output_directory, *arguments)
        self.options = options

    def __enter__(self):
        self.start_venue()
        return self

    def __exit__(self, *_):
        self.kill_venue()

    def start_venue(self):
        self.process = start_program(*self.command, **self.options)
        self.banner = ""
        while "endpoints.json" not in self.banner:
            line = self.process.stdout.readline().decode()
            assert line, self.process.stderr.read().decode()
            self.banner += line
        self.endpoints = json.loads((self.output_directory / "endpoints.json").read_text())

    def kill_venue(self):
        self.process.kill()
        self.process.wait()

    def interrupt_venue(self):
        self.process.send_signal(signal.SIGINT)
        return finish_program(self.process)

    def read_password(self, username):
        return Path(self.endpoints["order_entry"][username]["password_file"]).read_text().strip()

    def open_connection(self, username="TRADER"):
        return SoupClient(self.endpoints["order_entry"][username]["endpoint"])

    def log_in(self, username="TRADER", **options):
        return self.open_connection(username).log_in(username, self.read_password(username), **options)

    def start_session(self, username="TRADER"):
        client = self.log_in(username)
        assert client.read_reports(1)[0].event == "S"
        return client

    def get_feed_messages(self, symbol):
        return [message for message in self.tape_messages if int.from_bytes(message[1:3], "big") == LOCATES[symbol]]

    def read_counter(self, name):
        return read_status(self.output_directory)["counters"].get(name, 0)

    def wait_for_journalled_tape(self):
        """The feed can then reach its end while the replicas are paused."""
        wait_until(lambda: self.read_counter("tapes_journalled"))

    def find_pids(self, role=None):
        nodes = read_status(self.output_directory)["nodes"]
        assert all(node["pid"] > 0 for node in nodes), nodes
        return [node["pid"] for node in nodes if role in (None, node["role"])]

    def kill_nodes(self, role):
        pids = self.find_pids(role)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: set(pids).isdisjoint(self.find_pids(role)))

    @contextmanager
    def pause_nodes(self, role):
        pids = self.find_pids(role)
        pause_processes(pids)
        try:
            yield
        finally:
            for pid in pids:
                with suppress(ProcessLookupError):  # The supervisor replaces a node that stays silent.
                    os.kill(pid, signal.SIGCONT)
