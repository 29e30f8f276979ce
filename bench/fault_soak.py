#!/usr/bin/python3
"""Runs random fault schedules and holds each run against the promises of docs/reference/guarantees.md.

Build first: cmake --build build --target lomond recording_strategy
"""

import argparse
import os
import random
import shutil
import signal
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from machine_network import MachineNetwork, enter_private_network  # noqa: E402
from promises.changing_run import STEPS, ChangingRun, draw_changing_scenario  # noqa: E402
from promises.checker import Checker  # noqa: E402
from promises.cluster import BUILD_DIRECTORY, PROGRAM, send_signal  # noqa: E402
from promises.itch_tape import Tape  # noqa: E402
from promises.machine_run import draw_machine_scenario, inject_machine_faults, start_machine_run  # noqa: E402
from promises.recorded_run import RecordedRun, generate_tape  # noqa: E402
from promises.scenario import (Scenario, draw_large_scenario, draw_scenario,  # noqa: E402
                               draw_scenario_without_replica_restarts)

COUNTERS = ["faults_injected", "node_restarts", "worker_restarts", "machines_excluded", "controller_changes",
            "predicted_steps", "failed_predictions", "sessions_handed_over", "journal_stream_moves",
            "journal_confirmed_extents", "checkpoints_restored", "slices_paced", "slices_without_index",
            "slices_indexed_privately", "subscriptions_narrowed"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--first-seed", type=int, default=time.time_ns() // 10**6 * 1000, help="by default, a new one")
    parser.add_argument("--seed-step", type=int, default=1, help="with 5, all or none of the runs use machines")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--directory", type=Path, default=BUILD_DIRECTORY / "soak", help="keeps the failed runs")
    parser.add_argument("--large", action="store_true", help="65 strategies; needs 16 cores to cover dedicated cores")
    parser.add_argument("--machines", type=int, help="the size of a cluster whose machines join, leave and fail")
    parser.add_argument("--steps", nargs="+", choices=STEPS, help="with --machines; by default, five random ones")
    parser.add_argument("--uneven", action="store_true", help="with --machines; 13 strategies, one of them busy")
    parser.add_argument("--planted-bug", default="", help="with --machines; a value of LOMOND_PLANTED_BUG")
    parser.add_argument("--predict", choices=["earlier_run", "predictor"], help="the source of predicted orders")
    parser.add_argument("--reference-program", type=Path, action="append", default=[PROGRAM],
                        help="another build of lomond, whose run without faults must give the same bytes")
    return parser.parse_args()


def interrupt_workers(run: RecordedRun, generator: random.Random) -> None:
    """Pauses the busiest strategy's workers and a tenth of the others, then resumes or kills each."""
    pids = [pid for pid, name in run.list_processes().items() if name.startswith(("live/", "sim/", "replay/"))
            and (name.endswith("/busiest") or generator.random() < 0.1)]
    send_signal(pids, signal.SIGSTOP)
    time.sleep(generator.uniform(0, 0.1))
    for pid in pids:
        send_signal([pid], generator.choice([signal.SIGCONT, signal.SIGKILL]))


def check_schedule(arguments: argparse.Namespace, directory: Path, seed: int, totals: Counter[str]) -> list[str]:
    """Returns the violations.

    A third of the seeds use the wall clock. Half lose power once. Without --large, a quarter lose a replica for good.
    Without --large and --predict, every fifth instead runs in network namespaces, with broken links and a stalled disk.
    A run that does not end fails with a timeout.
    """
    tape = generate_tape(directory / "day.itch", seed)
    clock = "wall" if seed % 3 == 0 else "virtual"
    loses_replica = seed % 4 == 1 and not arguments.large
    draw_small_scenario = draw_scenario_without_replica_restarts if loses_replica else draw_scenario
    uses_machines = seed % 5 == 0 and not arguments.large and not arguments.predict
    if uses_machines:
        draw_small_scenario = draw_machine_scenario
    scenario = replace((draw_large_scenario if arguments.large else draw_small_scenario)(seed, clock), seed=seed)
    if arguments.machines:
        scenario = draw_changing_scenario(seed, arguments.uneven)
    reference_scenario = Scenario(seed, cluster={"slice_messages": 5000}, strategies=scenario.strategies)
    references = []
    for index, program in enumerate(arguments.reference_program):
        with RecordedRun(directory / f"reference-{index}", tape, reference_scenario, program=program) as reference_run:
            reference_run.finish_run()
        references.append(Checker(reference_run))
    if arguments.predict == "earlier_run":
        scenario.prediction_directory = reference_run.output_directory
    elif arguments.predict == "predictor":
        scenario.cluster["predictor"] = True
    totals[f"{scenario.clock}_clock_runs"] += 1
    if arguments.machines:
        return check_changing_cluster(arguments, directory / "faults", tape, scenario, references, totals)
    if uses_machines:
        totals["machine_runs"] += 1
        with start_machine_run(directory / "faults", tape, scenario) as machine_run:
            inject_machine_faults(machine_run, seed)
            machine_run.finish_run()
            return check_run(machine_run, references, totals)
    generator = random.Random(seed)
    with RecordedRun(directory / "faults", tape, scenario) as run:
        for step in range(7):
            run.advance_to(0.1 + step / 10, margin=0.2)
            if seed % 2 == 0 and step == seed % 7:
                run.kill_cluster()
                totals["cluster_power_losses"] += 1
                if violations := Checker(run).check_interrupted_run():
                    return violations
                run.start_cluster()
            elif loses_replica and step == seed % 7:
                run.break_replica(f"journal-{generator.randrange(3)}")
                totals["replicas_lost"] += 1
            elif arguments.large:
                interrupt_workers(run, generator)
        run.finish_run()
    return check_run(run, references, totals)


def check_changing_cluster(arguments: argparse.Namespace, directory: Path, tape: Tape, scenario: Scenario,
                           references: list[Checker], totals: Counter[str]) -> list[str]:
    if not enter_private_network():
        raise OSError("this system refuses network namespaces")
    directory.mkdir()
    with (closing(MachineNetwork(directory)) as network,
          ChangingRun(network, tape, scenario, arguments.machines, arguments.planted_bug) as run):
        run.execute_steps(arguments.steps or run.generator.choices(list(STEPS), k=5))
        totals.update(run.totals)
        return run.violations or check_run(run, references, totals)


def check_run(run: RecordedRun, references: list[Checker], totals: Counter[str]) -> list[str]:
    checker = Checker(run)
    counters = run.read_counters()
    totals.update({name: counters[name] for name in COUNTERS})
    totals["rows_checked"] += sum(map(len, checker.sessions.values()))
    return checker.check_finished_run(*references)


def run_schedule(arguments: argparse.Namespace, seed: int) -> Counter[str]:
    directory = arguments.directory.resolve() / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    totals: Counter[str] = Counter()
    try:
        violations = check_schedule(arguments, directory, seed, totals)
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
    seeds = range(arguments.first_seed, sys.maxsize, arguments.seed_step)[:arguments.runs]
    with ProcessPoolExecutor(arguments.jobs) as executor:
        totals = sum(executor.map(partial(run_schedule, arguments), seeds), Counter[str]())
    failure_count = totals.pop("failed", 0)
    print(f"{failure_count} of {len(seeds)} schedules failed, from seed {seeds[0]}:",
          ", ".join(f"{name} {count:,}" for name, count in sorted(totals.items())))
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
