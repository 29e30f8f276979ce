import pytest
from harness import digest_exports, run_spec


@pytest.fixture(scope="module")
def local_run(request, tmp_path_factory, tape):
    """The test module's SPEC on one machine, without faults."""
    return run_spec(tmp_path_factory.mktemp("local"), tape, request.module.SPEC)


@pytest.fixture(scope="module")
def expected_digests(local_run):
    return digest_exports(local_run)
