"""Expands the compact entries of a session stream (docs/reference/formats.md) into their context-free form."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from promises.encoding import Decoder, encode_fields

FRONTIER, OUTPUT, REPORT_INPUT, FRONTIER_DIGEST, SAVED_FORECAST, DELIVERED_REPORTS = 0, 1, 2, 11, 12, 15
(RESET, CONFIRMED_REPORT, COMPACT_FORECAST, COMPACT_FRONTIER, COMPACT_DIGEST, COMPACT_DELIVERED_REPORTS,
 COMPACT_TIMER) = range(17, 24)
SAVED_PREDICTION, COMPACT_PREDICTION, CONFIRMED_ORDER = 14, 25, 26
FIRST_ORDER, FIRST_REPORT = 64, 72
ENTER, REPLACE = 0, 1
ACCEPTED, REJECTED, REPLACED, FILLED = range(4)
BLANK, BLANK_SYMBOL = ord(" "), int.from_bytes(b" " * 8, "little")
SLOT_COUNT = 64
ORDER_LAYOUT = "u1uu81uuu1"
TIMER_LAYOUT = "uss1"
REPORT_LAYOUT = "1suu81uuu11usu81"


class OrderSlot(NamedTuple):
    token: int = 0
    existing_token: int = 0
    order_id: int = 0
    symbol: int = 0
    side: int = 0
    shares: int = 0
    price: int = 0
    time_in_force: int = 0
    display: int = 0


class FieldReader:
    def __init__(self, decoder: Decoder) -> None:
        self._decoder = decoder
        self._mask = decoder.read_unsigned()

    def read_field(self, bit: int, prediction: int) -> int:
        """Returns a signed value. Only a symbol can have its highest bit set."""
        difference = self._decoder.read_fields("s")[0] if self._mask >> bit & 1 else 0
        return (prediction + difference + 2**63) % 2**64 - 2**63


class EntryContext:
    def __init__(self) -> None:
        self._reset_state()

    def expand_entries(self, record: bytes) -> Iterator[Decoder]:
        """Yields a decoder at the start of each entry, which the caller must read."""
        decoder = Decoder(record)
        while not decoder.is_at_end():
            index = decoder.peek_byte()
            if index < RESET or CONFIRMED_ORDER < index < FIRST_ORDER:
                yield decoder
                continue
            decoder.read_unsigned()
            if index == RESET:
                self._reset_state()
            else:
                yield Decoder(self._expand_entry(index, decoder))

    def _reset_state(self) -> None:
        self._input_count = self._time = self._token = self._order_id = self._timer_id = self._timer_duration = 0
        self._report_token = self._delivery_time = self._report_count = 0
        self._references: dict[bool, int] = defaultdict(int)
        self._codes: dict[int, int] = defaultdict(int)
        self._slots = [OrderSlot()] * SLOT_COUNT
        self._forecast: list[bytes] = []
        self._predicted_orders: list[tuple[int, bytes]] = []  # With their arrival times.
        self._predicted_slots: dict[int, OrderSlot] = {}  # By token.

    def _expand_entry(self, index: int, decoder: Decoder) -> bytes:
        if index == CONFIRMED_REPORT or index >= FIRST_REPORT:
            self._report_count += 1
            report = self._forecast.pop(0) if index == CONFIRMED_REPORT else self._read_report(index, decoder)
            return bytes([REPORT_INPUT]) + report
        if index == COMPACT_FORECAST:
            difference, size = decoder.read_fields("su")
            self._report_count += difference
            self._forecast = [self._read_report(decoder.read_unsigned(), decoder) for _ in range(size)]
            return encode_fields("uuu", SAVED_FORECAST, self._report_count, size) + b"".join(self._forecast)
        if index == COMPACT_FRONTIER:
            return encode_fields("uu", FRONTIER, self._input_count + decoder.read_fields("s")[0])
        if index == COMPACT_DIGEST:
            return encode_fields("uu", FRONTIER_DIGEST, *decoder.read_fields("4"))
        if index == COMPACT_DELIVERED_REPORTS:
            return encode_fields("uu", DELIVERED_REPORTS, self._report_count + decoder.read_fields("s")[0])
        if index == COMPACT_PREDICTION:
            return self._read_prediction(decoder)
        if index == CONFIRMED_ORDER:
            arrival_time, command = self._predicted_orders.pop(0)
            count_difference, time_difference = decoder.read_fields("ss")
            self._input_count, self._time = self._input_count + count_difference, arrival_time + time_difference
        else:
            command = self._read_command(index, decoder)
        return encode_fields("uus", OUTPUT, self._input_count, self._time) + command

    def _read_command(self, index: int, decoder: Decoder) -> bytes:
        """Returns the index of the command's type, in one byte, and its fields."""
        fields = FieldReader(decoder)
        self._input_count, self._time = fields.read_field(0, self._input_count), fields.read_field(1, self._time)
        return self._read_timer(fields) if index == COMPACT_TIMER else self._read_order(index - FIRST_ORDER, fields)

    def _read_prediction(self, decoder: Decoder) -> bytes:
        order_count, end_time, size = decoder.read_fields("usu")
        self._predicted_orders, self._predicted_slots, timers = [], {}, []
        for _ in range(size):
            index = decoder.read_unsigned()
            command = self._read_command(index, decoder)
            if index == COMPACT_TIMER:
                timers.append(command[1:])
                continue
            self._predicted_orders.append((self._time, command))
            if index - FIRST_ORDER in (ENTER, REPLACE):
                self._predicted_slots[self._token] = self._slots[self._token % SLOT_COUNT]
        orders = [encode_fields("s", time) + command[1:] for time, command in self._predicted_orders]
        return b"".join([encode_fields("uusu", SAVED_PREDICTION, order_count, end_time, len(orders)), *orders,
                         encode_fields("u", len(timers)), *timers])

    def _read_timer(self, fields: FieldReader) -> bytes:
        is_cancel, timer_id = fields.read_field(2, 0), fields.read_field(3, self._timer_id + 1)
        deadline = fields.read_field(4, 0 if is_cancel else self._time + self._timer_duration)
        if not is_cancel:
            self._timer_id, self._timer_duration = timer_id, deadline - self._time
        return encode_fields("u" + TIMER_LAYOUT, 1, timer_id, deadline, fields.read_field(5, 0), is_cancel)

    def _read_order(self, action: int, fields: FieldReader) -> bytes:
        is_enter, is_new = action == ENTER, action in (ENTER, REPLACE)
        token = fields.read_field(7 if is_new else 2, self._token + is_new)
        existing_token = fields.read_field(2 if is_new else 7, self._token if action == REPLACE else 0)
        base_index = fields.read_field(3, self._token % SLOT_COUNT) if is_enter else existing_token if is_new else token
        base = self._slots[base_index % SLOT_COUNT]
        order_id = (fields.read_field(8, self._order_id + 1) if is_enter else
                    fields.read_field(3, base.order_id + base_index - base.token))
        symbol = fields.read_field(4, base.symbol if is_enter else BLANK_SYMBOL)
        side = fields.read_field(9, base.side if is_enter else BLANK)
        terms = [fields.read_field(bit, value if is_new else default) for bit, value, default in
                 ((5, base.shares, 0), (6, base.price, 0), (10, base.time_in_force, 0), (11, base.display, BLANK))]
        if is_enter:
            self._order_id = order_id
        if is_new:
            self._token = token
            self._slots[token % SLOT_COUNT] = OrderSlot(
                token, existing_token, order_id, *((symbol, side) if is_enter else (base.symbol, base.side)), *terms)
        return encode_fields("u" + ORDER_LAYOUT, 0, order_id, action, token, existing_token, symbol, side, *terms)

    def _read_report(self, index: int, decoder: Decoder) -> bytes:
        report_type, fields = index - FIRST_REPORT, FieldReader(decoder)
        is_acknowledgement, is_fill = report_type in (ACCEPTED, REPLACED), report_type == FILLED
        has_price = is_acknowledgement or is_fill
        self._time = fields.read_field(0, self._time)
        delay = fields.read_field(1, max(self._delivery_time - self._time, 0))
        self._delivery_time = self._time + delay
        token = self._report_token = fields.read_field(2, self._report_token + 1)
        order = self._predicted_slots.get(token, self._slots[token % SLOT_COUNT])
        order_id = fields.read_field(7, order.order_id + token - order.token)
        symbol, side = fields.read_field(6, order.symbol), fields.read_field(8, order.side != ord("B"))
        shares = fields.read_field(3, 0 if report_type == REJECTED else order.shares)
        price = fields.read_field(4, order.price if has_price else 0)
        reference = fields.read_field(5, self._references[is_fill] + 1 if has_price else 0)
        code = self._codes[report_type] = fields.read_field(9, self._codes[report_type])
        previous_token = fields.read_field(10, order.existing_token if report_type == REPLACED else 0)
        report_symbol, report_side, time_in_force, display = (
            fields.read_field(bit, value if is_acknowledgement else default) for bit, value, default in
            ((11, symbol, BLANK_SYMBOL), (12, b"BS"[side], BLANK), (13, order.time_in_force, 0),
             (14, order.display, BLANK)))
        if has_price:
            self._references[is_fill] = reference
        return encode_fields(REPORT_LAYOUT, report_type, self._time, token, previous_token, report_symbol, report_side,
                             shares, price, time_in_force, display, code, reference, delay, order_id, symbol, side)
