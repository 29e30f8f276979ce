#!/usr/bin/python3
"""Runs the night's strategies on the wall clock at a given message rate, and prints the latencies of a probe strategy.

Feed latency runs from a message's tape timestamp to its delivery stamp, and acknowledgement latency from the time at
which an order was due to the delivery stamp of its `accepted` report, so both are open-loop. A callback runs one commit
after its stamp. A rate is sustained if the feed latency of the last second has not grown.

The hosts request the packets that they lose. `build/roles_rerequest_load` adds an open-loop load of gap requests.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path

from night import find_wrong_verdicts, format_counters
from night_inputs import PROGRAM, generate_tape, write_spec
from night_spec import FULL_MARKET_SECONDS, MARKET_OPEN_SECONDS, Strategy, draw_strategies, format_burst_time

PROBE = Strategy("probe", "market_maker", [f"S{rank:04}" for rank in range(300, 308)],
                 {"timer_period": "20ms", "requote_interval": "20ms", "refresh_quotes": True, "use_replace": False})
PROBE_PERIOD = 20 * 10**6
# A lower bound on the generator's share of messages in market hours.
MARKET_HOURS_SHARE = 0.96
SECOND = 10**9
QUANTILES = (("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=4_000_000, help="mean tape messages per second")
    parser.add_argument("--gap-requests", type=int, default=20_000, help="per second, besides those of the hosts")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=int(time.time()), help="by default, a new one")
    parser.add_argument("--strategies", type=int, default=300)
    parser.add_argument("--engines", type=int, default=8)
    parser.add_argument("--kill", metavar="NODE", help="a node to kill, such as engine-0 or host-0; `worker` kills the "
                        "live workers of the probe and of the strategy with the most instruments")
    parser.add_argument("--kill-fraction", type=float, default=0.5,
                        help="of market hours; bursts start at 0.25, 0.5 and 0.75")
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
                   for name, fraction in QUANTILES)
    return f"{', '.join(percentiles)} ms, of {len(latencies):,}" if latencies else "no samples"


def format_gap_histogram(counters: dict[str, int]) -> str:
    prefix = "gaps_recovered_within_us."
    bounds = sorted(int(name.removeprefix(prefix)) for name in counters if name.startswith(prefix))
    totals = list(accumulate(counters[f"{prefix}{bound}"] for bound in bounds))
    percentiles = (f"{name} <= {bounds[bisect_left(totals, totals[-1] * fraction)] / 1e3:.2f}"
                   for name, fraction in QUANTILES)
    return f"{', '.join(percentiles)} ms, of {totals[-1]:,}" if bounds else "no samples"


def measure_acknowledgements(output_directory: Path, timer_times: list[int]) -> list[int]:
    """A stalled probe sends nothing, so each timer period counts the next quotes, plus the delay of its timer event."""
    send_times: dict[str, int] = {}
    for row in export_probe_rows(output_directory, "outputs"):
        send_times.setdefault(row["client_order_id"], int(row["send_timestamp"]))
    orders = sorted((send_times[row["client_order_id"]], int(row["delivery_timestamp"]))
                    for row in export_probe_rows(output_directory, "reports") if row["type"] == "accepted")
    first_deadline = min(timer_time - index * PROBE_PERIOD for index, timer_time in enumerate(timer_times))
    latencies = []
    for index, timer_time in enumerate(timer_times):
        timer_delay = timer_time - (first_deadline + index * PROBE_PERIOD)
        first_order = bisect_left(orders, (timer_time, 0))
        latencies += [timer_delay + delivery_time - send_time
                      for send_time, delivery_time in orders[first_order:first_order + 2 * len(PROBE.symbols)]]
    return latencies


def print_latencies(output_directory: Path, seconds: int) -> None:
    latencies_by_second: list[list[int]] = [[] for _ in range(seconds)]
    timer_times = []
    for row in export_probe_rows(output_directory, "inputs"):
        if row["source"] == "feed":
            exchange_time = int(row["exchange_timestamp"])
            if 0 <= (second := exchange_time // SECOND - MARKET_OPEN_SECONDS) < seconds:
                latencies_by_second[second].append(int(row["delivery_timestamp"]) - exchange_time)
        elif row["source"] == "timer" and 0 <= int(row["delivery_timestamp"]) // SECOND - MARKET_OPEN_SECONDS < seconds:
            timer_times.append(int(row["delivery_timestamp"]))
    print("feed:", format_percentiles([latency for latencies in latencies_by_second for latency in latencies]))
    print("feed, last second:", format_percentiles(latencies_by_second[-1]))
    print("feed, maximum ms by second:", *(max(latencies, default=0) // 10**6 for latencies in latencies_by_second))
    print("acknowledgement:", format_percentiles(measure_acknowledgements(output_directory, timer_times)))
    status = json.loads(subprocess.check_output([PROGRAM, "status", output_directory, "--json"]))
    session = status["sessions"][f"live/{PROBE.name}"]
    print(f"commit after a stamp: mean {session['commit_wait_ns'] / session['dependent_commits'] / 1e6:.2f} ms")


def run_under_load(arguments: argparse.Namespace, spec: Path, output_directory: Path) -> bool:
    """Returns whether every reply to the load's gap requests was correct."""
    with subprocess.Popen([PROGRAM, "run", spec, "--output", output_directory], stdout=subprocess.DEVNULL) as run:
        while not (output_directory / "status.bin").exists():
            if run.poll() is not None:
                sys.exit(run.returncode)
            time.sleep(0.01)
        namespaces = [f"--{name}" for name in ("user", "net")
                      if not os.path.samefile(f"/proc/{run.pid}/ns/{name}", f"/proc/self/ns/{name}")]
        with subprocess.Popen(["nsenter", f"--target={run.pid}", *namespaces, "--preserve-credentials",
                               PROGRAM.with_name("roles_rerequest_load"), output_directory, str(MARKET_OPEN_SECONDS),
                               str(arguments.gap_requests), str(arguments.seconds)],
                              stdout=subprocess.PIPE, text=True) as load:
            run.wait()
            load.kill()  # It is still waiting for packets if the run has failed.
            print("gap recovery, load:", load.communicate()[0].strip())
    return load.returncode == 0


