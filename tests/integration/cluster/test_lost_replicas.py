"""Runs that lose two or three disks of a journal group, and compute the lost records again from the tape."""

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, get_plugin_path, read_status,
                     read_summary, run_program, start_program, wait_for_progress, wait_until)
from machine_network import start_on_machines

SPEC = NOISY_ENVIRONMENT + f"""
[cluster]
slice_messages = 1000
checkpoint_slices = 4
callback_timeout = "10min"
failure_timeout = "2s"
journal_groups = 1
[[strategy]]
type = "market_maker"
symbols = ["S0001"]
[[strategy]]
type = "momentum"
symbols = ["S0002", "S0003"]
[[strategy]]
library = "{get_plugin_path("failing_strategy")}"
"""
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer", "coordinator"] },
           { name = "machine[5-6]", address = "192.0.2.[5-6]", roles = ["engine", "gateway", "host"] },
           { name = "machine[7-9]", address = "192.0.2.[7-9]", roles = ["journal"], spare = true }]
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 40_000, 12)


def wait_for_three_copies(launcher, output_directory, lost_numbers):
    def has_three_copies():
        assert launcher.poll() is None, launcher.communicate()[1]
        machines = {node["machine"] for node in read_status(output_directory)["nodes"]
                    if node["role"] == "journal" and node["state"] == "running"}
        return len(machines - {f"machine{number}" for number in lost_numbers}) == 3

    wait_until(has_three_copies)


def list_recomputed_events(output_directory):
    return [strategy["recomputed_from_event"] for strategy in read_summary(output_directory)["strategies"]]


def start_until_hold(network, tape):
    hold_file = network.directory / "hold"
    hold_file.touch()
    launcher, output_directory = start_on_machines(network, tape, f'{SPEC}parameters.hold_file = "{hold_file}"')
    wait_for_progress(output_directory, 0.2)
    return launcher, output_directory


@pytest.mark.parametrize("lost_count, feed", [(1, "unicast"), (2, "unicast"), (3, "unicast"), (3, "multicast")])
def test_run_finishes_with_the_same_exports(network, tape, local_run, expected_digests, lost_count, feed):
    network.start_machines(9, MACHINES.replace("unicast", feed))
    launcher, output_directory = start_until_hold(network, tape)
    lost_numbers = range(1, lost_count + 1)
    for number in lost_numbers:
        network.power_off_machine(number)
    wait_for_three_copies(launcher, output_directory, lost_numbers)
    # The disks of the first attempt return, and must not matter.
    for number in lost_numbers:
        network.start_machine(number)
    (network.directory / "hold").unlink()
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests
    run_program("verify", output_directory)
    assert list_recomputed_events(local_run) == [None] * 3
    first_event = list_recomputed_events(output_directory)[2]
    # The living writers confirm a survivor.
    assert first_event == (0 if lost_count == 3 else None)


def test_only_sessions_whose_writers_are_lost_too_are_recomputed(network, tape, local_run, expected_digests):
    network.start_machines(9, MACHINES)
    launcher, output_directory = start_until_hold(network, tape)
    [host_machine] = {node["machine"] for node in read_status(output_directory)["nodes"] if node["name"] == "host-0"}
    for number in (1, 2, int(host_machine[-1])):
        network.power_off_machine(number)
    wait_for_three_copies(launcher, output_directory, [1, 2])
    (network.directory / "hold").unlink()
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests
    assert any(event is not None for event in list_recomputed_events(output_directory))
    assert read_summary(output_directory)["portfolio"] == read_summary(local_run)["portfolio"]


@pytest.mark.parametrize("lost_count", [1, 2])
def test_resumption_after_a_power_loss_needs_most_replicas_or_consent(network, tape, expected_digests, lost_count):
    network.start_machines(9, MACHINES)
    launcher, output_directory = start_until_hold(network, tape)
    launcher.kill()
    launcher.communicate()
    for number in range(1, 10):
        network.power_off_machine(number)
    for number in range(lost_count + 1, 10):
        network.start_machine(number)
    command = launcher.args[launcher.args.index("run"):]
    if lost_count == 2:
        assert "cannot resume without" in run_program(*command, expected_status=3).stderr
        command += ["--abandon-disk", "machine1", "--abandon-disk", "machine2"]
    launcher = start_program(*command)
    wait_for_three_copies(launcher, output_directory, [1])
    (network.directory / "hold").unlink()
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests
    assert (list_recomputed_events(output_directory)[2] is None) == (lost_count == 1)


