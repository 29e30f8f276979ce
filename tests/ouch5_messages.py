"""OUCH 5.0 messages from Nasdaq's layouts. It shares no code with the product."""

import struct
from collections import namedtuple

FIRM, MINIMUM_QUANTITY, MAX_FLOOR, PRICE_TYPE, POST_ONLY, EXPIRE_TIME, USER_REFERENCE_INDEX = 2, 3, 5, 6, 12, 15, 28

TERMS_LAYOUT = "cI8sQccQcccc14s"
TERMS_FIELDS = "side shares symbol price time_in_force display reference capacity sweep cross_type state label"
REPORT_LAYOUTS = {
    message_type: (struct.Struct(">cQ" + layout), namedtuple("Report", f"type timestamp {fields} options"))
    for message_type, layout, fields in [
        (b"S", "c", "event"),
        (b"A", "I" + TERMS_LAYOUT, "number " + TERMS_FIELDS),
        (b"U", "II" + TERMS_LAYOUT, "previous_number number " + TERMS_FIELDS),
        (b"M", "IcI", "number side shares"),
        (b"C", "IIc", "number shares reason"),
        (b"E", "IIQcQ", "number shares price liquidity match_number"),
        (b"J", "IH14s", "number reason label"),
        (b"Q", "I", "next_number"),
    ]
}


def encode_appendage(options):
    body = b"".join(bytes([1 + len(value), tag]) + value for tag, value in options.items())
    return struct.pack(">H", len(body)) + body


def encode_enter(number, price, shares=100, *, side="B", symbol="CALM", time_in_force="5", display="Y", sweep="N",
                 cross_type="N", label="", options={}):
    codes = time_in_force + display + "A" + sweep + cross_type
    return struct.pack(">cIcI8sQ5s14s", b"O", number, side.encode(), shares, symbol.ljust(8).encode(), price,
                       codes.encode(), label.ljust(14).encode()) + encode_appendage(options)


def encode_replace(previous_number, number, price, shares, label=""):
    return struct.pack(">cIIIQ3s14sH", b"U", previous_number, number, shares, price, b"5YN",
                       label.ljust(14).encode(), 0)


def encode_cancel(number, intended_size=0, options=None):
    return struct.pack(">cII", b"X", number, intended_size) + (encode_appendage(options) if options else b"")


def encode_modify(number, shares):
    return struct.pack(">cIcI", b"M", number, b"B", shares)


def decode_report(message):
    layout, report_type = REPORT_LAYOUTS[message[:1]]
    options, offset = {}, layout.size + 2
    if message[:1] in b"AUE" or len(message) > layout.size:
        assert len(message) == offset + int.from_bytes(message[layout.size:offset], "big")
    while offset < len(message):
        options[message[offset + 1]] = message[offset + 2:offset + 1 + message[offset]]
        offset += 1 + message[offset]
    values = layout.unpack_from(message)
    return report_type(*(value.decode().rstrip() if isinstance(value, bytes) else value for value in values), options)
