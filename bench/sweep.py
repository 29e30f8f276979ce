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

from machine_usage import PART_COUNT, UsageRecorder, subtract_samples
from night import find_wrong_verdicts
from night_inputs import PROGRAM, generate_tape, open_work_directory, write_spec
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
    parser.add_argument("--directory", type=Path, help="keep the tapes and the runs here; reuse the tapes")
    return parser.parse_args()


def time_command(arguments: argparse.Namespace, *command: str | Path) -> float:
    start_time = time.monotonic()
    subprocess.run([PROGRAM, *command, *(["--cluster", arguments.cluster] if arguments.cluster else [])],
                   stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time


def print_run_times(output: Path, sweep_start_time: float) -> None:
    profile = json.loads((output / "profile.json").read_text())
    counters = json.loads((output / "summary.json").read_text())["counters"]
    end_seconds = (output / "profile.json").stat().st_mtime - sweep_start_time
    cpu_seconds = sum(value for name, value in counters.items() if name.startswith("cpu_ms.")) / 1e3
    phases = ", ".join(f"{phase['name']} {phase['p50_seconds']:.0f}-{phase['last_seconds']:.0f}"
                       for phase in profile["phases"])
    print(f"{output.parent.name} {output.name}: {end_seconds - profile['duration_seconds']:.0f} to {end_seconds:.0f} s",
          f"({phases}), {cpu_seconds:.0f} CPU seconds, {counters.get('sessions_handed_over', 0)} handovers,",
          f"{counters.get('machines_excluded', 0)} exclusions", flush=True)


def print_utilization(usage: UsageRecorder) -> None:
    bounds = sorted({(len(usage.samples) - 1) * index // PART_COUNT for index in range(PART_COUNT + 1)})
    shares = []
    for start, end in zip(bounds, bounds[1:]):
        usages = subtract_samples(usage.samples[end], usage.samples[start]).values()
        seconds = [sum(column) for column in zip(*(machine[:3] for machine in usages))]
        shares.append("/".join(f"{100 * value / max(sum(seconds), 1):.0f}" for value in seconds))
    print("% busy/idle/stolen in parts of the sweep:", *shares, flush=True)


def compare_times(arguments: argparse.Namespace, directory: Path) -> int:
    tapes = [directory / f"day{index}.itch" for index in range(arguments.days)]
    for index, tape in enumerate(tapes):
        if not tape.exists():
            generate_tape(tape, round(FULL_MESSAGE_COUNT * arguments.scale), arguments.seed + index)
    strategies = draw_strategies(arguments.seed, arguments.scale, arguments.strategies, False)
    spec = write_spec(tapes[0], arguments.seed, ["cluster.engines = 40"], strategies)
    sweep_directory = Path(tempfile.mkdtemp(prefix="sweep-", dir=directory))
    with UsageRecorder(arguments.cluster) as usage:
        start_time = time.time()
        sweep_seconds = time_command(arguments, "sweep", spec, "--output", sweep_directory, "--tapes", *tapes,
                                     f"--seeds={arguments.seeds}")
    runs = json.loads((sweep_directory / "sweep.json").read_text())["runs"]
    outputs = [sweep_directory / run["directory"] for run in runs]
    for output in outputs:
        print_run_times(output, start_time)
    usage.print_usage(False)
    print_utilization(usage)
    single_seconds = []
    for index, run in enumerate(runs[:arguments.single_runs]):
        outputs.append(Path(tempfile.mkdtemp(prefix="run-", dir=directory)))
        single_seconds.append(time_command(arguments, "run", spec, "--output", outputs[-1], "--tape", run["tape_path"],
                                           f"--seed={run['seed']}"))
    wrong_verdicts = [verdict for output in outputs for verdict in find_wrong_verdicts(output, strategies)]
    print(f"{len(wrong_verdicts)} wrong verdicts", *wrong_verdicts[:5])
    print(f"sweep of {len(runs)} runs: {sweep_seconds:.1f} s")
    if single_seconds:
        total_seconds = statistics.mean(single_seconds) * len(runs)
        print("single runs:", ", ".join(f"{seconds:.1f}" for seconds in single_seconds),
              f"s, or {total_seconds:.0f} s for all; the sweep takes {sweep_seconds / total_seconds:.2f} of that")
    return 1 if wrong_verdicts else 0


def main() -> int:
    arguments = parse_arguments()
    with open_work_directory(arguments.directory) as directory:
        return compare_times(arguments, directory)


if __name__ == "__main__":
    sys.exit(main())
