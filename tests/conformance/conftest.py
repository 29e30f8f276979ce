import ctypes
import fcntl
import itertools
import os
import socket
import struct
from pathlib import Path

import pytest
from served_venue import ServedVenue

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
SIOCSIFFLAGS, IFF_UP, IFF_MULTICAST = 0x8914, 0x1, 0x1000
USER_COUNT = 24


@pytest.fixture(scope="session", autouse=True)
def private_network():
    """Moves this process to a network namespace that has only a loopback interface, for the rest of its life."""
    unshare = ctypes.CDLL(None).unshare
    if unshare(CLONE_NEWNET) != 0:
        settings = {"setgroups": "deny", "uid_map": f"0 {os.geteuid()} 1", "gid_map": f"0 {os.getegid()} 1"}
        if unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
            pytest.skip("this machine does not allow network namespaces")
        for name, value in settings.items():
            Path("/proc/self", name).write_text(value)
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP | IFF_MULTICAST))


@pytest.fixture(scope="module")
def venue(request, tmp_path_factory):
    """One venue for the tests of a module, which may extend the spec with SPEC_TEXT."""
    sessions = "".join(f'[[session]]\nusername = "User{index}"\n' for index in range(USER_COUNT))
    with ServedVenue(tmp_path_factory.mktemp("venue"), getattr(request.module, "SPEC_TEXT", "") + sessions) as venue:
        yield venue


@pytest.fixture(scope="module")
def unused_usernames():
    return map("User{}".format, itertools.count())


@pytest.fixture
def username(unused_usernames):
    return next(unused_usernames)


@pytest.fixture
def client(venue, username):
    """A new session, after its start-of-day message."""
    client = venue.start_session(username)
    yield client
    client.close()
