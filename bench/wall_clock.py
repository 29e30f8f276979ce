#!/usr/bin/python3
"""Runs the night's strategies on the wall clock at a given message rate, and prints the latencies of a probe strategy.

Feed latency runs from a message's tape timestamp to its delivery stamp, so the load is open-loop. Acknowledgement
latency runs from an order's send stamp to the delivery stamp of its `accepted` report. A callback runs one commit after
its stamp. A rate is sustained if the feed latency of the last second has not grown.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from night import find_wrong_verdicts, format_counters
from night_inputs import PROGRAM, generate_tape, write_spec
from night_spec import FULL_MARKET_SECONDS, MARKET_OPEN_SECONDS, Strategy, draw_strategies, format_burst_time

PROBE = Strategy("probe", "market_maker", [f"S{rank:04}" for rank in range(300, 308)],
                 {"timer_period": "20ms", "requote_interval": "20ms", "refresh_quotes": True, "use_replace": False})
# A lower bound on the generator's share of messages in market hours.
MARKET_HOURS_SHARE = 0.96
SECOND = 10**9


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=4_000_000, help="mean tape messages per second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--strategies", type=int, default=300)
    parser.add_argument("--engines", type=int, default=8)
    parser.add_argument("--kill", metavar="NODE", help="a node to kill in the middle burst, such as engine-0")
    parser.add_argument("--setting", action="append", default=[],
                        help='a line of the spec, such as "faults.packet_loss=0.1"')
    return parser.parse_args()


def export_probe_rows(output_directory: Path, stream: str) -> Iterator[dict[str, str]]:
    return csv.DictReader(subprocess.check_output([PROGRAM, "export", f"{output_directory}:live", "--stream", stream,
                                                   "--strategy", PROBE.name, "--format", "csv"],
                                                  text=True).splitlines())


def format_percentiles(latencies: list[int]) -> str:
    latencies = sorted(latencies)
    percentiles = (f"{name} {latencies[int((len(latencies) - 1) * fraction)] / 1e6:.2f}"
                   for name, fraction in (("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1)))
    return f"{', '.join(percentiles)} ms, of {len(latencies):,}" if latencies else "no samples"


def print_latencies(output_directory: Path, seconds: int) -> None:
    latencies_by_second: list[list[int]] = [[] for _ in range(seconds)]
    for row in export_probe_rows(output_directory, "inputs"):
        if row["source"] == "feed":
            exchange_time = int(row["exchange_timestamp"])
            if 0 <= (second := exchange_time // SECOND - MARKET_OPEN_SECONDS) < seconds:
                latencies_by_second[second].append(int(row["delivery_timestamp"]) - exchange_time)
    print("feed:", format_percentiles([latency for latencies in latencies_by_second for latency in latencies]))
    print("feed, last second:", format_percentiles(latencies_by_second[-1]))
    print("feed, maximum ms by second:", *(max(latencies, default=0) // 10**6 for latencies in latencies_by_second))
    send_times: dict[str, str] = {}
    for row in export_probe_rows(output_directory, "outputs"):
        send_times.setdefault(row["client_order_id"], row["send_timestamp"])
    print("acknowledgement:", format_percentiles([
        int(row["delivery_timestamp"]) - int(send_times[row["client_order_id"]])
        for row in export_probe_rows(output_directory, "reports") if row["type"] == "accepted"]))


def measure_rate(arguments: argparse.Namespace, directory: Path) -> int:
    seconds = arguments.seconds
    scale = seconds / FULL_MARKET_SECONDS
    tape = generate_tape(directory / "day.itch", round(arguments.rate * seconds / MARKET_HOURS_SHARE), arguments.seed,
                         f"--duration={seconds}s")
    strategies = [PROBE, *draw_strategies(arguments.seed, scale, arguments.strategies)]
    for strategy in strategies:
        strategy.is_reconciled = True  # Real delays never equal those of `sim`.
        if strategy.strategy_type == "clock_reader":  # A short run may end before its fifth order.
            strategy.parameters = {**strategy.parameters, "first_defective_order": 1}
    settings = ['clock = "wall"', f"cluster.engines = {arguments.engines}", *arguments.setting]
    if arguments.kill:
        settings.append(f'faults.event = [{{ action = "kill", node = "{arguments.kill}", '
                        f'time = {format_burst_time(scale, 0.5)} }}]')
    output_directory = directory / "run"
    subprocess.run([PROGRAM, "run", write_spec(tape, arguments.seed, settings, strategies), "--output",
                    output_directory], stdout=subprocess.DEVNULL)
    summary = json.loads((output_directory / "summary.json").read_text())
    counters = summary["counters"]
    print_latencies(output_directory, seconds)
    print("totals:", ", ".join(f"{name} {counters.get(name, 0):,}" for name in (
        "feed_events", "order_messages", "packets_sent", "packets_dropped", "gap_requests", "tcp_replays",
        "node_restarts")))
    print("CPU seconds:", format_counters(counters, "cpu_ms.", 1000))
    wrong_verdicts = find_wrong_verdicts(summary, strategies)
    print(f"rate {arguments.rate:,}, seed {arguments.seed}: {len(wrong_verdicts)} wrong verdicts", *wrong_verdicts[:5])
    return 1 if wrong_verdicts else 0


def main() -> int:
    arguments = parse_arguments()
    # Not under /tmp, which may be in memory, where flushes cost nothing.
    with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as directory:
        return measure_rate(arguments, Path(directory))


if __name__ == "__main__":
    sys.exit(main())
