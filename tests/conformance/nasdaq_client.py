"""SoupBinTCP, OUCH, MoldUDP64, GLIMPSE and ITCH from Nasdaq's layouts. It shares no code with the product."""

import socket
import struct
from collections import namedtuple

SOCKET_TIMEOUT_SECONDS = 60
SYSTEM_HOURS = 99_999
END_OF_SESSION_COUNT = 0xFFFF

ACCEPTED_FORMAT = "14scI8sII4scQccIcc"
ACCEPTED_FIELDS = (
    "token side shares symbol price time_in_force firm display reference capacity sweep "
    "minimum_quantity cross_type state"
)
REPORT_LAYOUTS = {
    message_type: (struct.Struct(">cQ" + layout), namedtuple("Report", "type timestamp " + fields))
    for message_type, layout, fields in [
        (b"S", "c", "event"),
        (b"A", ACCEPTED_FORMAT + "c", ACCEPTED_FIELDS + " bbo_weight"),
        (b"U", ACCEPTED_FORMAT + "14sc", ACCEPTED_FIELDS + " previous_token bbo_weight"),
        (b"M", "14scI", "token side shares"),
        (b"C", "14sIc", "token shares reason"),
        (b"E", "14sIIcQ", "token shares price liquidity match_number"),
        (b"J", "14sc", "token reason"),
    ]
}


def pad_text(text, size):
    return text.encode().ljust(size)


def add_length_prefix(body):
    return struct.pack(">H", len(body)) + body


def split_frames(data):
    frames, offset = [], 0
    while offset < len(data):
        end = offset + 2 + int.from_bytes(data[offset:offset + 2], "big")
        frames.append(data[offset + 2:end])
        offset = end
    assert offset == len(data), "the last frame is truncated"
    return frames


def parse_endpoint(text):
    host, port = text.split(":")
    return host, int(port)


def encode_enter(
    token,
    price,
    shares=100,
    *,
    side="B",
    symbol="CALM",
    time_in_force=SYSTEM_HOURS,
    firm="",
    display="Y",
    capacity="A",
    sweep="N",
    minimum_quantity=0,
    cross_type="N",
    customer_type="N",
):
    return (
        struct.pack(
            ">c14scI8sII4scccIc",
            b"O",
            pad_text(token, 14),
            side.encode(),
            shares,
            pad_text(symbol, 8),
            price,
            time_in_force,
            pad_text(firm, 4),
            display.encode(),
            capacity.encode(),
            sweep.encode(),
            minimum_quantity,
            cross_type.encode(),
        )
        + customer_type.encode()
    )


def encode_replace(existing_token, token, price, shares):
    return struct.pack(
        ">c14s14sIIIccI",
        b"U",
        pad_text(existing_token, 14),
        pad_text(token, 14),
        shares,
        price,
        SYSTEM_HOURS,
        b"Y",
        b"N",
        0,
    )


def encode_cancel(token, intended_size=0):
    return struct.pack(">c14sI", b"X", pad_text(token, 14), intended_size)


def encode_modify(token, shares, side="B"):
    return struct.pack(">c14scI", b"M", pad_text(token, 14), side.encode(), shares)


def decode_report(message):
    layout, report_type = REPORT_LAYOUTS[message[:1]]
    return report_type(
        *(value.decode().rstrip() if isinstance(value, bytes) else value for value in layout.unpack(message))
    )


