import os
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from machine_network import MachineNetwork, enter_private_network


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


@pytest.fixture(scope="session")
def user_namespaces():
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        skip_without_namespaces("user")


@pytest.fixture(scope="session")
def private_network():
    if not enter_private_network():
        skip_without_namespaces("network")


@pytest.fixture
def network(tmp_path, private_network):
    with closing(MachineNetwork(tmp_path)) as result:
        yield result
