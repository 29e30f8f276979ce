"""`lomond node` and `lomond run --cluster`, with each machine in its own network namespace on a bridge."""

import os
import random
import secrets
import shutil
import signal
import socket
import subprocess
import time
from contextlib import closing, suppress
from http.client import HTTPConnection

import pytest
from harness import (NOISY_ENVIRONMENT, PROGRAM, digest_exports, finish_program, generate_tape, get_plugin_path,
                     read_status, read_summary, read_verdicts, run_program, start_program, wait_until, write_spec)
from machine_network import run_shell, start_on_machines, start_held_run

SPEC = NOISY_ENVIRONMENT + f"""
[cluster]
engines = 3
hosts = 2
slice_messages = 1000
failure_timeout = "4s"
[[strategy]]
type = "market_maker"
[[strategy]]
type = "momentum"
start_time = "09:30:05"
[[strategy]]
library = "{get_plugin_path("failing_strategy")}"
"""
MACHINES = """
[[machine]]
name = "machine[1-3]"
address = "192.0.2.[1-3]"
roles = ["journal", "engine"]
[[machine]]
name = "machine[4-5]"
address = "192.0.2.[4-5]"
roles = ["sequencer", "coordinator", "gateway", "host"]
[[machine]]
name = "machine[6-7]"
address = "192.0.2.[6-7]"
spare = true
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 150_000, 12)


def start_agents_without_spares(network):
    network.start_machines(5, MACHINES[:MACHINES.rindex("[[machine]]")])


def start_agents(network, feed):
    network.start_machines(7, f'feed = "{feed}"\n{MACHINES}')


def fetch_metrics():
    """Returns None until machine1 listens."""
    with suppress(ConnectionRefusedError), closing(HTTPConnection("192.0.2.1", 7401)) as connection:
        connection.request("GET", "/metrics")
        return connection.getresponse().read()


@pytest.mark.parametrize("feed", ["multicast", "unicast"])
def test_kernel_loss_and_a_partition_change_no_byte(network, tape, expected_digests, feed):
    start_agents(network, feed)
    for number in (4, 5):
        run_shell("nft 'add table ip loss; add chain ip loss input { type filter hook input priority 0; };"
                  "add rule ip loss input meta l4proto udp numgen random mod 100 < 5 drop'", network.get_prefix(number))
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        network.disconnect_machine(2)
        metrics = fetch_metrics()
    time.sleep(0.5)
    network.connect_machine(2)
    finish_program(launcher)

    assert b"lomond_packets_sent{" in metrics
    assert read_summary(output_directory)["counters"]["gap_requests"] > 0
    assert digest_exports(output_directory) == expected_digests
    run_program("verify", output_directory)
    run_program("runs", network.directory, "--delete-older-than", 0)
    assert not list(network.directory.glob("data*/run-*"))


def test_loss_of_two_machines_in_a_progressing_run_changes_no_byte(network, tape, expected_digests):
    start_agents(network, "multicast")
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        network.agents[1].kill()
        network.disconnect_machine(4)
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests


def test_work_of_lost_machines_moves_to_spares(network, tape, expected_digests):
    start_agents(network, "multicast")
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        network.agents[1].kill()
        network.disconnect_machine(4)
        # The other nodes move sooner than the replica, so a run that is not held can finish on two replicas first.
        wait_until(lambda: read_status(output_directory)["counters"].get("machines_lost") == 2 or launcher.poll())
    network.connect_machine(4)
    finish_program(launcher)
    machines = {node["machine"] for node in read_status(output_directory)["nodes"]}
    assert machines == {"machine2", "machine3", "machine5", "machine6", "machine7"}
    # Version 1 lacks the list of unrecovered replicas, which is empty now.
    placement = (output_directory / "placement.bin").read_bytes()
    assert (placement[0], placement[-1]) == (2, 0)
    (output_directory / "placement.bin").write_bytes(b"\1" + placement[1:-1])
    assert digest_exports(output_directory) == expected_digests


def read_replica(output_directory, index):
    node = read_status(output_directory)["nodes"][index]
    return node["machine"], node["state"]


def wait_for_replica(launcher, output_directory, index, machine, state):
    wait_until(lambda: read_replica(output_directory, index) == (machine, state) or launcher.poll() is not None)
    assert launcher.poll() is None, launcher.communicate()


def wait_for_all_replicas(launcher, output_directory):
    for index in range(3):
        wait_for_replica(launcher, output_directory, index, f"machine{index + 1}", "running")


def kill_replica(output_directory, index):
    os.kill(read_status(output_directory)["nodes"][index]["pid"], signal.SIGKILL)


def test_run_finishes_on_two_journal_machines_and_is_collected_from_one(network, tape, expected_digests):
    start_agents_without_spares(network)
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        wait_for_all_replicas(launcher, output_directory)
        # A reader of the running run does not disturb it.
        run_program("diff", f"{output_directory}:sim", f"{output_directory}:live", expected_status=3)
        assert "is writing" in run_program("collect", output_directory, expected_status=2).stderr
        assert read_status(output_directory)["counters"]["node_restarts"] == 0
        network.power_off_machine(1)
    finish_program(launcher)
    assert set(read_verdicts(output_directory).values()) == {("identical", "identical")}
    placement = (output_directory / "placement.bin").read_bytes()

    # The only reachable replica is the one that stopped early.
    network.start_machine(1)
    for number in (2, 3):
        network.power_off_machine(number)
    assert "machine3: it does not answer" in run_program("collect", output_directory, expected_status=3).stderr
    assert not list(output_directory.glob("journal*"))

    network.power_off_machine(1)
    network.start_machine(3)
    assert digest_exports(output_directory) == expected_digests
    run_program("collect", output_directory)
    assert (output_directory / "placement.bin").read_bytes() == placement

    network.power_off_machine(3)
    network.cluster_file.unlink()
    assert digest_exports(output_directory) == expected_digests
    run_program("verify", output_directory)
    run_program("replay", f"{output_directory}:live", "--strategy", "momentum")
    assert b"Nothing was copied" in run_program("collect", output_directory).stdout
    run_program("runs", network.directory, "--delete-older-than", 0)
    assert not output_directory.exists()


def test_returning_machine_restores_the_third_copy(network, tape, expected_digests):
    start_agents_without_spares(network)
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        wait_for_all_replicas(launcher, output_directory)
        network.power_off_machine(1)
        wait_for_replica(launcher, output_directory, 0, "machine1", "failed")
        shutil.rmtree(network.directory / "data1")
        network.start_machine(1)
        wait_for_all_replicas(launcher, output_directory)
        kill_replica(output_directory, 1)
    finish_program(launcher)
    run_program("collect", output_directory)
    segment_file = output_directory / "journal/local/segments"
    content = segment_file.read_bytes()
    offset = len(content) // 2
    inverted_bytes = bytes(byte ^ 0xFF for byte in content[offset:offset + 16])
    for damaged_content in (content[:offset] + inverted_bytes + content[offset + 16:], content[:offset], b""):
        segment_file.write_bytes(damaged_content)
        run_program("collect", output_directory, "--delete-replicas", expected_status=3)
    shutil.rmtree(output_directory / "journal")
    run_program("collect", output_directory, "--delete-replicas")
    assert not list(network.directory.glob("data*/run-*"))
    assert digest_exports(output_directory) == expected_digests


def test_replica_with_an_unreadable_directory_moves_to_a_spare(network, tape, expected_digests):
    start_agents(network, "unicast")
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        wait_for_all_replicas(launcher, output_directory)
        [disk] = network.directory.glob("data2/run-*/journal/journal-1")
        disk.rename(network.directory / "detached")
        disk.touch()
        kill_replica(output_directory, 1)
        wait_for_replica(launcher, output_directory, 1, "machine6", "running")
        kill_replica(output_directory, 0)
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests


def test_abandoned_machine_resumes_on_two_machines_until_a_spare_appears(network, tape, expected_digests):
    network.start_machines(3, """machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]" },
                                            { name = "machine4", address = "192.0.2.4", spare = true }]""")
    with start_held_run(network, tape, SPEC) as (launcher, output_directory):
        launcher.kill()
        finish_program(launcher, -signal.SIGKILL)
        # The run outlives its launcher, so only the crash of its machines forces a resume.
        for number in (1, 2, 3):
            network.power_off_machine(number)
        for number in (2, 3):
            network.start_machine(number)
        assert "has not finished" in run_program("collect", output_directory, expected_status=2).stderr
        command = launcher.args[1:]
        assert "machine1" in run_program(*command, "--abandon-disk", "machin1", expected_status=2).stderr

        launcher = start_program(*command, "--abandon-disk", "machine1")
        wait_until(lambda: read_replica(output_directory, 0)[1] == "running" or launcher.poll() is not None)
        assert read_replica(output_directory, 0)[0] in ("machine2", "machine3")
        network.start_machine(4)
        wait_for_replica(launcher, output_directory, 0, "machine4", "running")
    finish_program(launcher)
    assert digest_exports(output_directory) == expected_digests


def test_random_bytes_on_the_ports_of_an_agent_close_only_that_connection(network):
    network.start_machines(1, MACHINES)
    wait_until(fetch_metrics)
    generator = random.Random(1)
    for port in (7400, 7401) * 50:
        with socket.create_connection(("192.0.2.1", port), 60) as connection, suppress(ConnectionError):
            size = generator.choice([1, 32, 63, 64, 200_000])
            connection.sendall(generator.randbytes(size))
            while size == 200_000 and connection.recv(4096):
                pass
    assert fetch_metrics() == b"lomond_runs 0\n"
    assert not list((network.directory / "data1").iterdir())


def test_another_build_or_secret_is_refused(network, tape):
    start_agents(network, "unicast")
    spec, output_directory = write_spec(network.directory, tape, SPEC)
    other_program = shutil.copy(PROGRAM, network.directory)
    with open(other_program, "ab") as file:
        file.write(b"another build")
    # On a contended core, the launcher's poll timer becomes due while it closes the refused launch.
    prefix = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    with subprocess.Popen([*prefix, "sh", "-c", "while :; do :; done"]) as busy_process:
        try:
            result = subprocess.run([*prefix, "nice", other_program, "run", spec, "--output", output_directory,
                                     "--cluster", network.cluster_file], capture_output=True, text=True)
        finally:
            busy_process.kill()
    assert (result.returncode, "different build" in result.stderr) == (2, True)

    shutil.rmtree(output_directory)
    (network.directory / "secret").write_text(secrets.token_hex())
    assert "secret" in finish_program(start_on_machines(network, tape, SPEC)[0], expected_status=3).stderr
    assert not list(network.directory.glob("data*/run-*"))
