"""Writes the packets of OUCH sessions, as the client's machine sees them, and the tape of the same day."""

import json
import struct

from handmade_tape import SYMBOL, SYMBOL_FIELD, encode_frame, encode_listing, encode_price, encode_system_event
from harness import export_rows, read_summary, run_program

MIDNIGHT = 1_577_682_000 * 10**9
ORDER_DELAY, REPORT_DELAY = 30_000, 50_000
PASSWORD = b"hunter2xyz"
FIN, SYN, ACK = 0x01, 0x02, 0x10
CLIENT, VENUE = 0, 1


def to_nanoseconds(seconds):
    """Times are seconds after 10:00."""
    return 36_000 * 10**9 + round(seconds * 10**9)


def encode_message(message_type, seconds, layout, *fields):
    return encode_frame(message_type, f"10:00:{seconds:.9f}", struct.pack(">" + layout, *fields))


def encode_add(seconds, reference, side, shares, price):
    return encode_message("A", seconds, "QcI8s4s", reference, side.encode(), shares, SYMBOL_FIELD, encode_price(price))


def encode_execution(seconds, reference, shares, match_number):
    return encode_message("E", seconds, "QIQ", reference, shares, match_number)


def encode_delete(seconds, reference):
    return encode_message("D", seconds, "Q", reference)


def encode_tape(*messages):
    """The book starts with a bid at 9.90 and an offer at 10.10."""
    return b"".join([encode_system_event("04:00:00", "S"), encode_listing("04:00:00"),
                     encode_system_event("09:30:00", "Q"), encode_add(0, 1, "B", 900, 9.90),
                     encode_add(0, 2, "S", 900, 10.10), *messages, encode_system_event("16:00:00", "M")])


class Connection:
    """Each packet is a list of the capture time and the frame."""

    def __init__(self, seconds=0, username="DESK1", sequence=1, port=40_000, first_byte=2**32 - 100, clock_error=0):
        self.packets, self.port, self.clock_error = [], port, clock_error
        self.messages = []  # The time, the direction and the SoupBinTCP packet.
        self.first_byte, self.start_time = first_byte, to_nanoseconds(seconds)
        self.add_packet(self.start_time, CLIENT, b"L" + username.ljust(6).encode() + PASSWORD + b"1".rjust(30))
        self.add_packet(self.start_time + 1000, VENUE, b"ASESSION001" + str(sequence).rjust(20).encode())

    def add_packet(self, time, direction, body):
        self.messages.append((time, direction, struct.pack(">H", len(body)) + body))

    def send_order(self, seconds, message):
        """`seconds` is the arrival time."""
        self.add_packet(to_nanoseconds(seconds) - ORDER_DELAY, CLIENT, b"U" + message)

    def send_report(self, seconds, message_type, body, receive_seconds=None):
        receive_time = to_nanoseconds(seconds if receive_seconds is None else receive_seconds) + REPORT_DELAY
        self.add_packet(receive_time, VENUE, b"S" + message_type + struct.pack(">Q", to_nanoseconds(seconds)) + body)

    def send_heartbeat(self, seconds):
        self.add_packet(to_nanoseconds(seconds), VENUE, b"H")

    def encode_packets(self, segment_size=1000, has_handshake=True):
        """Returns the capture time, the direction and the IP packet of each segment."""
        next_bytes, packets = [self.first_byte] * 2, []

        def add_segment(time, direction, flags, payload=b""):
            ports = (self.port, 9000)[::1 - 2 * direction]
            header = struct.pack(">HHIIBB6x", *ports, next_bytes[direction] % 2**32, next_bytes[1 - direction] % 2**32,
                                 0x50, flags)
            packets.append((MIDNIGHT + self.clock_error + time, direction, struct.pack(
                ">BxH5xB2x8B", 0x45, 40 + len(payload), 6, 192, 0, 2, 1 + direction, 192, 0, 2, 2 - direction)
                + header + payload))
            next_bytes[direction] += len(payload) + bool(flags & (SYN | FIN))

        for direction in (CLIENT, VENUE) if has_handshake else ():
            add_segment(self.start_time, direction, SYN | ACK * direction)
        for time, direction, packet in sorted(self.messages, key=lambda message: message[0]):
            for offset in range(0, len(packet), segment_size):
                add_segment(time, direction, ACK, packet[offset:offset + segment_size])
        for direction in (CLIENT, VENUE) if has_handshake else ():
            add_segment(time, direction, FIN | ACK)
        return packets


