"""P2: compares what strategies saw with the replicas' disks. Each check yields descriptions of violations."""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from promises.encoding import hash_bytes
from promises.itch_tape import Tape, get_partition
from promises.recording import FILLED, NO_LIMIT, Feed, Report, Row, SetTimer, Timer
from promises.replica_disks import read_saved_chains
from promises.scenario import Scenario, Strategy
from promises.stream_formats import SavedSession, decode_manifest, decode_session

MANIFEST_STREAM = "feed/manifests"
# The path whose stream saves the inputs of each path.
SOURCE_PATHS = {"sim": "sim", "live": "live", "replay": "live", "replay-sim": "sim"}


def get_chunk_stream(partition: int) -> str:
    return f"feed/partition-{partition:03}"


def check_saved_feed(records: dict[str, list[bytes]], tape: Tape, last_key: int) -> Iterator[str]:
    """Every slice up to the one with last_key has its manifest and chunks, with the hashes of the tape's bytes."""
    delivered_count = tape.count_events_before(last_key + 1)
    first_index = 0
    for slice_index, manifest in enumerate(map(decode_manifest, records[MANIFEST_STREAM])):
        if first_index >= delivered_count:
            break
        chunks = defaultdict(list)
        for frame in tape.frames[first_index:manifest.end_index]:
            chunks[get_partition(frame)].append(frame)
        if manifest.chunk_hashes != {partition: hash_bytes(b"".join(frames)) for partition, frames in chunks.items()}:
            yield f"P1: the chunk hashes of slice {slice_index} are not those of the tape"
        if any(len(records[get_chunk_stream(partition)]) <= slice_index for partition in chunks):
            yield f"P2: slice {slice_index} was delivered, and one of its chunks is not saved"
        first_index = manifest.end_index
    if first_index < delivered_count:
        yield f"P2: tape messages {first_index} to {delivered_count - 1} were delivered and are not saved"


def find_callback_indices(tape: Tape, strategy: Strategy) -> list[int]:
    """Returns the index, among a strategy's feed inputs, of each callback. A snapshot has them at its last input."""
    keys = {event.key for event in tape.select_callbacks(strategy.symbols, strategy.start_time)}
    inputs = tape.select_inputs(strategy.symbols, strategy.start_time)
    snapshot_size = sum(event.key >> 16 <= strategy.start_time for event in inputs)
    return [max(index, snapshot_size - 1) for index, event in enumerate(inputs) if event.key in keys]


def check_saved_session(rows: list[Row], saved: SavedSession, has_stamps: bool,
                        callback_indices: Iterator[int]) -> Iterator[str]:
    """A report must be in a record that was written before its delivery, as that record's frontier shows."""
    saved_reports = iter(saved.reports)
    timers = {row.timer_id: (row.deadline, row.period) for row in rows if isinstance(row, SetTimer)}
    # Feed events without a callback have no row, so the next callback only bounds the event index of a report.
    max_feed_count, other_input_count = next(callback_indices), 0
    for row in rows:
        is_saved = True
        if isinstance(row, Feed):
            is_saved = not has_stamps or row.key >> 16 < saved.delivery_stamps.get(row.time, 0)
            max_feed_count = next(callback_indices, NO_LIMIT)
        elif isinstance(row, Timer):
            is_predicted = (row.timer_id, *timers[row.timer_id]) in saved.predicted_timers
            is_saved = ((is_predicted or saved.timers.get(row.timer_id) == timers[row.timer_id])
                        and (not has_stamps or row.time in saved.delivery_stamps))
        elif isinstance(row, Report):
            report = next(saved_reports, None)
            is_saved = (report is not None and report[:5] == row[:5] and report.price in (0, row.price)
                        and report.shares in (0, row.quantity)
                        and saved.frontiers[report.record_index] <= max_feed_count + other_input_count)
        other_input_count += isinstance(row, (Timer, Report))
        if not is_saved:
            yield f"P2: {row} was delivered and is not saved"
            break
    match_numbers = [report.reference for report in saved.reports if report.report_type == FILLED]
    if len(set(match_numbers)) < len(match_numbers):
        yield "P3: two fills have the same match number"


def check_saved_inputs(sessions: dict[str, list[Row]], journal_directory: Path, tape: Tape, scenario: Scenario,
                       copy_count: int) -> Iterator[str]:
    """Every input in `sessions`, which must have been read before this call, is intact on copy_count disks."""
    sources = {stream: stream.replace(path, source_path, 1) for stream in sessions
               for path, source_path in SOURCE_PATHS.items() if stream.startswith(f"{path}/")}
    feed_streams = {MANIFEST_STREAM, *map(get_chunk_stream, set(map(get_partition, tape.frames)))}
    chains = read_saved_chains(journal_directory, {*sources.values(), *feed_streams}, copy_count)
    last_keys = [next((row.key for row in reversed(rows) if isinstance(row, Feed)), 0) for rows in sessions.values()]
    yield from check_saved_feed({stream: max(chains[stream], key=len) for stream in feed_streams}, tape,
                                max(last_keys, default=0))
    callback_indices = {strategy.name: find_callback_indices(tape, strategy) for strategy in scenario.strategies}
    for stream, source in sources.items():
        has_stamps = scenario.clock == "wall" and source.startswith("live")
        indices = callback_indices[stream.partition("/")[2]]
        results = (list(check_saved_session(sessions[stream], decode_session(records), has_stamps, iter(indices)))
                   for records in chains[source])
        for violation in min(results, key=len):
            yield f"{violation} ({stream})"
