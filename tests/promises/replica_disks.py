"""Reads the files of journal replicas, as docs/internals/journal.md specifies them."""

import struct
from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from itertools import combinations, takewhile
from pathlib import Path

from promises.encoding import Decoder, decompress_bytes, hash_bytes

FRAME_HEADER = struct.Struct("<Q4sIIIQ")
LOG_ALIGNMENT = 4096
FINAL_SEAL = 1


@dataclass
class Update:
    """Its records replace those of the stream from first_index on."""
    sequence: int
    first_index: int
    first_digest: int
    end_digest: int | None  # A short update has none.
    is_bulk: bool
    seal: int
    records: bytes = b""


class Link(bytes):
    """Follows the records of an extent, and has the name of the next."""


def read_frames(path: Path, alignment: int) -> Iterator[tuple[Decoder, bytes]]:
    """Yields the metadata and payload of each frame before the first damaged one."""
    content = path.read_bytes() if path.exists() else b""
    offset = 0
    while offset + FRAME_HEADER.size <= len(content):
        checksum, magic, version, metadata_size, payload_size, payload_checksum = FRAME_HEADER.unpack_from(
            content, offset)
        payload_offset = offset + FRAME_HEADER.size + metadata_size
        payload = content[payload_offset:payload_offset + payload_size]
        if (magic, version, checksum, payload_checksum) != (
                b"LMJL", 2, hash_bytes(content[offset + 8:payload_offset]), hash_bytes(payload)):
            return
        yield Decoder(content[offset + FRAME_HEADER.size:payload_offset]), payload
        offset = (payload_offset + payload_size + alignment - 1) // alignment * alignment


def read_update(decoder: Decoder) -> Update:
    sequence, first_index, first_digest, is_bulk, *_fence_epoch = decoder.read_fields("uuu1uu")
    decoder.read_vector("uuu")  # The history of epochs.
    _record_count, end_digest, seal, *_lengths = decoder.read_fields("uuuuu")
    return Update(sequence, first_index, first_digest, end_digest, bool(is_bulk), seal)


def read_short_update(decoder: Decoder) -> Update:
    sequence, first_index, first_digest = decoder.read_fields("uuu")
    decoder.read_vector("uuu")  # The history of epochs.
    decoder.read_fields("uu")  # The uncommitted count and expected_length.
    return Update(sequence, first_index, first_digest, None, False, 0)


def read_segments(path: Path, streams: Collection[str]) -> Iterator[tuple[str, Update]]:
    for metadata, payload in read_frames(path, 1):
        if (stream := metadata.read_string().decode()).partition("@")[0] in streams:
            update = read_update(metadata)
            is_compressed = payload and not update.is_bulk
            update.records = decompress_bytes(payload, metadata.read_unsigned()) if is_compressed else payload
            yield stream, update


def read_log(path: Path) -> Iterator[tuple[str, Update]]:
    generations = set()
    for metadata, _ in read_frames(path, LOG_ALIGNMENT):
        generations.add(metadata.read_unsigned())
        if len(generations) > 1:
            return
        while not metadata.is_at_end():
            if stream := metadata.read_string().decode():
                update = read_update(metadata)
            else:
                stream = metadata.read_string().decode()
                update = read_short_update(metadata)
            update.records = metadata.read_string()
            yield stream, update


def apply_updates(extent: str, updates: list[Update]) -> list[bytes]:
    """Returns the extent's records and link, up to the first update that does not continue the hash chain."""
    records: list[bytes] = []
    digests = [0]
    for update in updates:
        if digests[update.first_index:update.first_index + 1] != [update.first_digest]:
            break
        del records[update.first_index:], digests[update.first_index + 1:]
        decoder = Decoder(update.records)
        while not decoder.is_at_end():
            records.append(decoder.read_string())
            digests.append(hash_bytes(records[-1], digests[-1]))
        if update.end_digest not in (None, digests[-1]):
            raise ValueError(f"the records from first_index={update.first_index} do not match their digest")
        if update.seal > FINAL_SEAL:
            records.append(Link(f"{extent.partition('@')[0]}@{update.seal:016x}".encode()))
    return records


def read_replica(directory: Path, streams: Collection[str]) -> dict[str, list[bytes]]:
    """Returns the content of each extent of `streams`."""
    updates = defaultdict(list)
    for stream, update in read_segments(directory / "segments", streams):
        updates[stream].append(update)
    logged_updates = [*read_log(directory / "wal-0"), *read_log(directory / "wal-1")]
    for stream, update in sorted(logged_updates, key=lambda entry: entry[1].sequence):
        if not updates[stream] or update.sequence > updates[stream][-1].sequence:
            updates[stream].append(update)
    return defaultdict(list, {extent: apply_updates(extent, updates[extent]) for extent in updates
                              if extent.partition("@")[0] in streams})


def find_common_prefix(copies: tuple[list[bytes], ...]) -> list[bytes]:
    return [records[0] for records in takewhile(lambda records: len(set(records)) == 1, zip(*copies))]


def read_saved_chains(journal_directory: Path, streams: Collection[str],
                      copy_count: int) -> dict[str, list[list[bytes]]]:
    """Returns each stream's longest prefixes that are intact and equal on copy_count disks. A stream has several if it
    was recomputed. The directories NAME@MACHINE of one machine count as one disk."""
    replicas = [(directory.name.rpartition("@")[2], read_replica(directory, streams))
                for directory in journal_directory.iterdir()]

    def read_chains(extent: str) -> list[list[bytes]]:
        copies = [(disk, replica[extent]) for disk, replica in replicas if replica[extent]]
        prefixes = [find_common_prefix(tuple(records for _, records in quorum))
                    for quorum in combinations(copies, copy_count) if len(dict(quorum)) == copy_count]
        longest: list[list[bytes]] = []
        for prefix in sorted(prefixes, key=len, reverse=True):
            if all(records[:len(prefix)] != prefix for records in longest):
                longest.append(prefix)
        return [chain for records in longest or [[]] for chain in (
            [records[:-1] + rest for rest in read_chains(records[-1].decode())]
            if records and isinstance(records[-1], Link) else [records])]

    return {stream: read_chains(stream) for stream in streams}


def read_saved_records(journal_directory: Path, streams: Collection[str], copy_count: int) -> dict[str, list[bytes]]:
    """Returns the longest of each stream's chains."""
    chains = read_saved_chains(journal_directory, streams, copy_count)
    return {stream: max(chains[stream], key=len) for stream in streams}
