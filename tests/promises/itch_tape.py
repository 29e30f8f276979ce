"""An independent reading of an ITCH 5.0 tape: the events that strategies must receive."""

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from promises.recording import NO_LIMIT, encode_symbol

(ADD, CANCEL, REPLACE, EXECUTION, PRICED_EXECUTION, AUCTION_EXECUTION, HIDDEN_TRADE, AUCTION_TRADE, LISTING,
 TRADING_ACTION, SYSTEM_EVENT, OTHER, IMBALANCE) = range(13)
MARKET_WIDE = encode_symbol("")
MAX_PRICE = 2_000_000_000


class Event(NamedTuple):
    """The fields of a Feed row after its delivery time."""
    key: int
    event_type: int
    symbol: int
    price: int
    quantity: int
    bid: int
    ask: int

    def has_callback(self) -> bool:
        if self.event_type >= LISTING:
            return self.event_type != OTHER
        return self.quantity > 0 and (self.event_type < HIDDEN_TRADE or 0 < self.price <= MAX_PRICE)


class CrossExecution(NamedTuple):
    """The shares of a displayed order that trade in a cross."""
    is_sell: bool
    order_price: int
    order_time: int
    quantity: int


class Book:
    def __init__(self) -> None:
        self.symbol = MARKET_WIDE
        self.orders: dict[int, tuple[bytes, int, int]] = {}
        self._levels: dict[bytes, dict[int, int]] = {b"B": {}, b"S": {}}

    def get_quotes(self) -> tuple[int, int]:
        bids, asks = self._levels[b"B"], self._levels[b"S"]
        bid, ask = max(bids, default=0), min(asks, default=0)
        return bid << 32 | bids.get(bid, 0), ask << 32 | asks.get(ask, 0)

    def apply_message(self, message: bytes) -> tuple[int, int, int]:
        """Returns the event's type, price and quantity."""
        message_type, body = chr(message[0]), message[11:]
        if message_type in "AF":
            reference, side, quantity, price = struct.unpack_from(">QcI8xI", body)
            self._add_order(reference, side, price, quantity)
            return ADD, price, quantity
        if message_type in "DXUEC":
            return self._change_order(message_type, int.from_bytes(body[:8], "big"), body[8:])
        if message_type in "PQ":
            quantity, price = struct.unpack_from(">9xI8xI" if message_type == "P" else ">Q8xI", body)
            return HIDDEN_TRADE if message_type == "P" else AUCTION_TRADE, price, quantity
        if message_type == "I":
            quantity, price = struct.unpack_from(">8xQ17xI", body)
            return IMBALANCE, price, quantity
        if message_type == "R":
            self.symbol = int.from_bytes(body[:8], "little")
        if message_type == "h" and body[8:9] == b"Q":
            return TRADING_ACTION, 0, 0
        return {"R": LISTING, "H": TRADING_ACTION, "S": SYSTEM_EVENT}.get(message_type, OTHER), 0, 0

    def _change_order(self, message_type: str, reference: int, fields: bytes) -> tuple[int, int, int]:
        side, price, open_quantity = self.orders.pop(reference)
        self._levels[side][price] -= open_quantity
        if self._levels[side][price] == 0:
            del self._levels[side][price]
        if message_type == "U":
            reference, quantity, price = struct.unpack(">QII", fields)
            self._add_order(reference, side, price, quantity)
            return REPLACE, price, quantity
        quantity = open_quantity if message_type == "D" else int.from_bytes(fields[:4], "big")
        if quantity < open_quantity:
            self._add_order(reference, side, price, open_quantity - quantity)
        if message_type == "C":
            printable, price = struct.unpack(">12xcI", fields)
            return PRICED_EXECUTION if printable == b"Y" else AUCTION_EXECUTION, price, quantity
        return EXECUTION if message_type == "E" else CANCEL, price, quantity

    def _add_order(self, reference: int, side: bytes, price: int, quantity: int) -> None:
        self.orders[reference] = side, price, quantity
        self._levels[side][price] = self._levels[side].get(price, 0) + quantity


def split_frames(content: bytes) -> Iterator[bytes]:
    """Yields each BinaryFILE message with its length prefix."""
    offset = 0
    while size := int.from_bytes(content[offset:offset + 2], "big"):
        yield content[offset:offset + 2 + size]
        offset += 2 + size


