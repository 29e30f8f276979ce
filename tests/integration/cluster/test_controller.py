"""A cluster run outlives its launcher and its controller, and avoids broken links and machines."""

import shutil
import signal
import time
from pathlib import Path

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, finish_program, generate_tape, get_plugin_path, read_status,
                     read_summary, start_program, wait_for_progress, wait_until, write_spec)
from machine_network import LINK_FAULTS, start_held_run, start_on_machines
from promises.cluster import pause_processes

SPEC = NOISY_ENVIRONMENT + f"""
[cluster]
slice_messages = 1000
checkpoint_slices = 2
callback_timeout = "10min"
failure_timeout = "4s"
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0002", "S0003"]
seeds = [1, 2, 3, 4, 5]
[[strategy]]
name = "held"
library = "{get_plugin_path("failing_strategy")}"
"""
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer", "coordinator"] },
           { name = "machine[5-7]", address = "192.0.2.[5-7]", roles = ["engine", "gateway", "host"] }]
"""
# The spare has no load, so it is the controller.
MACHINES_WITH_SPARE = MACHINES.replace("}]\n", '}, { name = "machine8", address = "192.0.2.8", spare = true }]')


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 30_000, 12)


def list_failures(output_directory):
    return "\n".join(failure["text"] for failure in read_summary(output_directory)["run"]["node_failures"])


def wait_for_exit_of_nodes(nodes):
    wait_until(lambda: not any(Path(f"/proc/{node['pid']}/exe").exists() for node in nodes))


def wait_for_bottleneck(output_directory, text):
    wait_until(lambda: text in (read_status(output_directory) or {}).get("bottleneck", ""))


def repeat_command(network, launcher):
    """Runs it on the test's own machine. The hold file must exist while the command loads its spec."""
    hold_file = network.directory / "hold"
    hold_file.touch()
    launcher = start_program(*launcher.args[launcher.args.index("run"):])
    wait_until(lambda: (read_status(network.directory / "run") or {}).get("state") == "running"
               or launcher.poll() is not None)
    hold_file.unlink()
    return launcher


@pytest.mark.parametrize("attachment_time", ["during_failover", "after_failover", "after_run"])
def test_command_on_another_machine_attaches_after_the_head_is_destroyed(network, tape, expected_digests,
                                                                         attachment_time):
    """The head has the launcher, its output directory, the coordinator and the only tape. The controller dies too."""
    def wait_for_new_coordinator():
        wait_until(lambda: len(list(network.directory.glob("data*/run-*/logs/coordinator-0.log"))) == 2)

    network.start_machines(8, MACHINES_WITH_SPARE)
    own_tape = Path(shutil.copy(tape, network.directory))
    with start_held_run(network, own_tape, SPEC, prefix=network.get_prefix(4)) as (launcher, output_directory):
        wait_for_bottleneck(output_directory, "strategy held, in one call")
        wait_until(lambda: "tapes_journalled" in read_status(output_directory)["counters"])
        status = read_status(output_directory)
        assert status["controller"] == "machine8"
        for number in (4, 8):
            network.power_off_machine(number)
        launcher.kill()
        finish_program(launcher, -signal.SIGKILL)
        shutil.rmtree(output_directory)
        own_tape.unlink()
        if attachment_time != "during_failover":
            wait_for_new_coordinator()
        if attachment_time != "after_run":
            launcher = start_program(*launcher.args[launcher.args.index("run"):])
            hosts = [[node for node in nodes if node["role"] == "host"]
                     for nodes in (status["nodes"], wait_for_progress(output_directory, 0.2)["nodes"])]
            assert hosts[0] == hosts[1]
        wait_for_new_coordinator()  # Otherwise the run could end before the head is excluded.
    if attachment_time == "after_run":
        wait_for_exit_of_nodes(status["nodes"])
        launcher = repeat_command(network, launcher)
    assert "Attaching" in finish_program(launcher).stderr
    assert digest_exports(output_directory) == expected_digests
    assert "machine4 failed" in list_failures(output_directory)
    assert read_summary(output_directory)["counters"]["node_restarts"] == 1  # The coordinator.
    assert len(list(network.directory.glob("data1/run-*"))) == 1


