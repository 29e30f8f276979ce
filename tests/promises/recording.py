"""Reads what tests/plugins/recording_strategy.cpp writes: the inputs and outputs of each worker process."""

import mmap
import struct
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

# Row index, index into ROW_TYPES, and that type's fields.
ROW_FORMAT = struct.Struct("<10q")
NO_LIMIT = 1 << 62
ACCEPTED, REJECTED, REPLACED, FILLED, CANCELED, SYSTEM = range(6)


class Feed(NamedTuple):
    time: int
    key: int
    event_type: int
    symbol: int
    price: int
    quantity: int
    bid: int  # price << 32 | quantity
    ask: int


class Report(NamedTuple):
    time: int
    exchange_time: int
    report_type: int
    order_id: int
    code: int
    price: int
    quantity: int
    leaves_quantity: int


class Timer(NamedTuple):
    time: int
    timer_id: int
    monotonic_time: int


class Submit(NamedTuple):
    time: int
    order_id: int
    price: int
    quantity: int
    symbol: int
    is_sell: int
    time_in_force: int


class Modify(NamedTuple):
    time: int
    order_id: int
    price: int
    quantity: int


class Reduce(NamedTuple):
    time: int
    order_id: int
    quantity: int


class SetTimer(NamedTuple):
    time: int
    timer_id: int
    deadline: int
    period: int


class CancelTimer(NamedTuple):
    time: int
    timer_id: int


class Signal(NamedTuple):
    time: int
    value: int


class Stop(NamedTuple):
    time: int
    cash: int


Row = Feed | Report | Timer | Submit | Modify | Reduce | SetTimer | CancelTimer | Signal | Stop
ROW_TYPES: list[type[Row]] = [Feed, Report, Timer, Submit, Modify, Reduce, SetTimer, CancelTimer, Signal, Stop]


@dataclass
class Incarnation:
    """The rows of one worker process. One that resumes from a checkpoint starts at a positive offset."""
    file_name: str
    offset: int
    content: bytes


class Gate:
    """Blocks every recording strategy at its first book update after a tape time."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        with (directory / "gate").open("w+b") as file:
            file.truncate(16)
            self._words = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    def set_limit(self, time: int) -> None:
        self._words[0] = time

    def get_live_time(self) -> int:
        return self._words[1]


def encode_symbol(symbol: str) -> int:
    return int.from_bytes(symbol.ljust(8).encode(), "little")


def parse_rows(content: bytes) -> list[Row]:
    ends = [2 + len(row_type._fields) for row_type in ROW_TYPES]
    return [ROW_TYPES[values[1]](*values[2:ends[values[1]]]) for values in ROW_FORMAT.iter_unpack(content)]


def read_incarnations(directory: Path) -> dict[str, list[Incarnation]]:
    """Returns the incarnations that recorded anything, oldest first, by stream name (PATH/STRATEGY)."""
    incarnations = defaultdict(list)
    for file in sorted(directory.glob("*.rows"), key=lambda file: int(file.name.split(".")[2])):
        content = file.read_bytes()
        if content := content[:len(content) - len(content) % ROW_FORMAT.size]:
            offset = ROW_FORMAT.unpack_from(content)[0] * ROW_FORMAT.size
            incarnations["/".join(file.name.split(".")[:2])].append(Incarnation(file.name, offset, content))
    return dict(incarnations)


def merge_incarnations(incarnations: list[Incarnation]) -> bytes:
    """Returns each row as it was first recorded."""
    merged = b""
    for incarnation in incarnations:
        if incarnation.offset <= len(merged):
            merged += incarnation.content[len(merged) - incarnation.offset:]
    return merged
