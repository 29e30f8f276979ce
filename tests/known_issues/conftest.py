from contextlib import closing

import pytest
from expected_failure import check_setup
from held_run import HeldRun


@pytest.fixture
def run(tmp_path):
    with check_setup():
        held_run = HeldRun(tmp_path)
    with closing(held_run):
        yield held_run
