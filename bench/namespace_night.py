#!/usr/bin/python3
"""Runs night.py on one-core machines that are network namespaces on a private bridge. It needs root.

The machines take this process's cores in turn. Other options go to night.py.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from machine_usage import request_usage
from night_inputs import PROGRAM

BENCH_DIRECTORY = Path(__file__).resolve().parent
SUBNET = "192.0.2"


def start_process(stack: ExitStack, *command: str | Path) -> "subprocess.Popen[bytes]":
    process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                   stderr=subprocess.DEVNULL))
    stack.callback(process.terminate)
    return process


def format_hardware_address(number: int) -> str:
    return f"02:00:00:00:00:{number:02x}"


def create_namespace(stack: ExitStack, number: int, machine_count: int, core: int, mtu: int) -> list[str]:
    """Returns the prefix of a command that runs there. Without segmentation offload, the counters show each packet."""
    holder = start_process(stack, "unshare", "--net", "sh", "-c", "echo; exec cat")
    assert holder.stdout is not None
    holder.stdout.readline()
    prefix = ["nsenter", f"--target={holder.pid}", "--net", "taskset", "--cpu-list", str(core)]
    subprocess.run(f"ip link add port{number} mtu {mtu} up master bridge0 type veth "
                   f"peer name eth0 address {format_hardware_address(number)} mtu {mtu} gso_max_segs 1 "
                   f"netns {holder.pid}".split(), check=True)
    commands = ["link set lo up", f"address add {SUBNET}.{number}/24 dev eth0", "link set eth0 up",
                "route add 224.0.0.0/4 dev eth0",
                # All namespaces share the kernel's limit of 1,024 entries that ARP has learned.
                *(f"neighbour add {SUBNET}.{peer} lladdr {format_hardware_address(peer)} dev eth0"
                  for peer in range(1, machine_count + 1))]
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    return prefix


def run_in_namespaces(arguments: argparse.Namespace, night_options: list[str], stack: ExitStack) -> int:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=PROGRAM.parent)))
    cluster_file = directory / "cluster.toml"
    machine_count = 1
    options = ["--launcher", f"{SUBNET}.1", *(["--multicast-ttl", "0"] if arguments.multicast_engines else [])]
    for option, count in (("--journals", arguments.journals), ("--engines", arguments.multicast_engines),
                          ("--workers", arguments.workers)):
        options += [option, f"{SUBNET}.[{machine_count + 1}-{machine_count + count}]"] if count else []
        machine_count += count
    subprocess.run([BENCH_DIRECTORY / "machines.py", "write", cluster_file, *options], check=True)
    subprocess.run("ip link add bridge0 up type bridge mcast_snooping 0".split(), check=True)
    cores = sorted(os.sched_getaffinity(0))
    prefixes = {f"{SUBNET}.{number}":
                create_namespace(stack, number, machine_count, cores[number % len(cores)], arguments.mtu)
                for number in range(1, machine_count + 1)}
    for address, prefix in prefixes.items():
        agent = start_process(stack, *prefix, arguments.program, "node", "--cluster", cluster_file, "--name", address,
                              "--data-directory", directory / address)
        stack.callback(agent.kill)  # After SIGTERM, it would hand its replicas over.
        start_process(stack, *prefix, BENCH_DIRECTORY / "machines.py", "serve", address)
    subprocess.run(f"ip address add {SUBNET}.254/24 dev bridge0".split(), check=True)
    for address in prefixes:
        if not any(request_usage(address) for _ in range(1_000_000)):
            sys.exit(f"machines.py did not start on {address}")
    return subprocess.run([*prefixes[f"{SUBNET}.1"], BENCH_DIRECTORY / "night.py", "--cluster", cluster_file,
                           "--program", arguments.program, *night_options]).returncode


def run_in_private_network(parser: argparse.ArgumentParser,
                           run: Callable[[argparse.Namespace, list[str], ExitStack], int]) -> int:
    """Starts this script again in a new network namespace. There, `run` gets the options that `parser` lacks."""
    parser.add_argument("--unshared", action="store_true", help=argparse.SUPPRESS)
    arguments, night_options = parser.parse_known_args()
    if not arguments.unshared:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--unshared"])
    with ExitStack() as stack:
        status = run(arguments, night_options, stack)
    return status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--workers", type=int, default=7)
    parser.add_argument("--journals", type=int, default=3, help="0 lets the planner choose the roles")
    # With TTL 0, a datagram leaves its namespace only if no socket there has joined the group.
    parser.add_argument("--multicast-engines", type=int, default=0,
                        help="send the feed by multicast, from this many further machines that run only engines")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    return run_in_private_network(parser, run_in_namespaces)


if __name__ == "__main__":
    sys.exit(main())
