"""P2: a message that an outside client has received stays in the run while its copies exist."""

import pytest
from expected_failure import check_setup, expect_failure
from harness import export_stream, run_program
from promises.test_served_rebuild import halt_sessions


@pytest.mark.usefixtures("private_network")
@expect_failure("only `export` reads the disks that a rebuild has abandoned", strict=False)
def test_bundle_of_a_halted_session_has_the_messages_on_disks_that_return(network, tmp_path):
    with check_setup():
        cluster, halted_names = halt_sessions(network)
        output_directory, name, bundle = cluster.venue.output_directory, halted_names[0], tmp_path / "halted.bundle"
        run_program("bundle", output_directory, "--strategy", name, "--output", bundle)
        exports = [export_stream(run, "live", "reports", name, expected_status=3) for run in (output_directory, bundle)]
    assert len(exports[1]) == len(exports[0])