def test_group_is_rebuilt_after_two_machines_return_with_empty_disks(network, tape, expected_digests):
    network.start_machines(9, MACHINES)
    launcher, output_directory = start_until_hold(network, tape)
    for number in (1, 2):
        network.power_off_machine(number)
        (network.directory / f"data{number}").rename(network.directory / f"lost{number}")
    for number in (1, 2):
        network.start_machine(number)
    annotations = output_directory / "annotations.txt"
    wait_until(lambda: launcher.poll() is not None
               or (annotations.exists() and "may have lost commits" in annotations.read_text()))
    (network.directory / "hold").unlink()
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests
    assert "may have lost commits" in annotations.read_text()
    assert list_recomputed_events(output_directory) == [None] * 3


def test_replica_that_returns_in_a_later_launch_keeps_but_ignores_the_first_attempt(network, tape, expected_digests):
    network.start_machines(9, MACHINES)
    launcher, output_directory = start_until_hold(network, tape)
    for number in (1, 2, 3):
        network.power_off_machine(number)
    wait_for_three_copies(launcher, output_directory, [1, 2, 3])
    launcher.terminate()
    launcher.communicate()
    for number in (1, 2, 3):
        network.start_machine(number)
    launcher = start_program(*launcher.args[launcher.args.index("run"):])
    wait_for_three_copies(launcher, output_directory, [1, 2, 3])
    # Only machine1 is left for journal-0.
    for number in (2, 3, int(read_status(output_directory)["nodes"][0]["machine"][-1])):
        network.power_off_machine(number)
    wait_for_three_copies(launcher, output_directory, [2, 3, *({7, 8, 9} - network.agents.keys())])
    (network.directory / "hold").unlink()
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests
    assert list(network.directory.glob("data1/run-*/journal/journal-0.abandoned-*/wal-0"))


def test_replica_ignores_the_directory_that_it_left_before_a_rebuild(network, tape, expected_digests):
    network.start_machines(9, MACHINES)
    launcher, output_directory = start_until_hold(network, tape)
    network.power_off_machine(1)
    wait_for_three_copies(launcher, output_directory, [1])
    [moved_replica] = [node for node in read_status(output_directory)["nodes"]
                       if node["role"] == "journal" and node["machine"] not in ("machine2", "machine3")]
    for number in (2, 3):
        network.power_off_machine(number)
    wait_for_three_copies(launcher, output_directory, [1, 2, 3])
    network.start_machine(1)
    wait_until(lambda: "machine1 can take nodes" in (output_directory / "annotations.txt").read_text())
    # Only machine1 is left for this replica.
    lost_number = int(moved_replica["machine"].removeprefix("machine"))
    network.power_off_machine(lost_number)
    wait_for_three_copies(launcher, output_directory, [2, 3, lost_number])
    assert list(network.directory.glob(f"data1/run-*/journal/{moved_replica['name']}.abandoned-*"))
    (network.directory / "hold").unlink()
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests


def format_zoned_machines(zones, journal_numbers):
    """machine1 has the sequencer. Any machine can take a replica, but journal_numbers get the first ones."""
    entries = []
    for number, zone in enumerate(zones, 1):
        roles = ["sequencer", "coordinator"] if number == 1 else ["journal", "engine", "gateway", "host"]
        is_spare = number > 1 and number not in journal_numbers
        entries.append(f'[[machine]]\nname = "machine{number}"\naddress = "192.0.2.{number}"\nzone = "{zone}"\n'
                       f'roles = {roles}\nspare = {str(is_spare).lower()}\n')
    return 'feed = "unicast"\n' + "".join(entries)


def test_run_loses_one_zone_of_four_and_recomputes_nothing(network, tape, expected_digests):
    network.start_machines(9, format_zoned_machines("abcdabcdb", range(2, 10)))
    launcher, output_directory = start_until_hold(network, tape)
    for number in (2, 6, 9):
        network.power_off_machine(number)
    wait_for_three_copies(launcher, output_directory, [2, 6, 9])
    (network.directory / "hold").unlink()
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests
    assert list_recomputed_events(output_directory) == [None] * 3


def test_run_loses_most_voters_and_most_replicas_with_three_of_eight_machines(network, tape, expected_digests):
    # Each of the five zones has a voter.
    network.start_machines(8, format_zoned_machines("abcdeaaa", [2, 3, 4]))
    launcher, output_directory = start_until_hold(network, tape)
    for number in (2, 3, 5):
        network.power_off_machine(number)
    wait_for_three_copies(launcher, output_directory, [2, 3, 5])
    (network.directory / "hold").unlink()
    assert "cannot elect a controller" in finish_program(launcher).stderr
    assert digest_exports(output_directory) == expected_digests
