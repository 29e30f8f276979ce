"""Writes small ITCH 5.0 tapes of one instrument. Times are HH:MM:SS text, and prices are dollars."""

import struct

SYMBOL = "ACME"
SYMBOL_FIELD = SYMBOL.encode().ljust(8)


def encode_frame(message_type, time, body, locate=1):
    hours, minutes, seconds = map(float, time.split(":"))
    timestamp = round(hours * 3600 + minutes * 60) * 10**9 + round(seconds * 10**9)
    return struct.pack(">HcHH", 11 + len(body), message_type.encode(), locate, 0) + timestamp.to_bytes(6, "big") + body


def encode_price(dollars):
    return struct.pack(">I", round(dollars * 10_000))


def encode_system_event(time, code):
    return encode_frame("S", time, code.encode(), locate=0)


def encode_listing(time):
    return encode_frame("R", time, SYMBOL_FIELD.ljust(28))


def encode_trading_action(time, state):
    return encode_frame("H", time, SYMBOL_FIELD + state.encode().ljust(6))


def encode_operational_halt(time, market_code, action):
    return encode_frame("h", time, SYMBOL_FIELD + (market_code + action).encode())


def encode_quote(time, reference, bid_price, ask_price):
    """Adds a bid with `reference` and an offer with the next one, of 300 shares each."""
    return b"".join(
        encode_frame("A", time, struct.pack(">QcI", number, side, 300) + SYMBOL_FIELD + encode_price(price))
        for number, side, price in ((reference, b"B", bid_price), (reference + 1, b"S", ask_price)))


def encode_deletes(time, *references):
    return b"".join(encode_frame("D", time, struct.pack(">Q", reference)) for reference in references)


def encode_hidden_trade(time, shares, price):
    return encode_frame("P", time, struct.pack(">QcI", 0, b"B", shares) + SYMBOL_FIELD + encode_price(price) + bytes(8))


def encode_cross(time, shares, price, cross_type):
    return encode_frame(
        "Q", time, struct.pack(">Q", shares) + SYMBOL_FIELD + encode_price(price) + bytes(8) + cross_type.encode())