class Session(Connection):
    """Adds OUCH 4.2 messages and their answers."""

    @staticmethod
    def encode_terms(token, side, shares, price, time_in_force, display="Y"):
        return token.ljust(14).encode() + struct.pack(">cI8s4sI4sc", side.encode(), shares, SYMBOL_FIELD,
                                                      encode_price(price), time_in_force, b"DESK", display.encode())

    def send_enter(self, seconds, token, side, shares, price, time_in_force=99_999, display="Y"):
        terms = self.encode_terms(token, side, shares, price, time_in_force, display)
        self.send_order(seconds, b"O" + terms + b"PN" + bytes(4) + b"NN")
        return terms

    def enter_order(self, seconds, token, reference, *terms, **options):
        terms = self.send_enter(seconds, token, *terms, **options)
        self.send_report(seconds, b"A", terms + struct.pack(">Q", reference) + b"PN" + bytes(4) + b"NL ")

    def send_replace(self, seconds, old_token, token, shares, price):
        self.send_order(seconds, b"U" + old_token.ljust(14).encode() + token.ljust(14).encode()
                        + struct.pack(">I4sI2s4x", shares, encode_price(price), 99_999, b"YN"))

    def replace_order(self, seconds, old_token, token, reference, side, shares, price):
        self.send_replace(seconds, old_token, token, shares, price)
        self.send_report(seconds, b"U", self.encode_terms(token, side, shares, price, 99_999)
                         + struct.pack(">Q2s4x2s", reference, b"PN", b"NL") + old_token.ljust(15).encode())

    def send_cancel(self, seconds, token):
        self.send_order(seconds, b"X" + token.ljust(14).encode() + bytes(4))

    def report_cancel(self, seconds, token, shares, reason="U"):
        self.send_report(seconds, b"C", token.ljust(14).encode() + struct.pack(">Ic", shares, reason.encode()))

    def cancel_order(self, seconds, token, shares):
        self.send_cancel(seconds, token)
        self.report_cancel(seconds, token, shares)

    def report_fill(self, seconds, token, shares, price, match_number, flag="A", **options):
        self.send_report(seconds, b"E", token.ljust(14).encode() + struct.pack(
            ">I4scQ", shares, encode_price(price), flag.encode(), match_number), **options)


def merge_packets(*connections, **options):
    return sorted((packet for connection in connections for packet in connection.encode_packets(**options)),
                  key=lambda packet: packet[0])


def encode_capture(packets, snapshot_length=65_535):
    return struct.pack("<IHH8xII", 0xA1B23C4D, 2, 4, snapshot_length, 101) + b"".join(
        struct.pack("<IIII", *divmod(time, 10**9), min(len(packet), snapshot_length), len(packet))
        + packet[:snapshot_length] for time, _, packet in packets)


class ImportedRun:
    """Runs `lomond import`. `capture` is a list of packets, or the content of a file."""

    def __init__(self, directory, capture, tape, expected_status=0, name="imported"):
        (directory / "orders.pcap").write_bytes(capture if isinstance(capture, bytes) else encode_capture(capture))
        (directory / "day.itch").write_bytes(tape)
        self.path = directory / name
        result = run_program("import", "--orders", directory / "orders.pcap", "--tape", directory / "day.itch",
                             "--output", self.path, expected_status=expected_status)
        self.output, self.errors = result.stdout.decode(), result.stderr
        if expected_status == 0:
            self.summary = read_summary(self.path)
            self.login = self.summary["logins"][0]
            run_program("verify", self.path)

    def list_rows(self, path, stream, *columns, login=None, **conditions):
        return [tuple(row[column] for column in columns) for row in export_rows(self.path, path, stream, login)
                if conditions.items() <= row.items()]

    def list_fills(self, path, login=None):
        return self.list_rows(path, "reports", "client_token", "quantity", "price", login=login, type="filled")

    def list_tape_events(self):
        """Omits the start of encode_tape."""
        return [event for event in self.list_rows("sim", "feed", "type", "reference", "quantity", symbol=SYMBOL)
                if event[0] != "listing"][2:]

    def compare_orders(self, other, *arguments, expected_status):
        result = run_program("diff", f"{self.path}:production", other, "--json", *arguments,
                             expected_status=expected_status)
        return json.loads(result.stdout)["strategies"]


# The desk's bid is replaced and then hit. The desk takes 40 of an offer of 100, and all of another.
DAY_TAPE = encode_tape(
    encode_add(1, 10, "B", 100, 9.95), encode_message("U", 2, "QQI4s", 10, 11, 200, encode_price(9.96)),
    encode_execution(3, 11, 70, 500), encode_delete(4, 11),
    encode_add(5, 20, "S", 100, 10.05), encode_execution(6, 20, 40, 501), encode_execution(7, 20, 60, 502),
    encode_add(8, 21, "S", 30, 10.04), encode_execution(9, 21, 30, 503))
DAY_FILLS = [("second", 70, 9.96), ("part", 40, 10.05), ("all", 30, 10.04)]


def make_day_session(**options):
    session = Session(**options)
    session.enter_order(1, "first", 10, "B", 100, 9.95)
    session.replace_order(2, "first", "second", 11, "B", 200, 9.96)
    session.report_fill(3, "second", 70, 9.96, 500)
    session.cancel_order(4, "second", 130)
    for seconds, token, shares, price, match_number in ((6, "part", 40, 10.05, 501), (9, "all", 30, 10.04, 503)):
        session.enter_order(seconds, token, 100 + seconds, "B", shares, price, time_in_force=0)
        session.report_fill(seconds, token, shares, price, match_number, "R")
    return session
