import pytest
from harness import generate_tape


@pytest.fixture(scope="session")
def small_tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 2_000, 2)
