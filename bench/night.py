#!/usr/bin/python3
"""Runs the reference night, checks every verdict, and prints the measured totals and where the time went."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from export_hashes import print_export_hashes
from night_spec import ENVIRONMENT, FULL_MESSAGE_COUNT, INSTRUMENT_COUNT, Strategy, draw_strategies, format_kills

PROGRAM = Path(__file__).resolve().parents[1] / "build" / "lomond"
TOTALS = ["feed_events", "order_messages", "fills", "cancel_fill_races",
          "peak_orders_in_flight", "timer_events", "one_shot_timer_events", "packets_sent", "packets_dropped",
          "gap_requests", "snapshots_served", "node_restarts", "dependent_commits", "venue_exchanges", "startup_ms"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is the full night of 800 M messages")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--strategies", type=int, default=300)
    parser.add_argument("--engines", type=int, default=40)
    parser.add_argument("--no-kills", action="store_true")
    parser.add_argument("--shape", choices=["baskets", "fast_timers", "all_instruments", "expensive"],
                        help="vary the mix")
    parser.add_argument("--tape-option", action="append", default=[], help="such as --tape-option=--top-share=0.5")
    parser.add_argument("--setting", action="append", default=[], help='a line of the spec, such as "cluster.hosts=2"')
    parser.add_argument("--cluster", type=Path, help="a cluster file")
    parser.add_argument("--program", type=Path, default=PROGRAM, help="another build of lomond, to compare with")
    parser.add_argument("--directory", type=Path, help="keep the tape, spec and output here; reuse the tape")
    parser.add_argument("--compress-tape", action="store_true", help="the full tape then has 11 GB instead of 25")
    parser.add_argument("--hashes", action="store_true", help="afterwards, print hashes of the deterministic exports")
    return parser.parse_args()


def write_inputs(arguments: argparse.Namespace, directory: Path) -> list[Strategy]:
    tape = directory / ("day.itch.zst" if arguments.compress_tape else "day.itch")
    if not tape.exists():
        subprocess.run([PROGRAM, "tape", "generate", f"--messages={round(FULL_MESSAGE_COUNT * arguments.scale)}",
                        f"--instruments={INSTRUMENT_COUNT}", f"--seed={arguments.seed}", *arguments.tape_option,
                        "--output", tape], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["sync", tape], check=True)
    strategies = draw_strategies(arguments.seed, arguments.scale, arguments.strategies, arguments.shape == "baskets")
    if arguments.shape == "fast_timers":
        strategies += [Strategy(f"timer-{index}", "market_maker", ["S0050"], {"timer_period": "1ms"})
                       for index in range(10)]
    if arguments.shape == "all_instruments":
        strategies.append(Strategy("everything", "momentum", "all", {}))
    if arguments.shape == "expensive":
        strategies.append(Strategy("expensive", str(Path(__file__).resolve().with_name("expensive_strategy.py")),
                                   ["S0001"], {}))
    lines = [f'tape = "{tape.name}"', f"seed = {arguments.seed}", f"cluster.engines = {arguments.engines}",
             *arguments.setting, ENVIRONMENT, "" if arguments.no_kills else format_kills(arguments.scale),
             *(strategy.format_entry() for strategy in strategies)]
    (directory / "night.toml").write_text("\n".join(lines))
    return strategies


def format_counters(counters: dict[str, int], prefix: str, divisor: int) -> str:
    return ", ".join(f"{name.removeprefix(prefix)} {value / divisor:.0f}"
                     for name, value in counters.items() if name.startswith(prefix))


def print_measurements(program: Path, output_directory: Path, counters: dict[str, int]) -> None:
    print("totals:", ", ".join(f"{name} {counters.get(name, 0):,}" for name in TOTALS))
    print("CPU seconds:", format_counters(counters, "cpu_ms.", 1000))
    print("peak MiB per process:", format_counters(counters, "peak_memory_kib.", 1024))
    status = json.loads(subprocess.check_output([program, "status", output_directory, "--json"]))
    sessions: dict[str, dict[str, int]] = status["sessions"]
    for path in ("live", "sim"):
        stream, session = max(((stream, session) for stream, session in sessions.items()
                               if stream.startswith(path)), key=lambda item: item[1].get("dependent_commits", 0))
        steps = [f"{session[count]:,} {count} x {session[wait] / session[count] / 1e3:.0f} us" for count, wait in
                 (("dependent_commits", "commit_wait_ns"), ("venue_exchanges", "exchange_wait_ns")) if count in session]
        print(f"slowest {stream}: {', '.join(steps)},",
              f"{session.get('feed_wait_ns', 0) / 1e9:.1f} s waiting for feed")
    size = sum(path.stat().st_size for path in (output_directory / "journal").rglob("*"))
    print(f"journal: {size / 3e9:.2f} GB per copy, sealed after {status['elapsed_seconds']:.1f} s")


def read_machine_seconds() -> tuple[float, float]:
    """Returns the CPU time that the machine has used, and the time that a hypervisor has withheld from it."""
    user, nice, system, _idle, _io_wait, interrupt, soft_interrupt, steal = (
        int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in Path("/proc/stat").read_text().split()[1:9])
    return user + nice + system + interrupt + soft_interrupt, steal


def find_wrong_verdicts(summary: dict[str, Any], strategies: list[Strategy]) -> list[str]:
    verdicts = {row["name"]: (row["sim_vs_live"]["verdict"], row["live_vs_replay"]["verdict"])
                for row in summary["strategies"]}
    return [f"{strategy.name}: {verdicts.get(strategy.name)}" for strategy in strategies
            if verdicts.get(strategy.name) != strategy.get_expected_verdicts()]


def run_night(arguments: argparse.Namespace, directory: Path) -> int:
    directory.mkdir(parents=True, exist_ok=True)
    strategies = write_inputs(arguments, directory)
    output_directory = Path(tempfile.mkdtemp(prefix="run-", dir=directory))
    start_seconds = read_machine_seconds()
    start_time = time.monotonic()
    result = subprocess.run([arguments.program, "run", directory / "night.toml", "--output", output_directory,
                             *(["--cluster", arguments.cluster] if arguments.cluster else [])],
                            stdout=subprocess.DEVNULL)
    seconds = time.monotonic() - start_time
    busy_seconds, steal_seconds = (end - start for start, end in zip(start_seconds, read_machine_seconds()))
    if not (output_directory / "summary.json").exists():
        return result.returncode
    summary = json.loads((output_directory / "summary.json").read_text())
    print_measurements(arguments.program, output_directory, summary["counters"])
    print(f"machine: {busy_seconds:.0f} CPU seconds, {steal_seconds:.0f} s of steal time")
    quoter = next(row for row in summary["strategies"] if row["name"] == "busiest")
    print(f"busiest quoter: {quoter['live']['order_messages']:,} order messages")
    wrong_verdicts = find_wrong_verdicts(summary, strategies)
    print(f"scale {arguments.scale}, seed {arguments.seed}: {len(wrong_verdicts)} wrong verdicts", *wrong_verdicts[:5])
    print(f"{seconds:.1f} s to the last verdict")
    if arguments.hashes:
        print_export_hashes(arguments.program, output_directory)
    return 1 if wrong_verdicts else 0


def main() -> int:
    arguments = parse_arguments()
    # The default is not under /tmp, which may be in memory, where flushes cost nothing.
    with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as directory:
        return run_night(arguments, arguments.directory or Path(directory))


if __name__ == "__main__":
    sys.exit(main())