def test_command_with_another_tape_does_not_attach(network, tape):
    network.start_machines(7, MACHINES)
    own_tape = Path(shutil.copy(tape, network.directory))
    with start_held_run(network, own_tape, SPEC) as (launcher, output_directory):
        launcher.kill()
        finish_program(launcher, -signal.SIGKILL)
    shutil.rmtree(output_directory)
    own_tape.unlink()
    generate_tape(own_tape, 5_000, 12, seed=2)
    assert "Attaching" not in finish_program(repeat_command(network, launcher)).stderr
    assert len(list(network.directory.glob("data1/run-*"))) == 2


def test_interrupt_also_stops_a_machine_that_the_launcher_cannot_reach(network, tape, expected_digests):
    network.start_machines(7, MACHINES)
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        nodes = read_status(output_directory)["nodes"]
        network.break_link(100, 7)
        launcher.send_signal(signal.SIGINT)
        finish_program(launcher, 3)
        assert not any(Path(f"/proc/{node['pid']}/exe").exists() for node in nodes)
        network.repair_links(7)
    assert "Attaching" not in finish_program(repeat_command(network, launcher)).stderr
    assert digest_exports(output_directory) == expected_digests


def test_machine_that_stays_cut_off_ends_its_own_nodes(network, tape, expected_digests):
    network.start_machines(7, MACHINES)
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        wait_for_bottleneck(output_directory, "strategy held, in one call")
        nodes = [node for node in read_status(output_directory)["nodes"] if node["machine"] == "machine5"]
        assert nodes and all(node["pid"] > 0 for node in nodes)
        network.disconnect_machine(5)
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests
    wait_for_exit_of_nodes(nodes)


def test_sessions_of_a_lost_worker_spread_over_the_others(network, tape, expected_digests):
    network.start_machines(7, MACHINES)
    with start_held_run(network, tape, SPEC.replace("[cluster]", "[cluster]\nhosts = 1")) as (launcher, directory):
        def read_hosts():
            return {node["name"]: node["machine"] for node in read_status(directory)["nodes"] if node["role"] == "host"}

        planned_hosts = read_hosts()
        network.power_off_machine(int(planned_hosts["host-0"][-1]))
    finish_program(launcher)
    assert "host-0" not in read_hosts()
    assert len({machine for name, machine in read_hosts().items() if name not in planned_hosts}) == 2
    assert read_status(directory)["stalls"]["live"]["max_ms"] >= 1000
    assert digest_exports(directory) == expected_digests


@pytest.mark.parametrize("fault", LINK_FAULTS)
def test_broken_link_excludes_one_of_its_machines(network, tape, expected_digests, fault):
    network.start_machines(7, MACHINES)
    network.break_link(5, 6, fault)
    # Gateways and hosts also try other peers, so a run this short could end first.
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        wait_until(lambda: "machines_excluded" in read_status(output_directory)["counters"])
    finish_program(launcher)
    assert read_summary(output_directory)["counters"]["machines_excluded"] == 1
    assert any(f"machine{first} failed: its link to machine{second} is broken" in list_failures(output_directory)
               for first, second in ((5, 6), (6, 5)))
    assert digest_exports(output_directory) == expected_digests


def test_broken_link_of_the_controller_excludes_no_machine_that_others_reach(network, tape, expected_digests):
    network.start_machines(8, MACHINES_WITH_SPARE)
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        assert read_status(output_directory)["controller"] == "machine8"
        network.break_link(8, 5)
        time.sleep(4)  # The silence timeout is 3 s.
    finish_program(launcher)
    assert list_failures(output_directory) == ""
    assert digest_exports(output_directory) == expected_digests


