#!/usr/bin/env python3
"""Runs each target of parser_fuzzer from valid seed inputs. Corpora and failing inputs stay in the build directory.

cmake -S . -B build-fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 -DLOMOND_FUZZ=ON && ninja -C build-fuzz parser_fuzzer
"""

import argparse
import gzip
import os
import struct
import subprocess
import sys
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path += [str(TESTS_DIRECTORY), str(TESTS_DIRECTORY / "conformance")]

from nasdaq_client import add_length_prefix, encode_cancel, encode_enter, encode_replace  # noqa: E402
from served_venue import ASK, BID, build_messages  # noqa: E402

SPEC = b"""tape = "run.toml"
seed = 1
clock = "wall"
wall = { speed = 2.5, start_time = "09:30:00" }
cluster = { engines = 2, failure_timeout = "1s" }
venue = { throttle_rate = 100 }
limits = { max_pnl_difference = 10.5 }
faults = { packet_loss = 0.1, event = [{ action = "kill", node = "engine", progress = 0.5 }] }
session = [{ username = "A" }]
[environment]
order_delay = { min = "25us", max = "1ms" }
clock_offset = "-1.5us"
[[strategy]]
name = "quoter"
type = "market_maker"
symbols = ["AAPL"]
parameters = { quantity = 100 }
"""


def join_frames(*bodies):
    return b"".join(map(add_length_prefix, bodies))


def build_seeds():
    messages = build_messages(1)[:20]
    header = messages[-1][1:11]
    tape = join_frames(
        *messages,
        b"E" + header + struct.pack(">QIQ", 4, 100, 1),
        b"X" + header + struct.pack(">QI", 4, 100),
        b"C" + header + struct.pack(">QIQcI", 5, 100, 2, b"Y", ASK),
        b"U" + header + struct.pack(">QQII", 4, 9, 100, BID),
        b"D" + header + struct.pack(">Q", 9),
    )
    orders = [
        b"U" + order
        for order in (
            encode_enter("1", BID),
            encode_enter("2", ASK, 500, side="S", time_in_force=3),
            encode_replace("1", "3", ASK, 900),
            encode_cancel("2", 100),
            encode_cancel("3"),
        )
    ]
    report = b"SE" + struct.pack(">Q14sIIcQ", 1, b"1".zfill(14), 100, BID, b"A", 1)
    return {
        "tape": [tape, gzip.compress(tape)],
        "feed_records": [b"\1\0" + tape, b"\1" * 64],
        "ouch": [join_frames(*orders, b"R", b"R"), b"".join(join_frames(order, b"R") for order in orders)],
        "soupbintcp": [
            join_frames(
                b"L" + b"USER  PASSWORD".ljust(45) + b"1", b"A" + b"1".rjust(30), b"SG" + b"7".rjust(20), report
            )
        ],
        "moldudp64": [struct.pack(">10sQH", b"SESSION001", 1, 2) + join_frames(*messages[:2])],
        "watermark_protocol": [join_frames(b"+R 1 2", b"+B0100000000", b"+T 3", *orders, b"+P 4 0 1", report,
                                           b"+N 4 5 1 6")],
        "session_entries": [bytes([index] + [1] * 64) for index in range(11)],
        "journal": [bytes([index] + [1] * 64) for index in range(8)],
        "csv": [b'Title\r\ntime;Latency (us)\r\n"12:00:01";"a""b"\r\n# note\n', "time,a\n1,2\n".encode("utf-16")],
        "spec": [SPEC, "\u00e9 = 1".encode()],
    }


def main():
    seeds = build_seeds()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=TESTS_DIRECTORY.parent / "build-fuzz")
    parser.add_argument("--seconds", type=int, default=15, help="per target")
    parser.add_argument("--target", action="append", choices=seeds, help="default: all")
    options = parser.parse_args()
    failed_targets = []
    for target in options.target or seeds:
        corpus = options.build_directory / "corpus" / target
        corpus.mkdir(parents=True, exist_ok=True)
        for index, seed in enumerate(seeds[target]):
            (corpus / f"seed-{index}").write_bytes(seed)
        result = subprocess.run(
            [
                options.build_directory / "parser_fuzzer",
                corpus,
                f"-max_total_time={options.seconds}",
                "-timeout=20",
                f"-artifact_prefix={corpus}-",
            ],
            env={**os.environ, "LOMOND_FUZZ_TARGET": target},
            stderr=subprocess.PIPE,
        )
        lines = result.stderr.decode(errors="replace").splitlines()
        print(f"{target}:", "\n".join(lines[-60 if result.returncode else -1:]), flush=True)
        if result.returncode:
            failed_targets.append(target)
    sys.exit(f"failed: {failed_targets}" if failed_targets else 0)


if __name__ == "__main__":
    main()
