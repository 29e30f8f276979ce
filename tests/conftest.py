import ctypes
import fcntl
import os
import socket
import struct
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from machine_network import MachineNetwork

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
SIOCSIFFLAGS, IFF_UP, IFF_MULTICAST = 0x8914, 0x1, 0x1000


@pytest.fixture(scope="session", params=["midday", "premarket"])
def real_tape(request):
    if "LOMOND_REAL_TAPES" not in os.environ:
        pytest.skip("LOMOND_REAL_TAPES is not set")
    return Path(os.environ["LOMOND_REAL_TAPES"]) / f"nasdaq_20191230_{request.param}.itch.gz"


def skip_without_namespaces(kind):
    """In CI, a skip would lose coverage unnoticed."""
    reason = f"this system refuses {kind} namespaces"
    if os.environ.get("CI") == "true":
        pytest.fail(f"{reason}, which CI=true requires")
    pytest.skip(reason)


def require_namespaces(kind, *unshare_options):
    if subprocess.run(["unshare", *unshare_options, "true"]).returncode != 0:
        skip_without_namespaces(kind)


@pytest.fixture(scope="session")
def user_namespaces():
    require_namespaces("user", "--map-root-user", "--mount")


@pytest.fixture(scope="session")
def private_network():
    """Moves this process to a network namespace that has only a loopback interface, for the rest of its life."""
    unshare = ctypes.CDLL(None).unshare
    if unshare(CLONE_NEWNET) != 0:
        settings = {"setgroups": "deny", "uid_map": f"0 {os.geteuid()} 1", "gid_map": f"0 {os.getegid()} 1"}
        if unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
            skip_without_namespaces("network")
        for name, value in settings.items():
            Path("/proc/self", name).write_text(value)
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP | IFF_MULTICAST))


@pytest.fixture
def network(tmp_path, private_network):
    with closing(MachineNetwork(tmp_path)) as result:
        yield result