def test_link_that_no_placement_avoids_is_named_and_ends_the_run(network, tape):
    network.start_machines(5, """feed = "unicast"
        machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal", "sequencer"] },
                   { name = "machine4", address = "192.0.2.4", roles = ["engine", "gateway"] },
                   { name = "machine5", address = "192.0.2.5", roles = ["coordinator", "host"] }]""")
    network.break_link(4, 5)
    launcher, output_directory = start_on_machines(network, tape, SPEC)
    wait_for_bottleneck(output_directory, "the link between machine4 and machine5")
    assert "the link between machine4 and machine5 is broken" in finish_program(launcher, 3).stderr


def test_restart_of_most_voters_at_once_costs_a_new_launch(network, tape, expected_digests):
    network.start_machines(7, MACHINES)
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        for change_power in (network.power_off_machine, network.start_machine):
            for number in (1, 2, 3, 5, 6):
                change_power(number)
    assert "cannot elect a controller" in finish_program(launcher).stderr
    assert digest_exports(output_directory) == expected_digests


def test_run_starts_with_late_machines_a_full_disk_and_without_a_journal_machine(network, tape, expected_digests):
    network.start_machines(0, MACHINES)
    launcher, output_directory = start_on_machines(network, tape, SPEC)
    assert b"Waiting up to 24 s" in launcher.stderr.readline()
    (network.directory / "data5").mkdir()
    network.wrappers[5] = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs -o size=4k none "$0"; exec "$@"',
                           network.directory / "data5"]
    for number in (1, 3, 4, 5, 6, 7):
        network.start_machine(number)
    assert "machine machine5 refused the run" in finish_program(launcher).stderr
    nodes = read_status(output_directory)["nodes"]
    assert len({node["machine"] for node in nodes if node["role"] == "journal"} - {"machine2", "machine5"}) == 3
    assert digest_exports(output_directory) == expected_digests


def test_local_run_survives_an_unwritable_status_and_replaces_a_paused_engine(tmp_path, tape, expected_digests):
    hold_file = tmp_path / "hold"
    hold_file.touch()
    text = SPEC.replace('"4s"', '"1h"') + f'parameters.hold_file = "{hold_file}"'
    spec, output_directory = write_spec(tmp_path, tape, text)
    launcher = start_program("run", spec, "--output", output_directory)
    engine = next(node for node in wait_for_progress(output_directory, 0.2)["nodes"] if node["role"] == "engine")
    status_file = output_directory / "status.bin"
    pause_processes([launcher.pid])
    status_file.unlink()
    status_file.mkdir()
    launcher.send_signal(signal.SIGCONT)
    pause_processes([engine["pid"]])
    wait_for_exit_of_nodes([engine])
    status_file.rmdir()
    hold_file.unlink()
    assert "may be out of date" in finish_program(launcher).stderr
    assert "engine-0 failed: it was paused" in list_failures(output_directory)
    assert digest_exports(output_directory) == expected_digests


def test_paused_live_host_and_its_relay_are_replaced_before_the_failure_timeout(tmp_path, tape, expected_digests):
    hold_file = tmp_path / "hold"
    hold_file.touch()
    text = SPEC.replace('"4s"', '"1h"') + f'parameters.hold_file = "{hold_file}"'
    spec, output_directory = write_spec(tmp_path, tape, text)
    launcher = start_program("run", spec, "--output", output_directory)
    host = next(node for node in wait_for_progress(output_directory, 0.2)["nodes"] if node["name"] == "host-0")
    pause_processes([host["pid"]])
    hold_file.unlink()
    finish_program(launcher)
    assert "host-0 failed: it was paused" in list_failures(output_directory)
    assert read_summary(output_directory)["counters"]["node_restarts"] == 1
    assert digest_exports(output_directory) == expected_digests
