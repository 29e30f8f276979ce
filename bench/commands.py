#!/usr/bin/python3
"""Times the commands other than a night's `run`, and prints the median and range of three runs."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from night_inputs import PROGRAM, generate_tape, open_work_directory, write_spec
from night_spec import INSTRUMENT_COUNT, Strategy

REPEAT_COUNT = 3
BACKTEST_MESSAGE_COUNT = 20_000_000
SMALL_MESSAGE_COUNT = 10_000
NIGHT_SCALE = 0.04
ONE_CORE = ["taskset", "--cpu-list", "0"]

Arguments = Sequence[str | Path]


def has_command(program: Path, arguments: Arguments) -> bool:
    usage = subprocess.run([program, *arguments, "--help"], capture_output=True, text=True).stdout
    options = (str(argument).partition("=")[0] for argument in arguments if str(argument).startswith("--"))
    return all(text in usage for text in (f"Usage: lomond {arguments[0]}", *options))


class CommandTimer:
    """Runs each command with each program in turn. A program's working directory holds its outputs."""

    def __init__(self, programs: list[Path], directory: Path) -> None:
        self.directories = {program.resolve(): directory / str(index) for index, program in enumerate(programs)}
        for program_directory in self.directories.values():
            program_directory.mkdir(exist_ok=True)

    def time_command(self, label: str, arguments: Arguments, expected_status: int = 0, prefix: Arguments = ()) -> None:
        """Deletes `output` before each repetition, and skips a program that lacks the command."""
        samples: dict[Path, list[tuple[float, float, int]]] = {
            program: [] for program in self.directories if has_command(program, arguments)}
        for program in [*samples] * REPEAT_COUNT:
            subprocess.run(["rm", "-rf", self.directories[program] / "output"], check=True)
            start_time = time.monotonic()
            with subprocess.Popen([*prefix, program, *arguments], cwd=self.directories[program],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
                _, wait_status, usage = os.wait4(process.pid, 0)
            samples[program].append((time.monotonic() - start_time, usage.ru_utime + usage.ru_stime, usage.ru_maxrss))
            if (status := os.waitstatus_to_exitcode(wait_status)) != expected_status:
                sys.exit(f"{program}: {label} exited with status {status}; expected {expected_status}")
        for program, rows in samples.items():
            durations, cpu_times, memory_sizes = (sorted(column) for column in zip(*rows))
            print(f"{label:<56} {durations[REPEAT_COUNT // 2]:7.3f} s ({durations[0]:.3f}-{durations[-1]:.3f}), "
                  f"{cpu_times[REPEAT_COUNT // 2]:.2f} CPU s, {memory_sizes[-1] >> 10} MiB, {program}", flush=True)


def time_night_commands(timer: CommandTimer, directory: Path, seed: int) -> None:
    for program, program_directory in timer.directories.items():
        subprocess.run([Path(__file__).with_name("night.py"), f"--scale={NIGHT_SCALE}", f"--seed={seed}",
                        f"--program={program}", f"--directory={directory}"], check=True, stdout=subprocess.DEVNULL)
        run = next(directory.glob("run-*")).rename(program_directory / "run")
    tape = directory / "day.itch"
    message_count = json.loads(subprocess.check_output([PROGRAM, "tape", "info", tape, "--json"]))["message_count"]
    names_by_verdict = {row["sim_vs_live"]["verdict"]: row["name"]
                        for row in json.loads((run / "summary.json").read_text())["strategies"]}
    timer.time_command(f"tape generate, {message_count:,} messages",
                       ["tape", "generate", f"--messages={message_count}", f"--seed={seed}", "--output=day.itch"])
    timer.time_command("tape info", ["tape", "info", tape])
    timer.time_command("diff, all strategies", ["diff", "run:sim", "run:live"], 1)
    for verdict in ("strategy", "environment"):
        timer.time_command(f"diff, one {verdict} verdict",
                           ["diff", "run:sim", "run:live", "--strategy", names_by_verdict[verdict]], 1)
    for command in ("replay run:live --strategy=busiest", "export run:live --stream=feed --format=raw",
                    "export run:live --stream=reports --format=jsonl",
                    "export run:live --stream=inputs --format=csv --strategy=busiest",
                    "bundle run --strategy=busiest --output=output", "verify run", "status run",
                    "portfolio run:live", "profile run"):
        timer.time_command(command, command.split())


def time_backtests(timer: CommandTimer, directory: Path, seed: int) -> None:
    cases: list[tuple[int, list[str] | str]] = [(1, "all"), (INSTRUMENT_COUNT, ["S0001"]), (INSTRUMENT_COUNT, "all")]
    for instrument_count, symbols in cases:
        tape = generate_tape(directory / "day.itch", BACKTEST_MESSAGE_COUNT, seed, instrument_count=instrument_count)
        spec = write_spec(tape, seed, [], [Strategy("quoter", "market_maker", symbols, {})])
        label, arguments = f"backtest, {symbols} of {instrument_count}", ["backtest", str(spec), "--output=output"]
        timer.time_command(f"{label}, all cores", arguments)
        timer.time_command(f"{label}, one core", arguments, prefix=ONE_CORE)
        source = (timer.directories[PROGRAM.resolve()] / "output").rename(directory / "source")
        timer.time_command(f"{label}, one core, --feed-from", [*arguments, f"--feed-from={source}"], prefix=ONE_CORE)
        shutil.rmtree(source)


def time_small_runs(timer: CommandTimer, directory: Path, seed: int) -> None:
    tape = generate_tape(directory / "day.itch", SMALL_MESSAGE_COUNT, seed, instrument_count=10)
    script = Path(__file__).resolve().parents[1] / "examples" / "starter" / "quoter.py"
    for language, strategy_type in (("C++", "market_maker"), ("Python", str(script))):
        spec = write_spec(tape, seed, [], [Strategy("quoter", strategy_type, ["S0001"], {})])
        for command in ("backtest", "run"):
            timer.time_command(f"{command}, {SMALL_MESSAGE_COUNT:,} messages, {language}",
                               [command, spec, "--output=output"])


GROUPS: dict[str, Callable[[CommandTimer, Path, int], None]] = {
    "small": time_small_runs, "backtest": time_backtests, "night": time_night_commands}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--group", action="append", choices=GROUPS, help="may be repeated; by default, all")
    parser.add_argument("--program", action="append", type=Path, default=[PROGRAM],
                        help="another build of lomond, which alternates with this one; may be repeated")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    for group in arguments.group or GROUPS:
        with open_work_directory() as directory:
            GROUPS[group](CommandTimer(arguments.program, directory), directory, arguments.seed)


if __name__ == "__main__":
    main()