def format_kill_setting(target: str, kill_time: str) -> str:
    """Each `kill_worker` event kills the host's next worker, in the order of the spec."""
    faults = [("kill_worker", "host-0")] * 2 if target == "worker" else [("kill", target)]
    events = (f'{{ action = "{action}", node = "{node}", time = {kill_time} }}' for action, node in faults)
    return f"faults.event = [{', '.join(events)}]"


def measure_rate(arguments: argparse.Namespace, directory: Path) -> int:
    seconds = arguments.seconds
    scale = seconds / FULL_MARKET_SECONDS
    tape = generate_tape(directory / "day.itch", round(arguments.rate * seconds / MARKET_HOURS_SHARE), arguments.seed,
                         f"--duration={seconds}s")
    strategies = [PROBE, *draw_strategies(arguments.seed, scale, arguments.strategies)]
    for strategy in strategies:
        strategy.is_reconciled = True  # Real delays never equal those of `sim`.
    settings = ['clock = "wall"', f"cluster.engines = {arguments.engines}", *arguments.setting]
    if arguments.kill:
        settings.append(format_kill_setting(arguments.kill, format_burst_time(scale, arguments.kill_fraction)))
    if arguments.kill == "worker":
        strategies[1:] = sorted(strategies[1:], key=lambda strategy: -len(strategy.symbols))
    output_directory = directory / "run"
    spec = write_spec(tape, arguments.seed, settings, strategies)
    start_time = time.monotonic()
    is_load_correct = run_under_load(arguments, spec, output_directory)
    print(f"{time.monotonic() - start_time:.1f} s to the last verdict")
    summary = json.loads((output_directory / "summary.json").read_text())
    counters = summary["counters"]
    print("gap recovery, hosts:", format_gap_histogram(counters))
    print_latencies(output_directory, seconds)
    print("totals:", ", ".join(f"{name} {counters.get(name, 0):,}" for name in (
        "feed_events", "order_messages", "packets_sent", "packets_dropped", "gap_requests", "tcp_replays",
        "dependent_commits", "node_restarts", "worker_restarts", "checkpoints_restored")))
    print("CPU seconds:", format_counters(counters, "cpu_ms.", 1000))
    wrong_verdicts = find_wrong_verdicts(output_directory, strategies)
    print(f"rate {arguments.rate:,}, seed {arguments.seed}: {len(wrong_verdicts)} wrong verdicts", *wrong_verdicts[:5])
    return 0 if is_load_correct and not wrong_verdicts else 1


def main() -> int:
    arguments = parse_arguments()
    # Not under /tmp, which may be in memory, where flushes cost nothing.
    with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as directory:
        return measure_rate(arguments, Path(directory))


if __name__ == "__main__":
    sys.exit(main())
