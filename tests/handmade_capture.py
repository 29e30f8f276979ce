"""Writes packet captures of MoldUDP64."""

import socket
import struct

from nasdaq_client import add_length_prefix, split_frames

# The link type and the bytes before the IP header.
LINK_LAYERS = {"ethernet": (1, bytes(12) + b"\x08\0"), "vlan": (1, bytes(12) + b"\x88\xa8\0\1\x81\0\0\2\x08\0"),
               "cooked": (113, bytes(14) + b"\x08\0"), "cooked2": (276, b"\x08\0" + bytes(18)), "raw": (101, b""),
               "ipv6": (1, bytes(12) + b"\x86\xdd"), "wireless": (105, b""),
               "legacy_vlan": (1, bytes(12) + b"\x91\0\0\1\x81\0\0\2\x08\0")}
FEED_A, FEED_B, OTHER_PORT = ("233.252.0.1", 26_400), ("233.252.0.2", 26_400), ("233.252.0.1", 26_401)
SERVER, CLIENT, CLIENT_REQUESTS = ("192.0.2.1", 26_400), ("192.0.2.2", 26_400), ("192.0.2.2", 40_000)


def encode_packet(tape, sequence, count, session=b"SESSION001"):
    messages = split_frames(tape.read_bytes())[sequence - 1:][:count]
    return struct.pack(">10sQH", session, sequence, count) + b"".join(map(add_length_prefix, messages))


def encode_frame(payload, destination=FEED_A, link_layer="ethernet", source=SERVER):
    datagram = struct.pack(">HHH2x", source[1], destination[1], 8 + len(payload)) + payload
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    ip_header = (struct.pack(">B3xHB33x", 0x60, len(datagram), 17) if link_layer == "ipv6"
                 else struct.pack(">BxH5xB2x", 0x45, 20 + len(datagram), 17) + addresses)
    return LINK_LAYERS[link_layer][1] + ip_header + datagram + b"trailer"


def encode_frames(payloads, destination=FEED_A, link_layer="ethernet"):
    return [encode_frame(payload, destination, link_layer) for payload in payloads]


def write_frames(path, frames, link_layer="ethernet", snapshot_length=65_535, byte_order="<"):
    content = struct.pack(byte_order + "IHH8xII", 0xA1B2C3D4, 2, 4, snapshot_length, LINK_LAYERS[link_layer][0])
    for frame in frames:
        captured = frame[:snapshot_length]
        content += struct.pack(byte_order + "8xII", len(captured), len(frame)) + captured
    path.write_bytes(content)
    return path


def write_capture(path, payloads, link_layer="ethernet", **file_options):
    return write_frames(path, encode_frames(payloads, link_layer=link_layer), link_layer, **file_options)


def write_records(directory, packets, records):
    """A record is a channel, an index in `packets`, and `t` or `b` for a truncated header or body, or `h` for a
    heartbeat."""
    frames = []
    for channel, index, *suffix in records.split():
        payload = packets[int(index)][:18] + bytes(2) if "h" in suffix else packets[int(index)]
        frame = encode_frame(payload, {"A": FEED_A, "B": FEED_B, "R": CLIENT}[channel])
        frames.append(frame[:{"t": 54, "b": 70}.get("".join(suffix))])
    return write_frames(directory / "day.pcap", frames)