def get_partition(frame: bytes) -> int:
    locate = int.from_bytes(frame[3:5], "big")
    return locate and 1 + (locate - 1) % 255


class Tape:
    """Requires a plain tape whose timestamps never decrease."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.events: list[Event] = []
        self.frames: list[bytes] = []  # As sequenced: tracking_number is the ordinal within the timestamp.
        # For the key of each event that a snapshot can hold, the key of the event that removes it from the state.
        self._expiry_keys: dict[int, int] = {}
        self._state_keys: dict[bytes, int] = {}  # By order reference, or by type and locate for a trading action.
        self.cross_executions: dict[tuple[int, int], list[CrossExecution]] = defaultdict(list)  # By time and symbol.
        books: dict[bytes, Book] = defaultdict(Book)
        key = -1
        for frame in split_frames(path.read_bytes()):
            key = max(key + 1, int.from_bytes(frame[7:13], "big") << 16)
            book = books[frame[3:5]]
            order = book.orders.get(int.from_bytes(frame[13:21], "big"))
            event_type, price, quantity = book.apply_message(frame[2:])
            if order and event_type == AUCTION_EXECUTION:
                self.cross_executions[key >> 16, book.symbol].append(
                    CrossExecution(order[0] == b"S", order[1], self._state_keys[frame[13:21]] >> 16, quantity))
            self.events.append(Event(key, event_type, book.symbol, price, quantity, *book.get_quotes()))
            self.frames.append(frame[:5] + (key & 0xFFFF).to_bytes(2, "big") + frame[7:])
            self._track_state(frame, book)
        event_times = {frame[13:]: event.key >> 16 for event, frame in zip(self.events, self.frames)
                       if event.event_type == SYSTEM_EVENT}
        self.system_open_time, self.market_open_time = event_times[b"S"], event_times[b"Q"]
        self.market_close_time = event_times[b"M"]

    def _track_state(self, frame: bytes, book: Book) -> None:
        key, event_type, *_ = self.events[-1]
        identifier = frame[2:5] if event_type == TRADING_ACTION else frame[13:21]
        ends_order = CANCEL <= event_type <= AUCTION_EXECUTION and int.from_bytes(identifier, "big") not in book.orders
        if (ends_order or event_type == TRADING_ACTION) and identifier in self._state_keys:
            self._expiry_keys[self._state_keys.pop(identifier)] = key
        if event_type in (ADD, REPLACE, TRADING_ACTION):
            self._state_keys[frame[21:29] if event_type == REPLACE else identifier] = key
        if event_type in (ADD, REPLACE, TRADING_ACTION, LISTING, SYSTEM_EVENT):
            self._expiry_keys[key] = NO_LIMIT

    def get_time(self, progress: float) -> int:
        return self.events[int(progress * len(self.events))].key >> 16

    def find_events(self, time: int) -> list[Event]:
        return self.events[self.count_events_before(time << 16):self.count_events_before(time + 1 << 16)]

    def count_events_before(self, key: int) -> int:
        return bisect_left(self.events, key, key=lambda event: event.key)

    def select_inputs(self, symbols: list[str], start_time: int) -> list[Event]:
        """Returns the snapshot at start_time and all later events. An empty `symbols` selects all."""
        selection = {MARKET_WIDE, *map(encode_symbol, symbols)}
        start_key = start_time + 1 << 16
        return [event for event in self.events if (not symbols or event.symbol in selection)
                and self._expiry_keys.get(event.key, event.key) >= start_key]

    def select_callbacks(self, symbols: list[str], start_time: int) -> list[Event]:
        """Returns the events for which the strategy is called. Those of the snapshot have its final quotes."""
        inputs = self.select_inputs(symbols, start_time)
        snapshot = [event for event in inputs if event.key >> 16 <= start_time]
        quotes = {event.symbol: {"bid": event.bid, "ask": event.ask}
                  for event in self.events[:self.count_events_before(start_time + 1 << 16)]}
        return [*(event._replace(**quotes[event.symbol]) for event in snapshot if event.event_type >= LISTING),
                *filter(Event.has_callback, inputs[len(snapshot):])]
