"""P2: a message that an outside client has received stays in the run while its copies exist."""

import random

import pytest
from expected_failure import check_setup, expect_failure
from harness import export_stream, run_program
from promises.test_served_rebuild import check_schedule


@pytest.mark.usefixtures("private_network")
@expect_failure("only `export` reads the disks that a rebuild has abandoned", strict=False)
def test_bundle_of_a_halted_session_has_the_messages_on_disks_that_return(network, tmp_path):
    clusters = []

    def inject_faults(cluster):
        clusters.append(cluster)
        cluster.lose_two_replicas(random.Random(1), lag_seconds=0.4, kills_gateway=True, second_fault="none")

    with check_setup():
        violations, halted_names = check_schedule(network, inject_faults)
        assert violations == [] and halted_names
        output_directory, name, bundle = clusters[0].venue.output_directory, halted_names[0], tmp_path / "halted.bundle"
        run_program("bundle", output_directory, "--strategy", name, "--output", bundle)
        exports = [export_stream(run, "live", "reports", name, expected_status=3) for run in (output_directory, bundle)]
    assert len(exports[1]) == len(exports[0])
