"""Samples the CPU time and network traffic of this machine, or of a cluster's machines, during a run."""

import fcntl
import json
import os
import re
import socket
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

USAGE_PORT = 7398
SIOCGIFADDR = 0x8915
SAMPLE_INTERVAL_SECONDS = 3
REQUEST_TIMEOUT_SECONDS = 2
PART_COUNT = 8
PRINTED_MACHINE_COUNT = 5


class Usage(NamedTuple):
    busy_seconds: float
    idle_seconds: float
    steal_seconds: float
    received_bytes: float
    received_packets: float
    sent_bytes: float
    sent_packets: float


Sample = dict[str, Usage]


def find_interface(address: str) -> str:
    with socket.socket() as query_socket:
        for _, name in socket.if_nameindex():
            with suppress(OSError):
                reply = fcntl.ioctl(query_socket, SIOCGIFADDR, name.encode().ljust(40, b"\0"))
                if socket.inet_ntoa(reply[20:24]) == socket.gethostbyname(address):
                    return name
    raise ValueError(f"no interface has the address {address}")


def read_usage(interface: str = "") -> Usage:
    """Covers the cores that this process may use."""
    core_names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    cores = [fields for fields in map(str.split, Path("/proc/stat").read_text().splitlines())
             if fields[0] in core_names]
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = (
        sum(int(fields[column]) for fields in cores) / os.sysconf("SC_CLK_TCK") for column in range(1, 9))
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return Usage(user + nice + system + interrupt + soft_interrupt, idle + io_wait, steal,
                 *(sum(int(fields[column]) for fields in interfaces if fields[0] == interface)
                   for column in (1, 2, 9, 10)))


def serve_usage(address: str) -> None:
    interface = find_interface(address)
    with socket.create_server((address, USAGE_PORT)) as server:
        while True:
            with suppress(ConnectionError), server.accept()[0] as connection:
                connection.sendall(json.dumps(read_usage(interface)).encode())


def request_usage(address: str) -> Usage | None:
    """Returns None if the machine is down."""
    with suppress(OSError, ValueError), socket.create_connection((address, USAGE_PORT),
                                                                 REQUEST_TIMEOUT_SECONDS) as connection:
        return Usage(*json.load(connection.makefile()))
    return None


def expand_range(name: str) -> list[str]:
    match = re.fullmatch(r"(.*)\[(\d+)-(\d+)\](.*)", name)
    if not match:
        return [name]
    prefix, first, last, suffix = match.groups()
    return [f"{prefix}{number:0{len(first)}}{suffix}" for number in range(int(first), int(last) + 1)]


def read_addresses(cluster_file: Path) -> list[str]:
    entries = [table.get("address", table["name"]) for table in tomllib.loads(cluster_file.read_text())["machine"]]
    return [address for entry in entries for name in ([entry] if isinstance(entry, str) else entry)
            for address in expand_range(name)]


def subtract_samples(later: Sample, earlier: Sample) -> Sample:
    return {address: Usage(*(end - start for end, start in zip(usage, earlier[address])))
            for address, usage in later.items() if address in earlier}


def format_usage(usage: Usage) -> str:
    return (f"{usage.busy_seconds:.0f} CPU seconds, {usage.idle_seconds:.0f} s idle, "
            f"{usage.steal_seconds:.0f} s of steal time, "
            f"sent {usage.sent_bytes / 1e6:,.0f} MB in {usage.sent_packets:,.0f} packets, "
            f"received {usage.received_bytes / 1e6:,.0f} MB in {usage.received_packets:,.0f}")


def compute_sender_ratio(sample: Sample) -> float:
    sizes = [usage.sent_bytes for usage in sample.values()]
    return max(sizes) * len(sizes) / sum(sizes)


class UsageRecorder:
    """Samples the machines of `cluster_file`, or else this one, while its context lasts."""

    def __init__(self, cluster_file: Path | None) -> None:
        self.addresses = read_addresses(cluster_file) if cluster_file else []
        self.samples: list[Sample] = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.sample_periodically)

    def __enter__(self) -> "UsageRecorder":
        self.take_sample()
        self.thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_event.set()
        self.thread.join()
        self.take_sample()

    def take_sample(self) -> None:
        if not self.addresses:
            self.samples.append({"local": read_usage()})
            return
        with ThreadPoolExecutor() as executor:
            usages = executor.map(request_usage, self.addresses)
        self.samples.append({address: usage for address, usage in zip(self.addresses, usages) if usage})

    def sample_periodically(self) -> None:
        while not self.stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            self.take_sample()

    def print_usage(self, prints_each_machine: bool) -> None:
        """Unless prints_each_machine is set, only the machines with the least idle time get a line."""
        usages = subtract_samples(self.samples[-1], self.samples[0])
        if not usages:
            print("no machine reported its usage; run `machines.py serve` on each")
            return
        if self.addresses:
            ranking = sorted(usages.items(), key=lambda item: item[1].idle_seconds)
            for address, usage in usages.items() if prints_each_machine else ranking[:PRINTED_MACHINE_COUNT]:
                print(f"{address}: {format_usage(usage)}")
            bounds = sorted({(len(self.samples) - 1) * index // PART_COUNT for index in range(PART_COUNT + 1)})
            ratios = (compute_sender_ratio(subtract_samples(self.samples[end], self.samples[start]))
                      for start, end in zip(bounds, bounds[1:]))
            busiest_sender = max(usages, key=lambda address: usages[address].sent_bytes)
            print(f"busiest sender against the mean: {compute_sender_ratio(usages):.1f} ({busiest_sender});",
                  "in parts of the run:", *(f"{ratio:.1f}" for ratio in ratios))
        print(f"{len(usages)} machine(s): {format_usage(Usage(*(sum(column) for column in zip(*usages.values()))))}")
