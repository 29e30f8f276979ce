#!/usr/bin/python3
"""Runs one workload alternately with and without predicted orders, and checks that the results are equal."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from machine_usage import read_usage
from night import find_wrong_verdicts, format_counters
from night_inputs import PROGRAM
from night_spec import BUSIEST_PARAMETERS, ENVIRONMENT, FULL_MESSAGE_COUNT, INSTRUMENT_COUNT, Strategy, draw_strategies

MODES = ["none", "earlier_run", "predictor", "failing"]
COUNTERS = ["order_messages", "dependent_commits", "predicted_steps", "failed_predictions"]
# With the default environment, it has 4.7 M steps in a full day.
FAST_QUOTER = Strategy("busiest", "market_maker", ["S0001"],
                       BUSIEST_PARAMETERS | {"timer_period": "5ms", "requote_interval": "5ms"})


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is the full night of 800 M messages")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--strategies", type=int, default=300, help="of the reference night")
    parser.add_argument("--fast-quoter", action="store_true", help="instead, run one strategy with a step every 5 ms")
    parser.add_argument("--engines", type=int, default=40)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES,
                        help="in order; earlier_run predicts from the first, and failing from a run on another tape")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--tape-option", action="append", default=[], help="such as --tape-option=--duration=1h")
    parser.add_argument("--cluster", type=Path, help="a cluster file")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--directory", type=Path, default=PROGRAM.parent, help="for temporary files, on a real disk")
    arguments = parser.parse_args()
    if arguments.modes[0] == "earlier_run":
        parser.error("--modes cannot start with earlier_run")
    return arguments


class Workload:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self._arguments = arguments
        self._directory = directory
        self.strategies = ([FAST_QUOTER] if arguments.fast_quoter else
                           draw_strategies(arguments.seed, arguments.scale, arguments.strategies))

    def generate_tape(self, seed: int) -> Path:
        path = self._directory / f"{seed}.itch"
        subprocess.run([self._arguments.program, "tape", "generate", f"--instruments={INSTRUMENT_COUNT}",
                        f"--messages={round(FULL_MESSAGE_COUNT * self._arguments.scale)}", f"--seed={seed}",
                        *self._arguments.tape_option, "--output", path], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["sync", path], check=True)
        return path

    def run_spec(self, tape: Path, has_predictor: bool, earlier_run: Path | None) -> Path:
        """Returns the output directory."""
        arguments = self._arguments
        spec = self._directory / "run.toml"
        spec.write_text("\n".join([
            f'tape = "{tape.name}"', f"seed = {arguments.seed}", f"cluster.engines = {arguments.engines}",
            "cluster.predictor = true" if has_predictor else "", "" if arguments.fast_quoter else ENVIRONMENT,
            *(strategy.format_entry() for strategy in self.strategies)]))
        output_directory = Path(tempfile.mkdtemp(prefix="run-", dir=self._directory))
        command = [arguments.program, "run", spec, "--output", output_directory]
        if arguments.cluster:
            command += ["--cluster", arguments.cluster]
        if earlier_run:
            command += ["--predict-from", earlier_run]
        result = subprocess.run(command, stdout=subprocess.DEVNULL)
        if result.returncode not in (0, 1):
            sys.exit(result.returncode)
        return output_directory


def select_totals(summary: dict[str, Any]) -> list[Any]:
    """Returns the totals of the deterministic strategies."""
    return [(row["name"], row["sim"], row["live"]) for row in summary["strategies"]
            if row["live_vs_replay"]["verdict"] == "identical"]


def compare_modes(arguments: argparse.Namespace, workload: Workload) -> int:
    earlier_runs: dict[str, Path] = {}
    if "failing" in arguments.modes:
        other_tape = workload.generate_tape(arguments.seed + 1)
        earlier_runs["failing"] = workload.run_spec(other_tape, True, None)
        other_tape.unlink()
    tape = workload.generate_tape(arguments.seed)
    expected_totals = None
    for mode in arguments.modes * arguments.repeats:
        start_time, steal_seconds = time.monotonic(), read_usage().steal_seconds
        run = workload.run_spec(tape, mode == "predictor", earlier_runs.get(mode))
        seconds = time.monotonic() - start_time
        summary = json.loads((run / "summary.json").read_text())
        counters = summary["counters"]
        cpu_seconds = sum(value for name, value in counters.items() if name.startswith("cpu_ms.")) / 1000
        print(f"{mode}: {seconds:.1f} s, {cpu_seconds:.0f} CPU seconds,",
              f"{read_usage().steal_seconds - steal_seconds:.0f} s of steal time,",
              ", ".join(f"{name} {counters.get(name, 0):,}" for name in COUNTERS))
        print("  CPU seconds:", format_counters(counters, "cpu_ms.", 1000), flush=True)
        wrong_verdicts = find_wrong_verdicts(run, workload.strategies, arguments.program)
        if expected_totals is None:
            expected_totals, earlier_runs["earlier_run"] = select_totals(summary), run
        else:
            shutil.rmtree(run)
        if wrong_verdicts or select_totals(summary) != expected_totals:
            print(f"seed {arguments.seed}: a verdict is wrong, or a total differs from the first run's")
            return 1
    print(f"scale {arguments.scale}, seed {arguments.seed}: all verdicts are right, and all totals are equal")
    return 0


def main() -> int:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        return compare_modes(arguments, Workload(arguments, Path(directory)))


if __name__ == "__main__":
    sys.exit(main())
