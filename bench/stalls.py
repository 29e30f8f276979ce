#!/usr/bin/python3
"""Measures how long the kill of each role stalls the live path, under the load of the reference night.

A probe strategy trades on a timer and records the real time of each timer event. A stall is the longest gap between
two of them, from one kill to the next. A probe that is not the slowest strategy also waits for the flow-control
window; the row `none` shows the longest gap without a kill. Kills are far apart in a long night, so each row also
shows when its longest gap began, and the longest that began within a second of the kill.

Build first: cmake --build build --target lomond recording_strategy
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from night_spec import ENVIRONMENT, FULL_MARKET_SECONDS, FULL_MESSAGE_COUNT, INSTRUMENT_COUNT, draw_strategies

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from promises.cluster import BUILD_DIRECTORY, PLUGIN, PROGRAM, Cluster  # noqa: E402
from promises.itch_tape import get_partition, split_frames  # noqa: E402
from promises.recording import ROW_FORMAT, Timer, parse_rows  # noqa: E402
from promises.recording import merge_incarnations, read_incarnations  # noqa: E402
from promises.scenario import MARKET_OPEN, SECOND, Strategy, format_strategy  # noqa: E402

PROBE_SYMBOL = "S0001"
# Fractions of market hours. The generator's bursts start at 0.25, 0.5 and 0.75.
# Engines and hosts are killed three times, because their stalls depend on the distance from the last checkpoint.
KILLS = [("sequencer", 0.02), ("none", 0.07), ("engine", 0.12), ("host", 0.17), ("journal", 0.25),
         ("coordinator", 0.33), ("host", 0.4), ("engine", 0.5), ("gateway", 0.58), ("journal", 0.66), ("host", 0.75),
         ("worker", 0.85), ("engine", 0.92)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is the full night of 800 M messages")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--strategies", type=int, default=300)
    parser.add_argument("--engines", type=int, default=40)
    parser.add_argument("--probe-period", help="in tape time; by default 200ms times the scale, and at least 10ms")
    parser.add_argument("--setting", action="append", default=[], help='a line of the spec, such as "cluster.hosts=2"')
    return parser.parse_args()


def format_spec(arguments: argparse.Namespace, tape: Path) -> str:
    probe_period = arguments.probe_period or f"{max(10, round(200 * min(arguments.scale, 1)))}ms"
    probe = Strategy("probe", [PROBE_SYMBOL], {"is_probe": True, "timer_period": probe_period})
    strategies = draw_strategies(arguments.seed, arguments.scale, arguments.strategies)
    return "\n".join([f'tape = "{tape}"', f"seed = {arguments.seed}", f"cluster.engines = {arguments.engines}",
                      *arguments.setting, ENVIRONMENT, format_strategy(probe, PLUGIN),
                      *(strategy.format_entry() for strategy in strategies)])


def find_probe_engine(tape: Path, engine_count: int) -> str:
    with tape.open("rb") as file:
        listing = next(frame for frame in split_frames(file.read(1 << 20))
                       if frame[2:3] == b"R" and frame[13:21].rstrip() == PROBE_SYMBOL.encode())
    return f"engine-{get_partition(listing) % engine_count}"


def read_probe_time(cluster: Cluster) -> int:
    times = [0]
    for path in cluster.recording_directory.glob("live.probe.*"):
        with path.open("rb") as file:
            if row_count := path.stat().st_size // ROW_FORMAT.size:
                file.seek((row_count - 1) * ROW_FORMAT.size)
                times.append(parse_rows(file.read(ROW_FORMAT.size))[0].time)
    return max(times)


def select_targets(cluster: Cluster, role: str, engine: str) -> list[str]:
    """Returns processes on which the probe depends. As the first strategy, it uses gateway-0 and host-0."""
    if role == "journal":
        return [name for name in cluster.read_node_states() if name.startswith(role)][::3]  # One of each group.
    targets: dict[str, list[str]] = {"none": [], "engine": [engine], "worker": ["live/probe"]}
    return targets.get(role, [f"{role}-0"])


def kill_each_role(cluster: Cluster, scale: float, engine: str) -> list[int]:
    """Returns the monotonic time of each kill."""
    kill_times = []
    for role, fraction in KILLS:
        tape_time = MARKET_OPEN + fraction * FULL_MARKET_SECONDS * min(scale, 1) * SECOND
        cluster.wait_until(lambda: read_probe_time(cluster) >= tape_time)
        pids = [cluster.find_process(name) for name in select_targets(cluster, role, engine)]
        kill_times.append(time.monotonic_ns())
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    return kill_times


def format_stall(times: list[int], kill_time: int, end_time: int) -> str:
    gaps = [(end - start, start - kill_time) for start, end in pairwise(times) if kill_time < end <= end_time]
    if not gaps:
        return "no probe event before the next kill"
    stall, stall_offset = max(gaps)
    first_stall = max(gap for gap, offset in gaps if offset < SECOND)
    return f"{stall / 1e6:>8.1f} ms at {stall_offset / SECOND:+5.1f} s; first second {first_stall / 1e6:.1f} ms"


def measure_stalls(arguments: argparse.Namespace, directory: Path) -> None:
    tape = directory / "day.itch"
    subprocess.run([PROGRAM, "tape", "generate", f"--messages={round(FULL_MESSAGE_COUNT * arguments.scale)}",
                    f"--instruments={INSTRUMENT_COUNT}", f"--seed={arguments.seed}", "--output", tape], check=True,
                   stdout=subprocess.DEVNULL)
    subprocess.run(["sync", tape], check=True)
    with Cluster(directory, format_spec(arguments, tape)) as cluster:
        kill_times = kill_each_role(cluster, arguments.scale, find_probe_engine(tape, arguments.engines))
        # Status 1 is expected, because the night has defective strategies.
        if cluster.wait_for_exit() not in (0, 1):
            sys.exit(cluster.log_path.read_text()[-2000:])
    # Merging keeps the first delivery of each timer, so those that a recovery repeats do not end a stall.
    rows = parse_rows(merge_incarnations(read_incarnations(cluster.recording_directory)["live/probe"]))
    times = [row.monotonic_time for row in rows if isinstance(row, Timer)]
    gaps = sorted(end - start for start, end in pairwise(times))
    print(f"scale {arguments.scale}, seed {arguments.seed}: {len(times):,} probe events in "
          f"{(times[-1] - times[0]) / 1e9:.1f} s, gap p50 {gaps[len(gaps) // 2] / 1e6:.2f} ms, "
          f"p99 {gaps[len(gaps) * 99 // 100] / 1e6:.2f} ms")
    for (role, _), (kill_time, end_time) in zip(KILLS, pairwise([*kill_times, times[-1]])):
        print(f"{role:<12}{format_stall(times, kill_time, end_time)}")


def main() -> None:
    arguments = parse_arguments()
    # Not under /tmp, which may be in memory, where flushes cost nothing.
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        measure_stalls(arguments, Path(directory))


if __name__ == "__main__":
    main()
