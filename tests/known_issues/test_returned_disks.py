"""P2: a message that an outside client has received stays in the run while one of its copies exists."""

import random

import pytest
from expected_failure import check_setup, expect_failure
from harness import export_stream
from nasdaq_client import split_frames
from promises.test_served_rebuild import check_schedule


@pytest.mark.usefixtures("private_network")
@expect_failure("a halted session ends at the survivor's last record, and nothing reads the other disks", strict=False)
def test_export_has_the_messages_of_disks_that_return_after_a_rebuild(network):
    clusters = []

    def inject_faults(cluster):
        clusters.append(cluster)
        cluster.lose_two_replicas(random.Random(1), lag_seconds=0.4, kills_gateway=True, second_fault="none")

    with check_setup():
        violations, halted_names = check_schedule(network, inject_faults)
        assert violations == [] and halted_names
        [cluster] = clusters
        exports = {client: export_stream(cluster.venue.output_directory, "live", "reports", client.username,
                                         expected_status=None) for client in cluster.clients}
        assert all(exports.values())
    for client, export in exports.items():
        assert set(client.deliveries) <= set(enumerate(split_frames(export), 1))
