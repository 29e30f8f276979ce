"""Outside clients trade while their group loses two machines, and a second fault hits the rebuild. A session may halt
with that reason, and otherwise loses no message. LOMOND_FIRST_SEED and LOMOND_SEED_COUNT select other schedules."""

import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness import export_stream, finish_program, read_status, read_summary
from nasdaq_client import split_frames
from served_venue import ServedVenue

from promises.client_history import RecordingClient, check_history
from promises.cluster import list_process_names, send_signal

MACHINE_NUMBERS = range(1, 13)
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer", "coordinator", "engine"] },
           { name = "machine[5-6]", address = "192.0.2.[5-6]", roles = ["gateway", "host"] },
           { name = "machine[7-12]", address = "192.0.2.[7-12]", roles = ["journal"], spare = true }]
"""
USERNAMES = "ABCD"
SPEC = 'failure_timeout = "2s"\nengines = 1\ngateways = 2\n' + "".join(
    f'[[session]]\nusername = "{name}"\n' for name in USERNAMES)
SECOND_FAULTS = ["none", "kill_gateway", "pause_gateway", "kill_survivor", "lose_survivor", "kill_new_replica",
                 "return_machines", "lose_power"]
FIRST_SEED = int(os.environ.get("LOMOND_FIRST_SEED", 0))
STEP_TIMEOUT_SECONDS = 60

pytestmark = pytest.mark.usefixtures("private_network")


class HaltedError(Exception):
    pass


class MovingVenue(ServedVenue):
    """Its clients follow a gateway that moves, reconnect after a silence, and stop at a halt."""

    def open_connection(self, username):
        self.endpoints = json.loads((self.output_directory / "endpoints.json").read_text())
        connection = super().open_connection(username)
        connection.socket.settimeout(3)
        read_any_packet = connection.read_packet

        def read_packet():
            if (packet := read_any_packet()) and packet[:1] in b"+Z":
                raise HaltedError(packet)
            return packet

        connection.read_packet = read_packet
        return connection


class ServedCluster:
    def __init__(self, network, venue, executor):
        self.network, self.venue, self.is_stopping = network, venue, Event()
        self.clients = {}
        for name in USERNAMES:
            client = RecordingClient(venue, name)
            self.clients[client] = executor.submit(client.trade_until, self.is_stopping.is_set)

    def find_processes(self, prefix, numbers=MACHINE_NUMBERS):
        return [pid for number, agent in self.network.agents.items() if number in numbers
                for pid, name in list_process_names(agent.pid).items() if name.startswith(prefix)]

    def list_replicas(self):
        return [node for node in read_status(self.venue.output_directory)["nodes"] if node["role"] == "journal"]

    def wait_while_serving(self, is_met):
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while not is_met() and self.venue.process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.02)

    def wait_for_messages(self):
        """Resumes a venue that has stopped."""
        sequences = {client: client.next_sequence + 200 for client in self.clients}
        self.wait_while_serving(lambda: all(client.next_sequence > sequences[client] or trading.done()
                                            for client, trading in self.clients.items()))
        if self.venue.process.poll() is not None:
            self.restore_machines()
            self.venue.start_venue()

    def restore_machines(self):
        for number in MACHINE_NUMBERS:
            (self.network.connect_machine if number in self.network.agents else self.network.start_machine)(number)

    def lose_two_replicas(self, generator, lag_seconds, kills_gateway, second_fault):
        """The survivor lacks the commits of the last lag_seconds."""
        self.wait_for_messages()
        self.wait_while_serving(lambda: all(node["state"] == "running" for node in self.list_replicas()))
        survivor, *lost = generator.sample([int(node["machine"].removeprefix("machine"))
                                            for node in self.list_replicas()[:3]], 3)
        self.network.disconnect_machine(survivor)
        time.sleep(lag_seconds)
        lose_machine = generator.choice([self.network.disconnect_machine, self.network.power_off_machine])
        for number in lost:
            lose_machine(number)
        if kills_gateway:
            send_signal(self.find_processes("gateway")[:1], signal.SIGKILL)
            time.sleep(0.2)
        self.network.connect_machine(survivor)
        others = set(MACHINE_NUMBERS) - {survivor, *lost}
        self.wait_while_serving(lambda: self.find_processes("journal", others))
        time.sleep(generator.choice([0, 0.01, 0.05, 0.1, 0.3, 1]))
        self.inject_second_fault(second_fault, survivor, others)
        self.wait_for_messages()
        self.restore_machines()

    def inject_second_fault(self, fault, survivor, others):
        gateway = self.find_processes("gateway")[:1]
        send_signal({"kill_gateway": gateway, "kill_survivor": self.find_processes("journal", [survivor]),
                     "kill_new_replica": self.find_processes("journal", others)[:1]}.get(fault, []), signal.SIGKILL)
        if fault == "pause_gateway":
            send_signal(gateway, signal.SIGSTOP)
            time.sleep(2.5)
            send_signal(set(gateway) & set(self.find_processes("gateway")), signal.SIGCONT)
        elif fault == "lose_survivor":
            self.network.power_off_machine(survivor)
            time.sleep(3)
        elif fault == "lose_power":
            self.venue.kill_venue()
            for number in list(self.network.agents):
                self.network.power_off_machine(number)
        if fault in ("lose_survivor", "return_machines"):
            self.restore_machines()

    def finish_and_check(self):
        """Returns the violations and the names of the halted sessions."""
        self.is_stopping.set()
        errors = {client: trading.exception() for client, trading in self.clients.items()}
        self.venue.process.send_signal(signal.SIGINT)
        finish_program(self.venue.process, None)
        directory = self.venue.output_directory
        halts = {row["name"]: row["live"]["halt"]["reason"] for row in read_summary(directory)["strategies"]
                 if row["live"].get("halt")}
        violations = [reason for reason in halts.values() if "last commits may be missing" not in reason]
        for client in (client for client in self.clients if client.username not in halts):
            saved_messages = split_frames(export_stream(directory, "live", "reports", client.username,
                                                        expected_status=None))
            violations += check_history(client.entered_tokens, client.deliveries, saved_messages)
            violations += [repr(errors[client])] if errors[client] else []
        return violations, list(halts)


def check_schedule(network, inject_faults, group_count=1):
    network.start_machines(len(MACHINE_NUMBERS), MACHINES)
    with ThreadPoolExecutor(len(USERNAMES)) as executor, MovingVenue(
            network.directory, f"journal_groups = {group_count}\n{SPEC}",
            arguments=["--cluster", network.cluster_file]) as venue:
        cluster = ServedCluster(network, venue, executor)
        try:
            inject_faults(cluster)
        finally:
            cluster.is_stopping.set()
        return cluster.finish_and_check()


def halt_sessions(network, group_count=1):
    """Loses a gateway and two replicas, which then return. Returns the cluster and the halted sessions' names."""
    clusters = []

    def inject_faults(cluster):
        clusters.append(cluster)
        cluster.lose_two_replicas(random.Random(1), lag_seconds=0.4, kills_gateway=True, second_fault="none")

    violations, halted_names = check_schedule(network, inject_faults, group_count)
    assert violations == [] and halted_names
    [cluster] = clusters
    return cluster, halted_names


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + int(os.environ.get("LOMOND_SEED_COUNT", 1))))
def test_random_schedule(network, seed):
    def inject_faults(cluster):
        generator = random.Random(seed)
        for _ in range(2):
            cluster.lose_two_replicas(generator, generator.choice([0, 0.05, 0.4]), generator.random() < 0.15,
                                      generator.choice(SECOND_FAULTS))
            # A successor must find its predecessor's confirmation.
            send_signal(cluster.find_processes("gateway")[:generator.randrange(3)], signal.SIGKILL)
        cluster.wait_for_messages()

    assert check_schedule(network, inject_faults)[0] == []


def test_sessions_halt_if_only_their_lost_gateway_had_the_last_commits(network):
    violations, halted_names = check_schedule(
        network, lambda cluster: cluster.lose_two_replicas(random.Random(1), 0.4, True, "none"))
    assert violations == [] and halted_names


# The abandoned disks of another group lead to the session's halted copy.
@pytest.mark.parametrize("group_count", [1, 2])
def test_export_of_a_halted_session_has_the_messages_on_disks_that_return(network, group_count):
    cluster, halted_names = halt_sessions(network, group_count)
    for client in cluster.clients:
        if client.username in halted_names:
            export = export_stream(cluster.venue.output_directory, "live", "reports", client.username,
                                   expected_status=3)
            assert set(client.deliveries) <= set(enumerate(split_frames(export), 1))
