#!/usr/bin/python3
"""Runs night.py on namespace machines, and loses or replaces some of them meanwhile. It needs root.

The workers are in four zones. Other options go to night.py; with --hashes, compare with a run that has no fault.
"""

import argparse
import json
import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from fault_report import print_fault_report, print_fault_stalls, read_status, wait_for_progress
from namespace_night import BENCH_DIRECTORY, SUBNET, create_namespace, run_in_private_network, start_process
from night_inputs import PROGRAM

LAUNCHER = 1
ZONE_COUNT = 4
MTU = 60_000
MAX_MACHINE_COUNT = 253
PAUSE_SECONDS = 5
# A slow machine runs for 5 ms of every 50, for 10 s.
SLOW_CYCLES = [(0.045, 0.005)] * 200


class NamespaceCluster:
    """Machine N has the address 192.0.2.N."""

    def __init__(self, stack: ExitStack, directory: Path, program: Path) -> None:
        self.stack, self.directory, self.program = stack, directory, program
        self.cluster_file = directory / "cluster.toml"
        self.prefixes: dict[int, list[str]] = {}
        self.agents: dict[int, subprocess.Popen[bytes]] = {}
        (directory / "secret").write_text(secrets.token_hex())
        subprocess.run(f"ip link add bridge0 mtu {MTU} up type bridge".split(), check=True)
        subprocess.run(f"ip address add {SUBNET}.254/24 dev bridge0".split(), check=True)

    def write_cluster_file(self, numbers: list[int]) -> None:
        lines = ['secret_file = "secret"', 'feed = "unicast"']
        for number in numbers:
            roles = ["sequencer", "coordinator"] if number == LAUNCHER else ["journal", "engine", "gateway", "host"]
            lines += ["[[machine]]", f'name = "{SUBNET}.{number}"', f"roles = {json.dumps(roles)}",
                      f'zone = "{number % ZONE_COUNT}"']
        self.cluster_file.write_text("\n".join(lines) + "\n")

    def add_machines(self, numbers: list[int]) -> None:
        self.write_cluster_file([*self.agents, *numbers])
        cores = sorted(os.sched_getaffinity(0))
        for number in numbers:
            address = f"{SUBNET}.{number}"
            prefix = self.prefixes[number] = create_namespace(self.stack, number, MAX_MACHINE_COUNT,
                                                              cores[number % len(cores)], MTU)
            self.agents[number] = start_process(self.stack, *prefix, self.program, "node", "--cluster",
                                                self.cluster_file, "--name", address, "--data-directory",
                                                self.directory / address)
            self.stack.callback(self.agents[number].kill)
            start_process(self.stack, *prefix, BENCH_DIRECTORY / "machines.py", "serve", address)

    def cut_off_machines(self, numbers: list[int]) -> None:
        subprocess.run(["ip", "-batch", "-"], check=True, text=True,
                       input="".join(f"link set port{number} nomaster\n" for number in numbers))

    def kill_machines(self, numbers: list[int]) -> None:
        for number in numbers:
            self.agents.pop(number).kill()

    def power_off_machines(self, numbers: list[int]) -> None:
        self.cut_off_machines(numbers)
        self.kill_machines(numbers)

    def suspend_machines(self, numbers: list[int], cycles: list[tuple[float, float]]) -> None:
        """Each cycle has the seconds for which their processes are stopped, and then run."""
        pids = [pid for number in numbers for pid in list_process_tree(self.agents[number].pid)]
        for cycle in cycles:
            for signal_number, seconds in zip((signal.SIGSTOP, signal.SIGCONT), cycle):
                for pid in pids:
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal_number)
                time.sleep(seconds)

    def pause_machines(self, numbers: list[int]) -> None:
        self.suspend_machines(numbers, [(PAUSE_SECONDS, 0)])

    def slow_machines(self, numbers: list[int]) -> None:
        self.suspend_machines(numbers, SLOW_CYCLES)


FAULTS = {"power-off": NamespaceCluster.power_off_machines, "cut": NamespaceCluster.cut_off_machines,
          "kill": NamespaceCluster.kill_machines, "pause": NamespaceCluster.pause_machines,
          "slow": NamespaceCluster.slow_machines}


