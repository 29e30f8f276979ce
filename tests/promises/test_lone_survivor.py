"""Records that nothing can recompute, after two of their three machines are lost for good."""

import time

import pytest
from harness import (export_stream, finish_program, generate_tape, read_status, read_verdicts, run_program,
                     wait_for_progress, wait_until)
from machine_network import start_on_machines
from promises.test_replica_placement import buy_shares, count_exported_fills
from served_venue import ServedVenue

CLUSTER_SETTINGS = 'failure_timeout = "2s"\nengines = 1\njournal_groups = 1\n'
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer", "coordinator", "engine"] },
           { name = "machine[5-6]", address = "192.0.2.[5-6]", roles = ["gateway", "host"] },
           { name = "machine[7-9]", address = "192.0.2.[7-9]", roles = ["journal"], spare = true }]
"""
WALL_CLOCK_SPEC = f"""clock = "wall"
wall = {{ start_time = "09:30:00", end_time = "09:30:14" }}
[cluster]
{CLUSTER_SETTINGS}hosts = 2
[[strategy]]
name = "first"
type = "market_maker"
symbols = ["S0001"]
[[strategy]]
name = "second"
type = "market_maker"
symbols = ["S0002"]
"""

pytestmark = pytest.mark.usefixtures("private_network")


def find_machine_number(output_directory, node_name):
    [node] = [node for node in read_status(output_directory)["nodes"] if node["name"] == node_name]
    return int(node["machine"].removeprefix("machine"))


def lose_machines(network, output_directory, numbers):
    """Returns when three replicas run again."""
    def has_three_copies():
        machines = {node["machine"] for node in read_status(output_directory)["nodes"]
                    if node["role"] == "journal" and node["state"] == "running"}
        return len(machines - {f"machine{number}" for number in numbers}) == 3

    for number in numbers:
        network.power_off_machine(number)
    wait_until(has_three_copies)


def test_served_session_continues_and_resumes_after_its_gateway_has_confirmed_the_survivor(network):
    network.start_machines(9, MACHINES)
    with ServedVenue(network.directory, CLUSTER_SETTINGS, arguments=["--cluster", network.cluster_file]) as venue:
        buy_shares(venue, "first")
        lose_machines(network, venue.output_directory, [1, 2])
        assert buy_shares(venue, "second") == ["first", "second"]
        venue.interrupt_venue()
        for number in (1, 2):
            network.start_machine(number)
        assert count_exported_fills(venue.output_directory) == 2
        venue.start_venue()
        assert buy_shares(venue, "third") == ["first", "second", "third"]


def test_served_session_halts_if_its_gateway_is_lost_too(network):
    network.start_machines(9, MACHINES)
    with ServedVenue(network.directory, CLUSTER_SETTINGS, arguments=["--cluster", network.cluster_file]) as venue:
        buy_shares(venue, "first")
        lose_machines(network, venue.output_directory, [1, 2, find_machine_number(venue.output_directory, "gateway-0")])
        wait_until(lambda: any("last commits may be missing" in path.read_text()
                               for path in network.directory.glob("data*/run-*/logs/gateway-*.log")))
        table = venue.interrupt_venue().stdout.decode()
        assert "TRADER    incomplete" in table and "last commits may be missing" in table
        assert count_exported_fills(venue.output_directory, expected_status=3) == 1


@pytest.mark.parametrize("loses_host", [False, True])
def test_wall_clock_run_gives_up_only_the_sessions_whose_writers_are_lost(network, loses_host):
    network.start_machines(9, MACHINES)
    tape = generate_tape(network.directory / "day.itch", 20_000, 2, duration="20s")
    launcher, output_directory = start_on_machines(network, tape, WALL_CLOCK_SPEC)
    wait_for_progress(output_directory, 0.15)
    host_numbers = [find_machine_number(output_directory, "host-0")] if loses_host else []
    lose_machines(network, output_directory, [1, 2, *host_numbers])
    finish_program(launcher, 3 if loses_host else 0)
    verdicts = read_verdicts(output_directory)
    assert sorted(pair[1] for pair in verdicts.values()) == ["identical", "incomplete" if loses_host else "identical"]
    assert sorted(pair[0] for pair in verdicts.values()) == ["environment",
                                                             "incomplete" if loses_host else "environment"]


def test_commits_that_only_the_lost_disks_have_are_exported_and_kept(network):
    network.start_machines(9, MACHINES)
    tape = generate_tape(network.directory / "day.itch", 20_000, 2, duration="20s")
    launcher, output_directory = start_on_machines(network, tape, WALL_CLOCK_SPEC)
    wait_for_progress(output_directory, 0.15)
    lost_numbers = [1, 2, find_machine_number(output_directory, "host-0")]
    network.disconnect_machine(3)
    time.sleep(0.5)
    for number in lost_numbers:
        network.power_off_machine(number)
    network.connect_machine(3)
    finish_program(launcher, 3)
    [name] = [name for name, pair in read_verdicts(output_directory).items() if pair[1] == "incomplete"]

    def export_inputs():
        return export_stream(output_directory, "live", "inputs", name, "jsonl", expected_status=3)

    survivor_inputs = export_inputs()
    for number in lost_numbers:
        network.start_machine(number)
    all_inputs = export_inputs()
    assert all_inputs.startswith(survivor_inputs) and all_inputs != survivor_inputs
    result = run_program("collect", output_directory, "--delete-replicas", expected_status=3)
    assert f"only copies of the last commits of '{name}'" in result.stderr
    assert export_inputs() == all_inputs
