import pytest

from promises.checker import Checker
from promises.recorded_run import RecordedRun, generate_tape
from promises.scenario import Scenario


@pytest.fixture(scope="session")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 1)


@pytest.fixture(scope="session")
def reference_run(tmp_path_factory, tape):
    with RecordedRun(tmp_path_factory.mktemp("reference"), tape, Scenario(cluster={"slice_messages": 5000})) as run:
        run.finish_run()
    return run


@pytest.fixture(scope="session")
def finish_and_check(reference_run):
    """Returns a function that finishes a run, checks every promise, and returns the checker."""
    reference = Checker(reference_run)

    def finish_and_check_run(run):
        assert run.finish_run() == 1, run.log_path.read_text()  # One strategy diverges deliberately.
        checker = Checker(run)
        assert checker.check_finished_run(reference) == []
        return checker

    return finish_and_check_run
