#!/usr/bin/python3
"""Runs one night on 10, 100 and 1,000 nodes as local processes, also while 2% are killed, and compares the exports."""

import argparse
import hashlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from night import find_wrong_verdicts
from night_inputs import PROGRAM, generate_tape, write_spec
from night_spec import FULL_MESSAGE_COUNT, Strategy, draw_strategies

# By node count. A journal group is three nodes, `hosts` is per path, and there is one sequencer and one coordinator.
SHAPES = {10: {"engines": 1, "gateways": 1, "hosts": 1, "journal_groups": 1},
          100: {"engines": 40, "gateways": 16, "hosts": 10, "journal_groups": 4},
          1000: {"engines": 256, "gateways": 232, "hosts": 150, "journal_groups": 20}}
EMPTY_DIGEST = hashlib.sha256().hexdigest()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.005, help="1 is the full night of 800 M messages")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--max-nodes", type=int, default=max(SHAPES))
    return parser.parse_args()


def format_kill_setting(node_count: int, kill_count: int, seed: int) -> str:
    shape = SHAPES[node_count]
    role_counts = {"sequencer": 1, "coordinator": 1, "engine": shape["engines"], "gateway": shape["gateways"],
                   "host": 3 * shape["hosts"], "journal": 3 * shape["journal_groups"]}
    names = [f"{role}-{index}" for role, count in role_counts.items() for index in range(count)]
    generator = random.Random(seed)
    events = (f'{{ action = "kill", node = "{name}", progress = {generator.uniform(0.1, 0.8):.3f} }}'
              for name in generator.sample(names, kill_count))
    return f"faults.event = [{', '.join(events)}]"


def read_available_memory() -> int:
    return int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) * 1024


def count_connections(pid: int) -> int:
    """Counts established TCP connections in the network namespace of `pid`, which holds both ends of each."""
    try:
        lines = Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("CurrEstab")]) // 2


def measure_run(spec: Path, output_directory: Path, strategies: list[Strategy]) -> str:
    initial_memory = read_available_memory()
    peak_memory = peak_connection_count = 0
    start_time = time.monotonic()
    with subprocess.Popen([PROGRAM, "run", spec, "--output", output_directory], stdout=subprocess.DEVNULL) as launcher:
        while launcher.poll() is None:
            peak_memory = max(peak_memory, initial_memory - read_available_memory())
            peak_connection_count = max(peak_connection_count, count_connections(launcher.pid))
            time.sleep(0.1)
    seconds = time.monotonic() - start_time
    summary = json.loads((output_directory / "summary.json").read_text())
    if wrong_verdicts := find_wrong_verdicts(output_directory, strategies):
        sys.exit(f"wrong verdicts: {wrong_verdicts[:5]}")
    counters = summary["counters"]
    return (f"{seconds:.1f} s, start-up {counters['startup_ms']} ms, {counters['node_restarts']} restarts, "
            f"{peak_connection_count:,} connections, memory {peak_memory / 2**30:.1f} GiB, coordinator "
            f"{counters['cpu_ms.coordinator']} ms CPU and {counters['peak_memory_kib.coordinator'] / 1024:.0f} MiB")


def digest_export(output_directory: Path, export: tuple[str, str, str]) -> str:
    path, stream, file_format = export
    digest = hashlib.sha256()
    with subprocess.Popen([PROGRAM, "export", f"{output_directory}:{path}", "--stream", stream,
                           "--format", file_format],
                          stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        while block := process.stdout.read(1 << 20):
            digest.update(block)
    if process.returncode != 0 or digest.hexdigest() == EMPTY_DIGEST:
        sys.exit(f"export {export} failed or is empty")
    return digest.hexdigest()


def digest_exports(output_directory: Path) -> list[str]:
    exports = [("live", "feed", "raw"),
               *((path, stream, "csv") for path in ("sim", "live") for stream in ("reports", "outputs"))]
    with ThreadPoolExecutor() as executor:
        return list(executor.map(partial(digest_export, output_directory), exports))


def compare_shapes(arguments: argparse.Namespace, directory: Path) -> None:
    seed = arguments.seed
    tape = generate_tape(directory / "day.itch", round(FULL_MESSAGE_COUNT * arguments.scale), seed)
    # A clock_reader's orders differ between any two runs.
    strategies = [strategy for strategy in draw_strategies(seed, arguments.scale, 300)
                  if strategy.strategy_type != "clock_reader"]
    runs = [(node_count, kill_count) for node_count in SHAPES if node_count <= arguments.max_nodes
            for kill_count in (0, max(1, node_count // 50))]
    expected_digests: list[str] = []
    for node_count, kill_count in runs:
        settings = [f"cluster.{key} = {count}" for key, count in SHAPES[node_count].items()]
        if kill_count:
            settings.append(format_kill_setting(node_count, kill_count, seed))
        measurements = measure_run(write_spec(tape, seed, settings, strategies), directory / "run", strategies)
        print(f"{node_count} nodes, {kill_count} killed: {measurements}", flush=True)
        digests = digest_exports(directory / "run")
        expected_digests = expected_digests or digests
        if digests != expected_digests:
            sys.exit(f"seed {seed}: the exports have digests {digests}; expected {expected_digests}")
        shutil.rmtree(directory / "run")
    print(f"scale {arguments.scale}, seed {seed}: the exports of all {len(runs)} runs are identical")


def main() -> None:
    arguments = parse_arguments()
    # Not under /tmp, which may be in memory, where flushes cost nothing.
    with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as directory:
        compare_shapes(arguments, Path(directory))


if __name__ == "__main__":
    main()
