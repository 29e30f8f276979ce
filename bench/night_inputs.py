"""Tapes and specs for the benchmarks that vary the reference night."""

import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from night_spec import ENVIRONMENT, INSTRUMENT_COUNT, Strategy

PROGRAM = Path(__file__).resolve().parents[1] / "build" / "lomond"


@contextmanager
def open_work_directory(kept_directory: Path | None = None) -> Iterator[Path]:
    """Yields `kept_directory` or a temporary one. That is not under /tmp, where flushes may cost nothing."""
    with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as temporary_directory:
        directory = kept_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        yield directory


def generate_tape(path: Path, message_count: int, seed: int, *options: str,
                  instrument_count: int = INSTRUMENT_COUNT) -> Path:
    """Flushes the tape, so that its writeback does not delay the commits of a measured run."""
    subprocess.run([PROGRAM, "tape", "generate", f"--messages={message_count}", f"--instruments={instrument_count}",
                    f"--seed={seed}", *options, "--output", path], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["sync", path], check=True)
    return path


def write_spec(tape: Path, seed: int, settings: Iterable[str], strategies: Iterable[Strategy]) -> Path:
    """Writes the spec beside `tape`. Each of `settings` is a line with a top-level or dotted key."""
    path = tape.with_suffix(".toml")
    path.write_text("\n".join([f'tape = "{tape.name}"', f"seed = {seed}", *settings, ENVIRONMENT,
                               *(strategy.format_entry() for strategy in strategies)]))
    return path
