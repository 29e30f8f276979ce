#!/usr/bin/python3
"""Times a sweep of the reference night over several days and seeds, against its runs in turn."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from night import find_wrong_verdicts
from night_inputs import PROGRAM, generate_tape, write_spec
from night_spec import FULL_MESSAGE_COUNT, draw_strategies


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.005, help="1 is the full night of 800 M messages")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--days", type=int, default=5)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--strategies", type=int, default=300)
    parser.add_argument("--single-runs", type=int, help="time only this many runs in turn, and extrapolate")
    parser.add_argument("--cluster", type=Path, help="a cluster file")
    parser.add_argument("--directory", type=Path, help="keep the tapes and the runs here")
    return parser.parse_args()


def time_command(arguments: argparse.Namespace, *command: str | Path) -> float:
    start_time = time.monotonic()
    subprocess.run([PROGRAM, *command, *(["--cluster", arguments.cluster] if arguments.cluster else [])],
                   stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time


def compare_times(arguments: argparse.Namespace, directory: Path) -> int:
    directory.mkdir(parents=True, exist_ok=True)
    tapes = [generate_tape(directory / f"day{index}.itch", round(FULL_MESSAGE_COUNT * arguments.scale),
                           arguments.seed + index) for index in range(arguments.days)]
    strategies = draw_strategies(arguments.seed, arguments.scale, arguments.strategies, False)
    spec = write_spec(tapes[0], arguments.seed, ["cluster.engines = 40"], strategies)
    sweep_seconds = time_command(arguments, "sweep", spec, "--output", directory / "sweep", "--tapes", *tapes,
                                 f"--seeds={arguments.seeds}")
    runs = json.loads((directory / "sweep/sweep.json").read_text())["runs"]
    outputs = [directory / "sweep" / run["directory"] for run in runs]
    single_seconds = []
    for index, run in enumerate(runs[:arguments.single_runs]):
        outputs.append(directory / f"single{index}")
        single_seconds.append(time_command(arguments, "run", spec, "--output", outputs[-1], "--tape", run["tape_path"],
                                           f"--seed={run['seed']}"))
    wrong_verdicts = [verdict for output in outputs
                      for verdict in find_wrong_verdicts(json.loads((output / "summary.json").read_text()), strategies)]
    print(f"{len(wrong_verdicts)} wrong verdicts", *wrong_verdicts[:5])
    print(f"sweep of {len(runs)} runs: {sweep_seconds:.1f} s")
    if single_seconds:
        total_seconds = statistics.mean(single_seconds) * len(runs)
        print("single runs:", ", ".join(f"{seconds:.1f}" for seconds in single_seconds),
              f"s, or {total_seconds:.0f} s for all; the sweep takes {sweep_seconds / total_seconds:.2f} of that")
    return 1 if wrong_verdicts else 0


def main() -> int:
    arguments = parse_arguments()
    # The default is not under /tmp, which may be in memory, where flushes cost nothing.
    with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as directory:
        return compare_times(arguments, arguments.directory or Path(directory))


if __name__ == "__main__":
    sys.exit(main())
