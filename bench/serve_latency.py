#!/usr/bin/env python3
"""Measures the acknowledgement latency of `lomond serve` under open-loop load, optionally across a node's crash.

Build the targets lomond and roles_order_latency first. All traffic stays on loopback.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

TAPE_MESSAGES_PER_SECOND = 30_000
TAPE_MARGIN_SECONDS = 60
SYMBOLS = [f"S{rank:04}" for rank in range(1, 51)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument(
        "--rate", type=int, default=10_000, help="orders per second and client; 90%% are later cancelled"
    )
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument(
        "--kill", metavar="NODE", help="a node to kill midway, such as gateway-0, engine-0 or journal-0"
    )
    parser.add_argument("--cold", action="store_true", help="start while the sequencer is still journalling the tape")
    return parser.parse_args()


def write_spec(program: Path, directory: Path, options: argparse.Namespace) -> Path:
    tape_seconds = options.seconds + TAPE_MARGIN_SECONDS
    subprocess.run(
        [
            program,
            "tape",
            "generate",
            f"--messages={tape_seconds * TAPE_MESSAGES_PER_SECOND}",
            "--instruments=500",
            f"--duration={tape_seconds}s",
            "--output",
            directory / "tape.itch",
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    sessions = "".join(f'[[session]]\nusername = "U{index}"\n' for index in range(options.clients))
    spec = directory / "venue.toml"
    spec.write_text(
        f'tape = "tape.itch"\n[wall]\nstart_time = "09:30:00"\n[cluster]\ngateways = {options.gateways}\n{sessions}'
    )
    return spec


def read_status(program: Path, output_directory: Path) -> Any:
    return json.loads(subprocess.check_output([program, "status", output_directory, "--json"]))


def run_clients(program: Path, output_directory: Path, options: argparse.Namespace) -> list[int]:
    # Progress stays 0 until the sequencer has journalled the whole tape.
    while not options.cold and read_status(program, output_directory)["progress"] == 0:
        time.sleep(0.1)
    order_entry = json.loads((output_directory / "endpoints.json").read_text())["order_entry"]
    clients = [
        subprocess.Popen(
            [
                options.build_directory / "roles_order_latency",
                entry["endpoint"].split(":")[1],
                username,
                entry["password_file"],
                str(options.rate),
                str(options.rate * options.seconds),
                *SYMBOLS,
            ]
        )
        for username, entry in order_entry.items()
    ]
    if options.kill:
        nodes = read_status(program, output_directory)["nodes"]
        pid = {node["name"]: node["pid"] for node in nodes}[options.kill]
        time.sleep(options.seconds / 2)
        os.kill(pid, signal.SIGKILL)
    return [client.wait() for client in clients]


def main() -> None:
    options = parse_arguments()
    program = options.build_directory / "lomond"
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory, "run")
        spec = write_spec(program, Path(directory), options)
        with subprocess.Popen([program, "serve", spec, "--output", output_directory], stdout=subprocess.PIPE) as venue:
            assert venue.stdout is not None
            try:
                if not any(b"endpoints.json" in line for line in venue.stdout):
                    sys.exit("the venue did not start")
                if any(run_clients(program, output_directory, options)):
                    sys.exit("a client failed")
            finally:
                venue.terminate()
                venue.communicate()


if __name__ == "__main__":
    main()
