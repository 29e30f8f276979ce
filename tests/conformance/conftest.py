import itertools

import pytest
from served_venue import ServedVenue

USER_COUNT = 24


@pytest.fixture(scope="session", autouse=True)
def use_private_network(private_network):
    """A venue sends multicast."""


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