class SoupClient:
    def __init__(self, endpoint, source_address=""):
        self.socket = socket.create_connection(parse_endpoint(endpoint), SOCKET_TIMEOUT_SECONDS, (source_address, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = self.socket.makefile("rb")
        self.messages = []  # Every sequenced message that was read.
        self.session = self.first_sequence = None

    def close(self):
        self.stream.close()
        self.socket.close()

    def send_packet(self, body):
        self.socket.sendall(add_length_prefix(body))

    def send_messages(self, *messages):
        self.socket.sendall(b"".join(add_length_prefix(b"U" + message) for message in messages))

    def send_login(self, username, password, session="", sequence=1, justify=str.rjust, suffix=""):
        self.send_packet(
            f"L{username:6}{password:10}{justify(session, 10)}{justify(str(sequence), 20)}{suffix}".encode()
        )

    def log_in(self, *arguments, **options):
        self.send_login(*arguments, **options)
        packet = self.read_packet()
        self.session, self.first_sequence = packet[1:11].decode().strip(), int(packet[11:])
        assert packet.decode() == f"A{self.session:>10}{self.first_sequence:>20}"
        return self

    def read_packet(self):
        """Returns the type byte and the payload, or None if the server has closed the connection."""
        try:
            length = int.from_bytes(self.stream.read(2), "big")
            packet = self.stream.read(length)
        except ConnectionResetError:
            return None
        return packet if len(packet) == length > 0 else None

    def read_until_closed(self):
        return list(iter(self.read_packet, None))

    def read_message(self):
        """Returns the next sequenced message, or None after End of Session or a close."""
        for _ in range(SOCKET_TIMEOUT_SECONDS):
            packet = self.read_packet()
            if packet in (None, b"Z"):
                return None
            if packet != b"H":
                assert packet[:1] == b"S", packet
                self.messages.append(packet[1:])
                return packet[1:]
            self.send_packet(b"R")
        raise TimeoutError("the server sends only heartbeats")

    def read_reports(self, count):
        return [decode_report(self.read_message()) for _ in range(count)]


class MoldClient:
    """Receives one session of the feed."""

    def __init__(self, feed):
        self.feed = feed
        self.session = pad_text(feed["session"], 10)
        self.request_socket = socket.socket(type=socket.SOCK_DGRAM)
        self.request_socket.settimeout(0.5)
        self.multicast_socket = socket.socket(type=socket.SOCK_DGRAM)
        self.multicast_socket.settimeout(SOCKET_TIMEOUT_SECONDS)
        self.multicast_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        group, port = parse_endpoint(feed["multicast"])
        self.multicast_socket.bind((group, port))
        self.multicast_socket.setsockopt(
            socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group) + socket.inet_aton("127.0.0.1")
        )

    def read_packet(self):
        """Returns the sequence, the count and the messages of the session's next multicast packet."""
        while True:
            packet = self.multicast_socket.recv(65_536)
            if packet[:10] == self.session:
                return self.decode_packet(packet)

    def decode_packet(self, packet):
        session, sequence, count = struct.unpack_from(">10sQH", packet)
        messages = split_frames(packet[20:])
        assert session == self.session and len(packet) <= 1472 and len(messages) == count % END_OF_SESSION_COUNT
        return sequence, count, messages

    def send_request(self, session, sequence, count):
        self.request_socket.sendto(
            struct.pack(">10sQH", session, sequence, count), parse_endpoint(self.feed["rerequest"])
        )

    def request_range(self, first_sequence, end_sequence):
        messages, timeout_count = [], 0
        while (next_sequence := first_sequence + len(messages)) < end_sequence:
            self.send_request(self.session, next_sequence, end_sequence - next_sequence)
            try:
                sequence, _, reply = self.decode_packet(self.request_socket.recv(65_536))
                messages += reply[next_sequence - sequence:]
            except TimeoutError:
                timeout_count += 1
                assert timeout_count < SOCKET_TIMEOUT_SECONDS, f"no reply to requests for sequence {next_sequence}"
        return messages


def fetch_snapshot(feed, username, password):
    """Returns the GLIMPSE messages and the first live sequence."""
    client = SoupClient(feed["glimpse"]).log_in(username, password, feed["session"])
    while client.read_message()[:1] != b"G":
        pass
    client.close()
    return client.messages[:-1], int(client.messages[-1][1:])


def build_book(messages):
    """Returns side, shares, symbol and price by order reference. The test tape has only adds and deletes."""
    book = {}
    for message in messages:
        if message[:1] == b"A":
            assert message[11:19] not in book, "an add is repeated"
            book[message[11:19]] = message[19:]
        elif message[:1] == b"D":
            del book[message[11:19]]
    return book
