#!/usr/bin/python3
"""Times every context method and whole order round trips, in C++ and Python, at two sizes.

A size is the number of open orders and of tape orders at the best bid. Instruments and levels are a tenth of it.
"""

import argparse
import json
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from night_inputs import PROGRAM

SIZES = (1_000, 10_000)
REPEAT_COUNT = 3
BEST_BID = 10_000_000
CENT = 100
HOUR = 3_600 * 10**9


def encode_message(message_type: bytes, locate: int, hour: int, body: bytes) -> bytes:
    return struct.pack(">HcHH", 11 + len(body), message_type, locate, 0) + (hour * HOUR).to_bytes(6, "big") + body


def encode_tape(size: int) -> bytes:
    listings = [encode_message(b"R", locate, 4, f"S{locate}".encode().ljust(28)) for locate in range(1, size // 10 + 1)]
    prices = [BEST_BID] * size + [BEST_BID - CENT * level for level in range(1, size // 10)]
    adds = [encode_message(b"A", 1, 9, struct.pack(">QcI8sI", reference, b"B", 100, b"S1      ", price))
            for reference, price in enumerate(prices)]
    return b"".join([*listings, *adds, encode_message(b"S", 0, 16, b"M")])


def run_probe(program: Path, build_setting: str, size: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as directory:
        spec, output_directory = Path(directory, "run.toml"), Path(directory, "output")
        Path(directory, "day.itch").write_bytes(encode_tape(size))
        spec.write_text(f'tape = "day.itch"\nvenue.throttle_burst = 1_000_000\n[[strategy]]\n{build_setting}\n'
                        f'symbols = "all"\nparameters.size = {size}\n')
        subprocess.run([program, "backtest", spec, "--output", output_directory], check=True, capture_output=True)
        fill_count = json.loads((output_directory / "summary.json").read_text())["counters"]["fills"]
        if fill_count != size:
            sys.exit(f"the probe has {fill_count} fills; expected {size}")
        lines = subprocess.check_output(
            [program, "export", f"{output_directory}:sim", "--stream=outputs", "--format=jsonl"]).splitlines()
    return {row["name"]: row["value"] for row in map(json.loads, lines) if row.get("name")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--library", type=Path, default=PROGRAM.parent / "bench" / "libcontext_probe.so")
    arguments = parser.parse_args()
    settings = (f'library = "{arguments.library.resolve()}"',
                f'python = "{Path(__file__).resolve().parent}/plugins/context_probe.py"')
    columns = [[run_probe(arguments.program, setting, size) for _ in range(REPEAT_COUNT)]
               for setting in settings for size in SIZES]
    titles = (f"{language} {size:,}" for language in ("C++", "Python") for size in SIZES)
    print(f"{'CPU ns per call or order':<26}", *(f"{title:>18}" for title in titles))
    for name in columns[0][0]:
        samples = ([run[name] for run in runs] for runs in columns)
        print(f"{name:<26}", *(f"{min(values):,.0f}-{max(values):,.0f}".rjust(18) for values in samples))


if __name__ == "__main__":
    main()
