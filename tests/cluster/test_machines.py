"""`lomond node` and `lomond run --cluster`, with each machine in its own network namespace on a bridge."""

import os
import secrets
import shutil
import subprocess
import sys

import pytest
from harness import (NOISY_ENVIRONMENT, PROGRAM, digest_exports, finish_program, generate_tape, get_plugin_path,
                     read_status, read_summary, run_program, run_spec, start_program, wait_for_progress, wait_until,
                     write_spec)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creating a bridge needs root")

SPEC = NOISY_ENVIRONMENT + f"""
[[strategy]]
type = "market_maker"
[[strategy]]
type = "momentum"
start_time = "09:30:05"
[[strategy]]
library = "{get_plugin_path("failing_strategy")}"
[cluster]
engines = 3
hosts = 2
slice_messages = 1000
failure_timeout = "4s"
"""
MACHINES = """
secret_file = "secret"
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
MACHINE_NUMBERS = range(1, 8)


class Network:
    """Namespace 0 holds the bridge and the launcher; the others are machines."""

    def __init__(self, directory):
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.agents = {}
        self.holders = [subprocess.Popen(["unshare", "-n", "sh", "-c", "ip link set lo up; echo; exec cat"],
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(8)]
        for holder in self.holders:
            holder.stdout.readline()
        self.run_shell(0, "ip link add bridge0 up type bridge mcast_snooping 0; ip addr add 192.0.2.100/24 dev bridge0")
        for number in MACHINE_NUMBERS:
            self.run_shell(0, f"ip link add port{number} up master bridge0 type veth peer name eth0 "
                              f"netns {self.holders[number].pid}")
            self.run_shell(number, f"ip addr add 192.0.2.{number}/24 dev eth0; ip link set eth0 up")
        (directory / "secret").write_text(secrets.token_hex())

    def get_prefix(self, number=0):
        return ["nsenter", "-t", str(self.holders[number].pid), "-n"]

    def run_shell(self, number, script):
        return subprocess.check_output([*self.get_prefix(number), "sh", "-ec", script])

    def start_agents(self, feed):
        self.cluster_file.write_text(f'feed = "{feed}"\n{MACHINES}')
        for number in MACHINE_NUMBERS:
            self.agents[number] = start_program(
                "node", "--cluster", self.cluster_file, "--name", f"machine{number}", "--data-directory",
                self.directory / f"data{number}", prefix=self.get_prefix(number), stderr=None)

    def close(self):
        for process in [*self.agents.values(), *self.holders]:
            process.kill()
            process.communicate()


@pytest.fixture
def network(tmp_path):
    result = Network(tmp_path)
    yield result
    result.close()


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 150_000, 12)


@pytest.fixture(scope="module")
def expected_digests(tmp_path_factory, tape):
    return digest_exports(run_spec(tmp_path_factory.mktemp("local"), tape, SPEC))


def start_run(network, tape):
    spec, output_directory = write_spec(network.directory, tape, SPEC)
    return start_program("run", spec, "--output", output_directory, "--cluster", network.cluster_file,
                         prefix=network.get_prefix()), output_directory


@pytest.mark.parametrize("feed", ["multicast", "unicast"])
def test_kernel_loss_and_a_partition_change_no_byte(network, tape, expected_digests, feed):
    network.start_agents(feed)
    for number in (4, 5):
        network.run_shell(number, "nft 'add table ip loss;"
                                  " add chain ip loss input { type filter hook input priority 0; };"
                                  "add rule ip loss input meta l4proto udp numgen random mod 100 < 5 drop'")
    launcher, output_directory = start_run(network, tape)
    wait_for_progress(output_directory, 0.2)
    network.run_shell(0, "ip link set port2 nomaster")
    metrics = network.run_shell(0, f"no_proxy=* {sys.executable} -c 'import urllib.request as request; "
                                   "print(request.urlopen(\"http://192.0.2.1:7401/metrics\").read())'")
    network.run_shell(0, "sleep 0.5; ip link set port2 master bridge0")
    finish_program(launcher)

    assert b"lomond_packets_sent{" in metrics
    assert read_summary(output_directory)["counters"]["gap_requests"] > 0
    assert digest_exports(output_directory, prefix=network.get_prefix()) == expected_digests
    run_program("verify", output_directory, prefix=network.get_prefix())
    run_program("runs", network.directory, "--delete-older-than", 0, prefix=network.get_prefix())
    assert not list(network.directory.glob("data*/run-*"))


def test_work_of_lost_machines_moves_to_spares(network, tape, expected_digests):
    network.start_agents("multicast")
    launcher, output_directory = start_run(network, tape)
    wait_for_progress(output_directory, 0.2)
    network.agents[1].kill()
    network.run_shell(0, "ip link set port4 nomaster")
    wait_until(lambda: read_status(output_directory)["counters"].get("machines_lost") == 2 or launcher.poll())
    network.run_shell(0, "ip link set port4 master bridge0")
    finish_program(launcher)
    machines = {node["machine"] for node in read_status(output_directory)["nodes"]}
    assert machines == {"machine2", "machine3", "machine5", "machine6", "machine7"}
    assert digest_exports(output_directory, prefix=network.get_prefix()) == expected_digests


def test_another_build_or_secret_is_refused(network, tape):
    network.start_agents("unicast")
    spec, output_directory = write_spec(network.directory, tape, SPEC)
    other_program = shutil.copy(PROGRAM, network.directory)
    with open(other_program, "ab") as file:
        file.write(b"another build")
    result = subprocess.run([*network.get_prefix(), other_program, "run", spec, "--output", output_directory,
                             "--cluster", network.cluster_file], capture_output=True, text=True)
    assert (result.returncode, "different build" in result.stderr) == (2, True)

    shutil.rmtree(output_directory)
    (network.directory / "secret").write_text(secrets.token_hex())
    assert "secret" in finish_program(start_run(network, tape)[0], expected_status=3).stderr
    assert not list(network.directory.glob("data*/run-*"))
