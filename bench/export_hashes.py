#!/usr/bin/python3
"""Prints hashes of a finished reference night's exports. They depend only on the tape, the spec and the rules."""

import argparse
import hashlib
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

PROGRAM = Path(__file__).resolve().parents[1] / "build" / "lomond"
NONDETERMINISTIC_FAMILY = "defective"
HASH_LENGTH = 16
READ_SIZE = 1 << 20


class Export(NamedTuple):
    path: str
    stream: str
    family: str = ""


def list_exports(run_directory: Path) -> list[Export]:
    summary = json.loads((run_directory / "summary.json").read_text())
    families = {row["name"].split("-")[0] for row in summary["strategies"]} - {NONDETERMINISTIC_FAMILY}
    return [Export("live", "feed")] + [Export(path, stream, family) for family in sorted(families)
                                       for path in ("live", "sim") for stream in ("reports", "outputs")]


def hash_export(program: Path, run_directory: Path, export: Export) -> str:
    """Returns a line with the hash and the name of the export."""
    command = [str(program), "export", f"{run_directory}:{export.path}", "--stream", export.stream, "--format", "raw",
               *(["--strategy", f"{export.family}*"] if export.family else [])]
    digest = hashlib.sha256()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        while block := process.stdout.read(READ_SIZE):
            digest.update(block)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return " ".join([digest.hexdigest()[:HASH_LENGTH], *export]).rstrip()


def print_export_hashes(program: Path, run_directory: Path) -> None:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        lines = executor.map(lambda export: hash_export(program, run_directory, export), list_exports(run_directory))
        text = "".join(f"{line}\n" for line in lines)
    print(f"{text}{hashlib.sha256(text.encode()).hexdigest()[:HASH_LENGTH]} all exports")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--index", type=int, help="print only this line, from 0, so that machines can share the work")
    arguments = parser.parse_args()
    if arguments.index is None:
        print_export_hashes(arguments.program, arguments.run_directory)
    else:
        export = list_exports(arguments.run_directory)[arguments.index]
        print(hash_export(arguments.program, arguments.run_directory, export))


if __name__ == "__main__":
    main()
