"""What outside clients see when a cluster loses its launcher, or a gateway's machine is cut off."""

import shutil
from contextlib import suppress

import pytest
from served_venue import ServedVenue

MACHINES = """feed = "unicast"
[[machine]]
name = "machine[1-3]"
address = "192.0.2.[1-3]"
"""


def restart_launcher(venue, change_files):
    venue.kill_venue()
    change_files()
    venue.start_venue()


@pytest.mark.parametrize("change", ["edit", "delete"])
def test_changed_password_applies_although_the_nodes_have_continued(network, change):
    network.start_machines(3, MACHINES)
    with ServedVenue(network.directory, arguments=["--cluster", network.cluster_file]) as venue:
        old_password, path = venue.read_password("TRADER"), venue.output_directory / "TRADER.password"
        restart_launcher(venue, path.unlink if change == "delete" else lambda: path.write_text("CHANGED"))
        venue.start_session()
        connection = venue.open_connection()
        connection.send_login("TRADER", old_password)
        assert connection.read_packet() == b"JA"


def test_attachment_restores_a_generated_password(network):
    network.start_machines(3, MACHINES)
    with ServedVenue(network.directory, arguments=["--cluster", network.cluster_file]) as venue:
        expected = venue.read_password("TRADER"), venue.find_pids("gateway")
        restart_launcher(venue, lambda: shutil.rmtree(venue.output_directory))
        assert (venue.read_password("TRADER"), venue.find_pids("gateway")) == expected
        assert (venue.output_directory / "TRADER.password").stat().st_mode & 0o777 == 0o600
        venue.start_session()


@pytest.mark.parametrize("fault", ["drop", "small_mtu"])
def test_gateway_that_is_cut_off_disconnects_its_client(network, fault):
    network.start_machines(5, MACHINES + """roles = ["journal", "sequencer", "coordinator", "engine"]
[[machine]]
name = "machine[4-5]"
address = "192.0.2.[4-5]"
roles = ["gateway"]
""")
    with ServedVenue(network.directory, arguments=["--cluster", network.cluster_file]) as venue:
        client = venue.start_session()
        gateway_machine = int(client.socket.getpeername()[0].split(".")[-1])
        for machine in set(network.agents) - {gateway_machine}:
            network.break_link(machine, gateway_machine, fault)
        heartbeat_count = 0
        while client.read_packet() == b"H":
            heartbeat_count += 1
            assert heartbeat_count < 30
            with suppress(ConnectionError):
                client.send_packet(b"R")
