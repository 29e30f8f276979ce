#!/usr/bin/python3
"""Runs random fault schedules and holds each run against the promises of docs/guarantees.md.

Build first: cmake --build build --target lomond recording_strategy
"""

import argparse
import os
import shutil
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from promises.checker import Checker  # noqa: E402
from promises.cluster import BUILD_DIRECTORY  # noqa: E402
from promises.recorded_run import RecordedRun, generate_tape  # noqa: E402
from promises.scenario import Scenario, draw_scenario  # noqa: E402

COUNTERS = ["faults_injected", "node_restarts", "worker_restarts"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--first-seed", type=int, default=int(time.time()) * 1000, help="by default, a new one")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--directory", type=Path, default=BUILD_DIRECTORY / "soak", help="keeps the failed runs")
    return parser.parse_args()


def check_schedule(directory: Path, seed: int, totals: Counter[str]) -> list[str]:
    """Returns the violations. A third of the seeds use the wall clock, and half also lose power once."""
    tape = generate_tape(directory / "day.itch", seed)
    with RecordedRun(directory / "reference", tape, Scenario(seed, cluster={"slice_messages": 5000})) as reference_run:
        reference_run.finish_run()
    scenario = replace(draw_scenario(seed, "wall" if seed % 3 == 0 else "virtual"), seed=seed)
    totals[f"{scenario.clock}_clock_runs"] += 1
    with RecordedRun(directory / "faults", tape, scenario) as run:
        if seed % 2 == 0:
            run.advance_to(0.1 + seed % 7 / 10, margin=0.2)
            run.kill_cluster()
            totals["cluster_power_losses"] += 1
            if violations := Checker(run).check_interrupted_run():
                return violations
            run.start_cluster()
        run.finish_run()
    checker = Checker(run)
    counters = run.read_counters()
    totals.update({name: counters[name] for name in COUNTERS})
    totals["rows_checked"] += sum(map(len, checker.sessions.values()))
    return checker.check_finished_run(Checker(reference_run))


def run_schedule(parent_directory: Path, seed: int) -> Counter[str]:
    directory = parent_directory / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    totals: Counter[str] = Counter()
    try:
        violations = check_schedule(directory, seed, totals)
    except Exception:
        violations = [traceback.format_exc()]
    if violations:
        totals["failed"] += 1
        (directory / "violations.txt").write_text("\n".join(violations))
        print(f"seed {seed} failed; see {directory}: {violations[0][-600:]}", flush=True)
    else:
        shutil.rmtree(directory)
    return totals


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        totals = sum(executor.map(partial(run_schedule, arguments.directory.resolve()), seeds), Counter[str]())
    failure_count = totals.pop("failed", 0)
    print(f"{failure_count} of {len(seeds)} schedules failed, from seed {seeds[0]}:",
          ", ".join(f"{name} {count:,}" for name, count in sorted(totals.items())))
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
