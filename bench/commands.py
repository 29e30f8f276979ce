#!/usr/bin/python3
"""Times the commands that read a run or a tape, on a night that `night.py --directory` kept.

Otherwise times backtest.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from night_inputs import PROGRAM, generate_tape, write_spec
from night_spec import INSTRUMENT_COUNT, Strategy

REPEAT_COUNT = 3
BACKTEST_MESSAGE_COUNT = 20_000_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--night-directory", type=Path)
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    return parser.parse_args()


def time_command(label: str, command: list[str | Path], expected_status: int = 0,
                 output_directory: Path | None = None) -> None:
    """Deletes `output_directory` before each repetition."""
    durations = []
    for _ in range(REPEAT_COUNT):
        if output_directory:
            shutil.rmtree(output_directory, ignore_errors=True)
        start_time = time.monotonic()
        status = subprocess.run(command, stdout=subprocess.DEVNULL).returncode
        durations.append(time.monotonic() - start_time)
        if status != expected_status:
            sys.exit(f"{label} exited with status {status}; expected {expected_status}")
    durations.sort()
    print(f"{label:<44}{durations[REPEAT_COUNT // 2]:8.3f} s ({durations[0]:.3f}-{durations[-1]:.3f})", flush=True)


def time_night_commands(night_directory: Path, directory: Path, seed: int) -> None:
    run = max(night_directory.glob("run-*"), key=lambda path: path.stat().st_mtime)
    tape = night_directory / "day.itch"
    message_count = json.loads(subprocess.check_output([PROGRAM, "tape", "info", tape, "--json"]))["message_count"]
    names_by_verdict = {row["sim_vs_live"]["verdict"]: row["name"]
                        for row in json.loads((run / "summary.json").read_text())["strategies"]}
    sim, live = f"{run}:sim", f"{run}:live"
    time_command(f"tape generate, {message_count:,} messages",
                 [PROGRAM, "tape", "generate", f"--messages={message_count}", f"--seed={seed}", "--output",
                  directory / "day.itch"])
    time_command("tape info", [PROGRAM, "tape", "info", tape])
    time_command("replay, busiest", [PROGRAM, "replay", live, "--strategy=busiest"])
    time_command("diff, all strategies", [PROGRAM, "diff", sim, live], 1)
    for verdict in ("strategy", "environment"):
        time_command(f"diff, one {verdict} verdict",
                     [PROGRAM, "diff", sim, live, "--strategy", names_by_verdict[verdict]], 1)
    for options in ("--stream=feed --format=raw", "--stream=reports --format=jsonl",
                    "--stream=inputs --format=csv --strategy=busiest"):
        time_command(f"export {options}", [PROGRAM, "export", live, *options.split()])
    time_command("verify", [PROGRAM, "verify", run])


def time_backtests(directory: Path, seed: int) -> None:
    output_directory = directory / "backtest"
    cases: list[tuple[int, list[str] | str]] = [(1, "all"), (INSTRUMENT_COUNT, ["S0001"]), (INSTRUMENT_COUNT, "all")]
    for instrument_count, symbols in cases:
        tape = generate_tape(directory / "day.itch", BACKTEST_MESSAGE_COUNT, seed, instrument_count=instrument_count)
        spec = write_spec(tape, seed, [], [Strategy("quoter", "market_maker", symbols, {})])
        time_command(f"backtest, {symbols} of {instrument_count} instruments",
                     ["taskset", "--cpu-list", "0", PROGRAM, "backtest", spec, "--output", output_directory],
                     output_directory=output_directory)
        counters = json.loads((output_directory / "summary.json").read_text())["counters"]
        print(f"  {BACKTEST_MESSAGE_COUNT:,} tape messages, {counters['order_messages']:,} order messages")


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as directory:
        if arguments.night_directory:
            time_night_commands(arguments.night_directory, Path(directory), arguments.seed)
        else:
            time_backtests(Path(directory), arguments.seed)


if __name__ == "__main__":
    main()
