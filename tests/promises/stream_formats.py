"""Decodes run.bin, session streams (docs/reference/formats.md) and feed manifests (docs/internals/feed.md)."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from promises.compact_entries import ORDER_LAYOUT, TIMER_LAYOUT, EntryContext
from promises.encoding import Decoder, hash_bytes

(FRONTIER, OUTPUT, REPORT_INPUT, INHERITED_TIMER, DELIVERY_STAMP, ARRIVAL_STAMP, MARK, VENUE_CHECKPOINT,
 REPLAY_POSITION, POSITIONAL_SESSION_END, CLIENT_TOKEN, FRONTIER_DIGEST, SAVED_FORECAST, SESSION_END,
 SAVED_PREDICTION, DELIVERED_REPORTS, PREDICTION_MODE) = range(17)
CHECKPOINT_DIGEST = 40
ORDER_COMMAND, TIMER_COMMAND, SIGNAL_COMMAND = range(3)
CHUNK_INFO_LAYOUT = "uuuuu"
CLIENT_TOKEN_LAYOUT = "7741"  # The text has 14 bytes.
TAPE_HASH_TAG = 9


class SavedReport(NamedTuple):
    """The first five fields are those of a Report row."""
    time: int
    exchange_time: int
    report_type: int
    order_id: int
    code: int
    price: int  # 0 if the OUCH message has none, like `shares`.
    shares: int
    reference: int
    record_index: int  # Of the first record that holds it, possibly in a forecast.


@dataclass
class SavedSession:
    reports: list[SavedReport] = field(default_factory=list)
    timers: dict[int, tuple[int, int]] = field(default_factory=dict)  # Deadline and period by timer id.
    predicted_timers: set[tuple[int, int, int]] = field(default_factory=set)  # Timer id, deadline and period.
    order_count: int = 0
    delivered_report_counts: dict[int, int] = field(default_factory=dict)  # By the index of the next order.
    delivery_stamps: dict[int, int] = field(default_factory=dict)  # The end of the feed by delivery time.
    frontiers: dict[int, int] = field(default_factory=dict)  # The inputs delivered before each record, by its index.


class SliceManifest(NamedTuple):
    chunk_hashes: dict[int, int]  # By partition.
    end_index: int  # In the tape's messages.


def read_run_record(output_directory: Path) -> dict[int, list[int | bytes]]:
    decoder = Decoder((output_directory / "run.bin").read_bytes())
    version, checksum = decoder.read_fields("uu")
    assert (version, checksum) == (2, hash_bytes(decoder.get_remainder()))
    return decoder.read_message()


def read_output(decoder: Decoder, session: SavedSession) -> list[int] | None:
    """Returns the fields of an order, and None for another command."""
    _input_count, _time, command = decoder.read_fields("usu")
    if command == ORDER_COMMAND:
        session.order_count += 1
        return decoder.read_fields(ORDER_LAYOUT)
    if command == SIGNAL_COMMAND:
        decoder.read_string()
        decoder.read_unsigned()
    else:
        timer_id, deadline, period, is_cancel = decoder.read_fields(TIMER_LAYOUT)
        if not is_cancel:
            session.timers[timer_id] = deadline, period
    return None


def read_prediction(decoder: Decoder, session: SavedSession) -> list[list[int]]:
    """Replaces the previous prediction's timers, and returns the fields of the predicted orders."""
    order_count, _end_time = decoder.read_fields("us")
    assert order_count == session.order_count
    orders = [order for _arrival_time, *order in decoder.read_vector("s" + ORDER_LAYOUT)]
    session.predicted_timers = {(timer_id, deadline, period)
                                for timer_id, deadline, period, _is_cancel in decoder.read_vector(TIMER_LAYOUT)}
    return orders


def read_report(decoder: Decoder, record_index: int) -> SavedReport:
    report_type, time, *_, shares, price, _time_in_force, _display, code, reference = decoder.read_fields(
        "1suu81uuu11u")
    delay, order_id, _symbol, _side = decoder.read_fields("su81")
    return SavedReport(time + delay, time, report_type, order_id, code, price, shares, reference, record_index)


def merge_forecasts(earlier: list[SavedReport], later: list[SavedReport]) -> list[SavedReport]:
    """A restarted worker may save a shorter forecast. `earlier` stays valid until `later` contradicts it."""
    for index, report in enumerate(later):
        if index == len(earlier) or earlier[index][:-1] != report[:-1]:
            return earlier[:index] + later[index:]
    return earlier


def decode_session(records: list[bytes]) -> SavedSession:
    """Decodes a `live` or `sim` stream. Its reports end with those of a forecast that is still valid."""
    session = SavedSession()
    forecast: list[SavedReport] = []
    predicted_orders: list[list[int]] = []
    context = EntryContext()
    for record_index, record in enumerate(records[1:], 1):
        for decoder in context.expand_entries(record):
            if (entry := decoder.read_unsigned()) in (POSITIONAL_SESSION_END, SESSION_END):
                return session
            if entry == OUTPUT:
                order = read_output(decoder, session)
                if order in predicted_orders[:1]:
                    predicted_orders.pop(0)
                elif order:
                    forecast, predicted_orders = [], []
            elif entry == SAVED_PREDICTION:
                forecast, predicted_orders = [], read_prediction(decoder, session)
            elif entry == REPORT_INPUT:
                report = read_report(decoder, record_index)
                if not forecast or forecast[0][:-1] != report[:-1]:
                    forecast = [report]
                session.reports.append(forecast.pop(0))
            elif entry == SAVED_FORECAST:
                report_count, size = decoder.read_fields("uu")
                assert report_count == len(session.reports)
                forecast = merge_forecasts(forecast, [read_report(decoder, record_index) for _ in range(size)])
            elif entry == FRONTIER:
                session.frontiers[record_index] = decoder.read_unsigned()
            elif entry == DELIVERY_STAMP:
                time, feed_end_time = decoder.read_fields("ss")
                session.delivery_stamps[time] = feed_end_time
            elif entry == MARK:
                decoder.read_fields("uuuussu1")
                decoder.read_vector("sussu")
                decoder.read_fields("uu")
            elif entry == VENUE_CHECKPOINT:
                decoder.read_fields("usssuu")
                decoder.read_string()
            elif entry == DELIVERED_REPORTS:
                session.delivered_report_counts[session.order_count] = decoder.read_unsigned()
            elif entry == CLIENT_TOKEN:
                decoder.read_fields(CLIENT_TOKEN_LAYOUT)
            elif entry in (FRONTIER_DIGEST, ARRIVAL_STAMP, PREDICTION_MODE, CHECKPOINT_DIGEST):
                decoder.read_unsigned()
            else:
                raise ValueError(f"unexpected session entry index={entry}")
    session.reports += forecast
    return session


def decode_manifest(record: bytes) -> SliceManifest:
    decoder = Decoder(record)
    decoder.read_fields("1usuu1uuus")  # Version, SliceInfo and start time.
    decoder.read_vector("u8u")  # Listings.
    decoder.read_vector("u")  # Unlisted locates.
    chunks = decoder.read_vector(CHUNK_INFO_LAYOUT)
    for _tick_index in range(decoder.read_unsigned()):
        decoder.read_fields("ss")
        decoder.read_vector(CHUNK_INFO_LAYOUT)
    decoder.read_vector("uuu")  # Snapshots.
    return SliceManifest({chunk[0]: chunk[-1] for chunk in chunks}, decoder.read_unsigned())
