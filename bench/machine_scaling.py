#!/usr/bin/python3
"""Runs the night's strategies on many one-core machines that are processes with their own loopback addresses, and
prints what start-up and control cost. Run it in a private network namespace, such as that of `unshare -n`."""

import argparse
import collections
import json
import os
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from night_inputs import PROGRAM, generate_tape, write_spec
from night_spec import FULL_MESSAGE_COUNT, draw_strategies

SEED = 1
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def write_cluster_file(directory: Path, machine_count: int) -> Path:
    (directory / "secret").write_text(secrets.token_hex())
    entries = [f'[[machine]]\nname = "m{index}"\naddress = "127.1.{index // 250}.{index % 250 + 1}"\n'
               for index in range(machine_count)]
    path = directory / "cluster.toml"
    path.write_text('secret_file = "secret"\nfeed = "unicast"\n' + "".join(entries))
    return path


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / CLOCK_TICKS_PER_SECOND


def count_accepted_connections() -> list[int]:
    """Returns the count of each machine that has any. A client's socket has the address 127.0.0.1."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    addresses = [row[1].partition(":")[0] for row in rows if row[3] == "01" and row[1][4:8] == "017F"]
    return sorted(collections.Counter(addresses).values())


def read_loopback_megabytes() -> float:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if line.strip().startswith("lo:"))
    return int(line.split(":")[1].split()[0]) / 1e6


def read_counters(program: Path, output_directory: Path) -> dict[str, int]:
    output = subprocess.run([program, "status", output_directory, "--json"], capture_output=True).stdout
    counters: dict[str, int] = json.loads(output)["counters"] if output else {}
    return counters


def measure_run(arguments: argparse.Namespace, directory: Path, processes: ExitStack) -> int:
    tape = generate_tape(directory / "day.itch", arguments.messages, SEED)
    strategies = draw_strategies(SEED, arguments.messages / FULL_MESSAGE_COUNT, arguments.strategies)
    # The machines share a few cores, so they answer late.
    spec = write_spec(tape, SEED, ["cluster.engines = 40", 'cluster.failure_timeout = "120s"'], strategies)
    cluster_file = write_cluster_file(directory, arguments.machines)
    cores = sorted(os.sched_getaffinity(0))
    agents = [subprocess.Popen(["taskset", "-c", str(cores[index % len(cores)]), str(arguments.program), "node",
                                "--cluster", str(cluster_file), "--name", f"m{index}", "--data-directory",
                                str(directory / f"m{index}")], stderr=subprocess.PIPE)
              for index in range(arguments.machines)]
    for agent in agents:
        processes.enter_context(agent)
        processes.callback(agent.kill)
    for agent in agents:
        assert agent.stderr and b"listening" in agent.stderr.readline()
    idle_seconds = [read_cpu_seconds(agent.pid) for agent in agents]
    start_megabytes, start_time = read_loopback_megabytes(), time.monotonic()
    output_directory = directory / "output"
    launcher = subprocess.Popen([arguments.program, "run", spec, "--cluster", cluster_file, "--output",
                                 output_directory], stdout=subprocess.DEVNULL)
    while launcher.poll() is None and "startup_ms" not in read_counters(arguments.program, output_directory):
        time.sleep(0.5)
    seconds = sorted(read_cpu_seconds(agent.pid) - idle for agent, idle in zip(agents, idle_seconds))
    print(f"all nodes ready after {time.monotonic() - start_time:.1f} s and",
          f"{read_loopback_megabytes() - start_megabytes:.0f} MB; CPU seconds of the launcher",
          f"{read_cpu_seconds(launcher.pid):.2f}, the busiest agent {seconds[-1]:.2f}, the median one",
          f"{statistics.median(seconds):.2f}")
    connections = count_accepted_connections()
    print(f"connections: {sum(connections)}; accepted by the median machine {statistics.median(connections):.0f},",
          f"by the three with the most {connections[-3:]}", flush=True)
    status = launcher.wait()
    print(f"exit status {status} after {time.monotonic() - start_time:.1f} s")
    return 0 if status <= 1 else status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=1000)
    parser.add_argument("--strategies", type=int, default=300)
    parser.add_argument("--messages", type=int, default=400_000)
    parser.add_argument("--program", type=Path, default=PROGRAM, help="another build of lomond, to compare with")
    parser.add_argument("--directory", type=Path, default=PROGRAM.parent, help="the parent of the temporary files")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, ExitStack() as processes:
        status = measure_run(arguments, Path(directory), processes)
    return status


if __name__ == "__main__":
    sys.exit(main())