def list_process_tree(pid: int) -> list[int]:
    pids = [pid]
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            pids += [descendant for child in path.read_text().split() for descendant in list_process_tree(int(child))]
    return pids


def move_controller_to_worker(cluster: NamespaceCluster, run_directory: Path) -> None:
    """The first controller is on the launcher's machine, without which the night has no result."""
    cluster.agents[LAUNCHER].send_signal(signal.SIGSTOP)
    while read_status(cluster.program, run_directory)["controller"] == f"{SUBNET}.{LAUNCHER}":
        time.sleep(0.1)
    cluster.agents[LAUNCHER].send_signal(signal.SIGCONT)


def choose_victims(arguments: argparse.Namespace, workers: list[int], run_directory: Path) -> list[int]:
    if arguments.lose_zone:
        return [number for number in workers if number % ZONE_COUNT == 0]
    if not arguments.lose_node:
        return random.Random(arguments.fault_seed).sample(workers, arguments.lose)
    status = read_status(arguments.program, run_directory)
    machines = {"controller": status["controller"], **{node["name"]: node["machine"] for node in status["nodes"]}}
    return [int(machines[arguments.lose_node].rsplit(".", 1)[1])]


def replace_workers(cluster: NamespaceCluster, run_directory: Path, night: "subprocess.Popen[bytes]") -> None:
    workers = [number for number in cluster.agents if number != LAUNCHER]
    durations: list[float] = []
    for number in workers:
        new_number = number + len(workers)
        cluster.add_machines([new_number])
        while f"{SUBNET}.{new_number} can take nodes" not in (run_directory / "annotations.txt").read_text():
            if night.poll() is not None:
                sys.exit(f"the run ended after {len(durations)} of {len(workers)} replacements")
            time.sleep(0.1)
        start_time = time.monotonic()
        cluster.agents[number].terminate()
        cluster.agents[number].wait()
        durations.append(time.monotonic() - start_time)
        cluster.power_off_machines([number])
    print("seconds from SIGTERM to the exit:", " ".join(f"{duration:.1f}" for duration in durations))


def run_with_fault(arguments: argparse.Namespace, night_options: list[str], stack: ExitStack) -> int:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=PROGRAM.parent)))
    cluster = NamespaceCluster(stack, directory, arguments.program)
    workers = list(range(LAUNCHER + 1, LAUNCHER + 1 + arguments.workers))
    cluster.add_machines([LAUNCHER, *workers])
    # The launcher's machine has all cores.
    night = stack.enter_context(subprocess.Popen(
        [*cluster.prefixes[LAUNCHER][:3], BENCH_DIRECTORY / "night.py", "--cluster", cluster.cluster_file,
         "--program", arguments.program, "--directory", directory / "night", *night_options]))
    stack.callback(night.terminate)
    if arguments.lose_node == "controller":
        move_controller_to_worker(cluster,
                                  wait_for_progress(arguments.program, night, directory / "night", arguments.at / 4))
    run_directory = wait_for_progress(arguments.program, night, directory / "night", arguments.at)
    victims = choose_victims(arguments, workers, run_directory)
    fault_time = time.time()
    FAULTS[arguments.fault](cluster, victims)
    if arguments.replace:
        replace_workers(cluster, run_directory, night)
    status = night.wait()
    print_fault_report(arguments.program, run_directory)
    print_fault_stalls(arguments.program, run_directory, fault_time, [f"{SUBNET}.{number}" for number in victims])
    return status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--at", type=float, default=0.2, help="the share of the tape at which the fault begins")
    parser.add_argument("--fault-seed", type=int, default=int(time.time()))
    parser.add_argument("--fault", choices=FAULTS, default="power-off", help="what happens to the lost machines")
    faults = parser.add_mutually_exclusive_group()
    faults.add_argument("--lose", type=int, default=0, help="this many random workers are lost at once")
    faults.add_argument("--lose-node", help="the machine of this node, such as journal-0, or of the `controller`")
    faults.add_argument("--lose-zone", action="store_true")
    faults.add_argument("--replace", action="store_true", help="one by one, a new worker joins and an old one leaves")
    return run_in_private_network(parser, run_with_fault)


if __name__ == "__main__":
    sys.exit(main())
