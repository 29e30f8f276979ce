"""Machines that run `lomond node`, each in its own network namespace, on a bridge in the test's private namespace."""

import ctypes
import fcntl
import os
import secrets
import socket
import struct
import subprocess
from contextlib import contextmanager
from pathlib import Path

from harness import start_program, wait_for_progress, write_spec

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
SIOCSIFFLAGS, IFF_UP, IFF_MULTICAST = 0x8914, 0x1, 0x1000
# What a machine does with the packets of one sender, as nftables statements.
LINK_FAULTS = {"drop": "drop", "reject": "reject", "small_mtu": "meta length > 300 drop",
               "large_packets": "meta length > 1400 drop"}


def enter_private_network():
    """Moves this process to a network namespace that has only a loopback interface, for the rest of its life."""
    unshare = ctypes.CDLL(None).unshare
    if unshare(CLONE_NEWNET) != 0:
        settings = {"setgroups": "deny", "uid_map": f"0 {os.geteuid()} 1", "gid_map": f"0 {os.getegid()} 1"}
        if unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
            return False
        for name, value in settings.items():
            Path("/proc/self", name).write_text(value)
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP | IFF_MULTICAST))
    return True


def run_shell(script, prefix=()):
    return subprocess.check_output([*prefix, "sh", "-ec", script])


class MachineNetwork:
    """Machine N has the name machineN and the address 192.0.2.N."""

    def __init__(self, directory):
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.agents = {}
        self.holders = {}  # Each keeps a namespace alive.
        self.variables = []  # NAME=VALUE entries for the environment of the agents.
        self.planted_bug = None
        self.wrappers = {}  # By machine number, a command that runs its agent.
        run_shell("ip link add bridge0 up address 02:00:00:00:01:00 type bridge mcast_snooping 0;"
                  "ip addr add 192.0.2.100/24 dev bridge0")
        (directory / "secret").write_text(secrets.token_hex())

    def get_prefix(self, number):
        return ["nsenter", "-t", str(self.holders[number].pid), "-n"]

    def imitate_cgroup(self, number, memory_limit):
        """Returns the file from which the machine reads its memory usage. The kernel enforces nothing."""
        directory = self.directory / f"cgroup{number}"
        directory.mkdir()
        (directory / "memory").symlink_to(".")  # The mount point in version 1.
        (directory / "memory.max").write_text(str(memory_limit))
        (directory / "memory.current").write_text("0")
        self.wrappers[number] = ["unshare", "-m", "sh", "-ec", 'mount --bind "$0" /sys/fs/cgroup; exec "$@"', directory]
        return directory / "memory.current"

    def start_machines(self, machine_count, cluster_text):
        self.cluster_file.write_text(f'secret_file = "secret"\n{cluster_text}')
        for number in range(1, machine_count + 1):
            self.start_machine(number)

    def start_machine(self, number):
        holder = self.holders[number] = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "ip link set lo up; echo; exec cat"], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE)
        holder.stdout.readline()
        run_shell(f"ip link add port{number} up master bridge0 type veth peer name eth0 "
                  f"address 02:00:00:00:00:{number:02x} netns {holder.pid}")
        run_shell(f"ip addr add 192.0.2.{number}/24 dev eth0; ip link set eth0 up", self.get_prefix(number))
        self.agents[number] = start_program(
            "node", "--cluster", self.cluster_file, "--name", f"machine{number}", "--data-directory",
            self.directory / f"data{number}", stderr=None, planted_bug=self.planted_bug,
            prefix=[*self.get_prefix(number), *self.wrappers.get(number, []), "env", *self.variables])

    def power_off_machine(self, number):
        """Its peers get neither a FIN nor a reset."""
        run_shell(f"ip link delete port{number}")
        for process in (self.agents.pop(number), self.holders.pop(number)):
            process.kill()
            process.communicate()

    def disconnect_machine(self, number):
        run_shell(f"ip link set port{number} nomaster")

    def connect_machine(self, number):
        run_shell(f"ip link set port{number} master bridge0")

    def break_link(self, sender, receiver, fault="drop", name="cut"):
        run_shell(f"nft 'add table ip {name}; add chain ip {name} input {{ type filter hook input priority 0; }};"
                  f"add rule ip {name} input ip saddr 192.0.2.{sender} {LINK_FAULTS[fault]}'",
                  self.get_prefix(receiver))

    def repair_links(self, receiver, name="cut"):
        run_shell(f"nft delete table ip {name}", self.get_prefix(receiver))

    def close(self):
        for number in list(self.agents):
            self.power_off_machine(number)
        run_shell("ip link delete bridge0")


def start_on_machines(network, tape, spec_text, *arguments, **options):
    """Returns the launcher and its output directory."""
    spec, output_directory = write_spec(network.directory, tape, spec_text)
    command = ["run", spec, "--output", output_directory, "--cluster", network.cluster_file, *arguments]
    return start_program(*command, **options), output_directory


@contextmanager
def start_held_run(network, tape, spec_text, **options):
    """Enters the context at 20% of the tape. The run cannot pass the middle of the tape before the context ends.

    The last strategy of spec_text must be the plugin failing_strategy.
    """
    hold_file = network.directory / "hold"
    hold_file.touch()
    launcher, output_directory = start_on_machines(
        network, tape, f'{spec_text}parameters.hold_file = "{hold_file}"', **options)
    wait_for_progress(output_directory, 0.2)
    yield launcher, output_directory
    hold_file.unlink(missing_ok=True)
