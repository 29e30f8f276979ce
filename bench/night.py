#!/usr/bin/python3
"""Runs the reference night, checks every verdict, and prints the measured totals and where the time went."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

from export_hashes import print_export_hashes
from machine_usage import UsageRecorder
from night_inputs import PROGRAM, generate_tape, open_work_directory
from night_spec import (ENVIRONMENT, FIRST_DEFECTIVE_ORDER, FULL_MESSAGE_COUNT, Strategy, draw_news, draw_strategies,
                        equalize_steps, format_kills, remove_orders, subscribe_to_news)

TOTALS = ["feed_events", "order_messages", "fills", "cancel_fill_races",
          "peak_orders_in_flight", "timer_events", "one_shot_timer_events", "packets_sent", "packets_dropped",
          "gap_requests", "snapshots_served", "node_restarts", "dependent_commits", "venue_exchanges", "startup_ms",
          "machines_excluded", "sessions_moved", "sessions_handed_over", "controller_changes"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=0.01, help="1 is the full night of 800 M messages")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--strategies", type=int, default=300)
    parser.add_argument("--engines", type=int, default=40)
    parser.add_argument("--no-kills", action="store_true")
    parser.add_argument("--no-orders", action="store_true", help="the strategies only receive the feed")
    parser.add_argument("--shape", choices=["news", "baskets", "fast_timers", "all_instruments", "expensive", "steady"],
                        help="vary the mix")
    parser.add_argument("--tape-option", action="append", default=[], help="such as --tape-option=--top-share=0.5")
    parser.add_argument("--setting", action="append", default=[], help='a line of the spec, such as "cluster.hosts=2"')
    parser.add_argument("--cluster", type=Path, help="a cluster file; its machines run `machines.py serve`")
    parser.add_argument("--each-machine", action="store_true", help="print the usage of all machines, not 5")
    parser.add_argument("--program", type=Path, default=PROGRAM, help="another build of lomond, to compare with")
    parser.add_argument("--directory", type=Path, help="keep the tape, spec and output here; reuse the tape")
    parser.add_argument("--compress-tape", action="store_true", help="the full tape then has 11 GB instead of 25")
    parser.add_argument("--hashes", action="store_true", help="afterwards, print hashes of the deterministic exports")
    return parser.parse_args()


def write_inputs(arguments: argparse.Namespace, directory: Path) -> list[Strategy]:
    tape = directory / ("day.itch.zst" if arguments.compress_tape else "day.itch")
    if not tape.exists():
        news = draw_news(arguments.seed) if arguments.shape == "news" else {}
        generate_tape(tape, round(FULL_MESSAGE_COUNT * arguments.scale), arguments.seed, *arguments.tape_option,
                      *(f"--news={symbol}={share}" for symbol, share in news.items()))
    strategies = draw_strategies(arguments.seed, arguments.scale, arguments.strategies, arguments.shape == "baskets")
    if arguments.shape == "news":
        subscribe_to_news(arguments.seed, strategies)
    if arguments.shape == "steady":
        equalize_steps(strategies)
    if arguments.shape == "fast_timers":
        strategies += [Strategy(f"timer-{index}", "market_maker", ["S0050"], {"timer_period": "1ms"})
                       for index in range(10)]
    if arguments.shape == "all_instruments":
        strategies.append(Strategy("everything", "momentum", "all", {}))
    if arguments.shape == "expensive":
        strategies.append(Strategy("expensive", str(Path(__file__).resolve().with_name("expensive_strategy.py")),
                                   ["S0001"], {}))
    if arguments.no_orders:
        remove_orders(strategies)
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
    for path, stalls in status.get("stalls", {}).items():
        print(f"longest stall of each {path} session:", format_counters(stalls, "", 1))
    # A build that is compared with this one may not record a profile.
    if (output_directory / "profile.json").exists():
        print(subprocess.check_output([program, "profile", output_directory], text=True))
    size = sum(path.stat().st_size for path in (output_directory / "journal").rglob("*"))
    print(f"journal: {size / 3e9:.2f} GB per copy, sealed after {status['elapsed_seconds']:.1f} s")


def count_orders(program: Path, output_directory: Path, row: dict[str, Any], path: str) -> int:
    """Returns the orders that a `clock_reader` submitted, or a lower bound of at least FIRST_DEFECTIVE_ORDER."""
    min_count: int = row[path].get("order_messages", 0) // 2  # It cancels an order at most once.
    if min_count >= FIRST_DEFECTIVE_ORDER:
        return min_count
    lines = subprocess.check_output([program, "export", f"{output_directory}:{path}", "--stream", "outputs",
                                     "--strategy", row["name"], "--format", "jsonl"]).splitlines()
    return sum(json.loads(line)["type"] == "submit" for line in lines)


def find_wrong_verdicts(output_directory: Path, strategies: list[Strategy], program: Path = PROGRAM) -> list[str]:
    rows = {row["name"]: row for row in json.loads((output_directory / "summary.json").read_text())["strategies"]}
    wrong_verdicts = []
    for strategy in strategies:
        row = rows[strategy.name]
        verdicts = row["sim_vs_live"]["verdict"], row["live_vs_replay"]["verdict"]
        if verdicts != strategy.get_expected_verdicts(partial(count_orders, program, output_directory, row)):
            wrong_verdicts.append(f"{strategy.name}: {verdicts}")
    return wrong_verdicts


def run_night(arguments: argparse.Namespace, directory: Path) -> int:
    strategies = write_inputs(arguments, directory)
    output_directory = Path(tempfile.mkdtemp(prefix="run-", dir=directory))
    with UsageRecorder(arguments.cluster) as usage:
        start_time = time.monotonic()
        result = subprocess.run([arguments.program, "run", directory / "night.toml", "--output", output_directory,
                                 *(["--cluster", arguments.cluster] if arguments.cluster else [])],
                                stdout=subprocess.DEVNULL)
        seconds = time.monotonic() - start_time
    if not (output_directory / "summary.json").exists():
        return result.returncode
    summary = json.loads((output_directory / "summary.json").read_text())
    print_measurements(arguments.program, output_directory, summary["counters"])
    usage.print_usage(arguments.each_machine)
    quoter = next(row for row in summary["strategies"] if row["name"] == "busiest")
    print(f"busiest quoter: {quoter['live']['order_messages']:,} order messages")
    wrong_verdicts = find_wrong_verdicts(output_directory, strategies, arguments.program)
    print(f"scale {arguments.scale}, seed {arguments.seed}: {len(wrong_verdicts)} wrong verdicts", *wrong_verdicts[:5])
    print(f"{seconds:.1f} s to the last verdict")
    if arguments.hashes:
        print_export_hashes(arguments.program, output_directory)
    return 1 if wrong_verdicts else 0


def main() -> int:
    arguments = parse_arguments()
    with open_work_directory(arguments.directory) as directory:
        return run_night(arguments, directory)


if __name__ == "__main__":
    sys.exit(main())
