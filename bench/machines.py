#!/usr/bin/python3
"""Prepares separate machines for `night.py --cluster`, and measures their round-trip and flush times."""

import argparse
import json
import mmap
import os
import secrets
import socket
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from machine_usage import serve_usage

PROBE_PORT = 7399
MESSAGE_SIZE = 256
BLOCK_SIZE = 4096
TIMEOUT_SECONDS = 5


def write_cluster_file(arguments: argparse.Namespace) -> None:
    secret_file = arguments.output.with_name("secret")
    secret_file.parent.mkdir(parents=True, exist_ok=True)
    if not secret_file.exists():
        secret_file.touch(0o600)
        secret_file.write_text(secrets.token_hex())
    worker_roles = ["gateway", "host"] if arguments.engines else ["engine", "gateway", "host"]
    all_roles = ["journal", *worker_roles]
    lines = ['secret_file = "secret"',
             'feed = "unicast"' if arguments.multicast_ttl is None else f"multicast_ttl = {arguments.multicast_ttl}"]
    # Without dedicated machines, the planner chooses everything but the machine with the tape.
    has_roles = bool(arguments.journals or arguments.engines)
    launcher_roles = ["sequencer", "coordinator"] if has_roles else ["sequencer"]
    for names, roles, is_spare in (([arguments.launcher], launcher_roles, False),
                                   (arguments.journals, ["journal"], False),
                                   (arguments.engines, ["engine"], False),
                                   (arguments.workers, worker_roles if arguments.journals else all_roles, False),
                                   (arguments.spares, all_roles, True)):
        if names:
            lines += ["", "[[machine]]", f"name = {json.dumps(names)}", f"spare = {json.dumps(is_spare)}"]
            if has_roles or roles is launcher_roles:
                lines.append(f"roles = {json.dumps(roles)}")
    arguments.output.write_text("\n".join(lines) + "\n")


def serve_probes(arguments: argparse.Namespace) -> None:
    threading.Thread(target=serve_usage, args=[arguments.name], daemon=True).start()
    with socket.create_server((arguments.name, PROBE_PORT)) as server:
        while True:
            with suppress(ConnectionError), server.accept()[0] as connection:
                while message := connection.recv(MESSAGE_SIZE, socket.MSG_WAITALL):
                    connection.sendall(message)


def measure_milliseconds(operation: Callable[[], object], sample_count: int) -> list[float]:
    samples = []
    for _ in range(sample_count):
        start_time = time.perf_counter()
        operation()
        samples.append((time.perf_counter() - start_time) * 1e3)
    return samples


def print_samples(label: str, samples: list[float]) -> None:
    print(f"{label}: median {statistics.median(samples):.3f} ms, mean {statistics.mean(samples):.3f} ms,",
          f"p99 {sorted(samples)[len(samples) * 99 // 100]:.3f} ms", flush=True)


def measure_round_trips(name: str, sample_count: int) -> list[float]:
    with socket.create_connection((name, PROBE_PORT), TIMEOUT_SECONDS) as connection:
        reader = connection.makefile("rb")

        def exchange_message() -> None:
            connection.sendall(bytes(MESSAGE_SIZE))
            if len(reader.read(MESSAGE_SIZE)) != MESSAGE_SIZE:
                raise ConnectionError("the connection was closed")

        return measure_milliseconds(exchange_message, sample_count)


def probe_round_trips(arguments: argparse.Namespace) -> None:
    all_samples = []
    for name in arguments.names:
        try:
            samples = measure_round_trips(name, arguments.samples)
        except OSError as error:
            sys.exit(f"{name}:{PROBE_PORT}: {error}; check that `machines.py serve {name}` runs there")
        print_samples(f"round trip to {name}", samples)
        all_samples += samples
    print_samples("round trip to all", all_samples)


def probe_flushes(arguments: argparse.Namespace) -> None:
    """Overwrites allocated blocks with O_DIRECT and O_DSYNC, as a replica's write-ahead log does."""
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=arguments.directory, buffering=0) as file, mmap.mmap(-1, BLOCK_SIZE) as block:
        file.write(bytes(BLOCK_SIZE * arguments.samples))
        os.fsync(file.fileno())
        block.write(os.urandom(BLOCK_SIZE))
        with open(os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC), "wb", buffering=0) as log:
            print_samples("flush", measure_milliseconds(lambda: log.write(block), arguments.samples))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    write = commands.add_parser("write", help="write a cluster file, and a secret beside it unless one exists")
    write.add_argument("output", type=Path)
    write.add_argument("--launcher", required=True, help="the machine with the tape")
    write.add_argument("--journals", nargs="+", help="by default, the planner chooses them among the workers")
    write.add_argument("--engines", nargs="+", help="by default, the workers run them")
    write.add_argument("--multicast-ttl", type=int, help="send the feed by multicast instead of unicast")
    write.add_argument("--workers", nargs="+", required=True, help="names, or ranges such as 'worker[01-32]'")
    write.add_argument("--spares", nargs="+")
    write.set_defaults(run=write_cluster_file)
    serve = commands.add_parser("serve", help="answer round-trip probes, and report this machine's usage to night.py")
    serve.add_argument("name", help="this machine's name or address")
    serve.set_defaults(run=serve_probes)
    round_trip = commands.add_parser("round-trip", help="time TCP round trips to machines that run `serve`")
    round_trip.add_argument("names", nargs="+")
    round_trip.set_defaults(run=probe_round_trips)
    flush = commands.add_parser("flush", help="time durable writes in a directory")
    flush.add_argument("directory", type=Path)
    flush.set_defaults(run=probe_flushes)
    for probe in (round_trip, flush):
        probe.add_argument("--samples", type=int, default=500)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
