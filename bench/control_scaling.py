#!/usr/bin/python3
"""Runs night.py on many one-core machines that are processes on loopback addresses, and prints the control plane's
connections, traffic and CPU time per machine. It needs root for a private network. Other options go to night.py."""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from machine_usage import read_addresses
from night_inputs import PROGRAM

BENCH_DIRECTORY = Path(__file__).resolve().parent
AGENT_PORT = 7400
MAX_NODE_PORT = 16384
SAMPLE_INTERVAL_SECONDS = 1
SUBNET_SIZE = 250


def list_connections() -> dict[str, tuple[int, int]]:
    """Returns the data packets and bytes of each connection of a `lomond node` port, in both directions, by inode."""
    table = subprocess.check_output(["ss", "-HOtine", f"( sport = :{AGENT_PORT} or dport = :{AGENT_PORT} )"], text=True)
    connections = {}
    for line in table.splitlines():
        fields = Counter({name: int(value) for name, value in re.findall(r" (\w+):(\d+)\b", line)})
        connections[f"socket:[{fields['ino']}]"] = (fields["data_segs_in"] + fields["data_segs_out"],
                                                    fields["bytes_received"] + fields["bytes_sent"])
    return connections


def count_node_connections() -> Counter[str]:
    """Returns the number of connections that each machine's nodes have accepted, by address."""
    table = subprocess.check_output(
        ["ss", "-Htn", "state", "established", f"( sport > :{AGENT_PORT} and sport < :{MAX_NODE_PORT} )"], text=True)
    return Counter(line.split()[2].partition(":")[0] for line in table.splitlines())


class ControlProcess:
    """A `lomond node` or the launcher, without its children."""

    def __init__(self, pid: int) -> None:
        self.directory = Path("/proc", str(pid))
        self.connections: dict[str, tuple[int, int]] = {}
        self.peak_connection_count = 0
        self.cpu_seconds = 0.0

    def take_sample(self, connections: dict[str, tuple[int, int]]) -> None:
        with suppress(OSError):
            self.cpu_seconds = int((self.directory / "schedstat").read_text().split()[0]) / 1e9
            own_connections = {}
            for descriptor in (self.directory / "fd").iterdir():
                with suppress(OSError, KeyError):
                    inode = os.readlink(descriptor)
                    own_connections[inode] = connections[inode]
            self.connections |= own_connections
            self.peak_connection_count = max(self.peak_connection_count, len(own_connections))

    def list_values(self, seconds: float) -> list[float]:
        return [self.peak_connection_count, sum(packets for packets, _ in self.connections.values()) / seconds,
                sum(size for _, size in self.connections.values()) / seconds / 1e3, self.cpu_seconds]


def find_launcher(night_pid: int) -> int | None:
    with suppress(OSError):
        for child in Path(f"/proc/{night_pid}/task/{night_pid}/children").read_text().split():
            if Path("/proc", child, "cmdline").read_text().split("\0")[1:2] == ["run"]:
                return int(child)
    return None


def measure_night(night: "subprocess.Popen[bytes]", agents: list[ControlProcess]) -> None:
    while (pid := find_launcher(night.pid)) is None:
        if night.poll() is not None:
            return
        time.sleep(0.1)
    launcher = ControlProcess(pid)
    start_time = time.monotonic()
    node_connections: Counter[str] = Counter()
    while night.poll() is None and launcher.directory.exists():
        connections = list_connections()
        for process in [launcher, *agents]:
            process.take_sample(connections)
        node_connections |= count_node_connections()
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    seconds = time.monotonic() - start_time
    night.wait()
    columns = list(zip(*(agent.list_values(seconds) for agent in agents)))
    print(f"{len(agents)} machines      connections   packets/s        kB/s  main thread's CPU s")
    for label, values in (("median agent", map(statistics.median, columns)), ("busiest agent", map(max, columns)),
                          ("launcher", iter(launcher.list_values(seconds)))):
        print(f"{label:<18}", *(f"{value:11.2f}" for value in values))
    print(f"peak connections to the nodes of {len(node_connections)} machines: {node_connections.total()} in all,",
          f"median {statistics.median(node_connections.values() or [0]):.0f},",
          f"most {max(node_connections.values(), default=0)}")


def run_on_processes(arguments: argparse.Namespace, night_options: list[str], stack: ExitStack) -> int:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory)))
    cluster_file = directory / "cluster.toml"
    worker_count = arguments.machines - 1
    ranges = [f"127.1.{index // SUBNET_SIZE}.[1-{min(SUBNET_SIZE, worker_count - index)}]"
              for index in range(0, worker_count, SUBNET_SIZE)]
    subprocess.run([BENCH_DIRECTORY / "machines.py", "write", cluster_file, "--launcher", "127.0.0.2",
                    "--workers", *ranges], check=True)
    subprocess.run("ip link set lo up".split(), check=True)
    cores = sorted(os.sched_getaffinity(0))
    agents = []
    for index, address in enumerate(read_addresses(cluster_file)):
        agent = stack.enter_context(subprocess.Popen(
            ["taskset", "--cpu-list", str(cores[index % len(cores)]), arguments.program, "node", "--cluster",
             cluster_file, "--name", address, "--data-directory", directory / address], stderr=subprocess.DEVNULL))
        stack.callback(agent.kill)
        agents.append(agent)
    while subprocess.check_output(["ss", "-Htln", f"sport = :{AGENT_PORT}"]).count(b"\n") < len(agents):
        if any(agent.poll() is not None for agent in agents):
            sys.exit("a `lomond node` has failed")
        time.sleep(0.1)
    night = subprocess.Popen([BENCH_DIRECTORY / "night.py", "--cluster", cluster_file, "--program", arguments.program,
                              *night_options])
    measure_night(night, [ControlProcess(agent.pid) for agent in agents])
    return night.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--machines", type=int, default=100)
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm"),
                        help="in memory by default, because separate machines would not share a disk")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--unshared", action="store_true", help=argparse.SUPPRESS)
    arguments, night_options = parser.parse_known_args()
    if not arguments.unshared:
        # Agents scan the TCP hash table. The inner namespace gets one of a small machine's size.
        script = 'sysctl -q net.ipv4.tcp_child_ehash_entries=32768; exec unshare --net "$@"'
        os.execvp("unshare", ["unshare", "--net", "sh", "-c", script, "sh", sys.executable, *sys.argv, "--unshared"])
    with ExitStack() as stack:
        status = run_on_processes(arguments, night_options, stack)
    return status


if __name__ == "__main__":
    sys.exit(main())
