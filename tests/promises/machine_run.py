"""A recorded run on machines in network namespaces, and seeded faults of those machines."""

import random
import signal
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from machine_network import LINK_FAULTS, MachineNetwork, enter_private_network

from promises.cluster import pause_processes
from promises.itch_tape import Tape
from promises.recorded_run import RecordedRun
from promises.scenario import PACKET_FAULTS, Scenario

SCHEDULE_MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal", "sequencer", "coordinator"] },
           { name = "machine[4-6]", address = "192.0.2.[4-6]", roles = ["engine", "gateway", "host"] }]
"""


class MachineRun(RecordedRun):
    def __init__(self, network: MachineNetwork, machines: str, tape: Tape, scenario: Scenario) -> None:
        self.network = network
        network.variables = [f"LOMOND_RECORDING_DIRECTORY={network.directory / 'recording'}"]
        network.start_machines(6, machines)
        self.launcher_arguments = ["--cluster", network.cluster_file]
        super().__init__(network.directory, tape, scenario)

    def finish_run(self) -> int:
        """Also links the replicas' final disks into journal_directory, where the checker reads them."""
        status = super().finish_run()
        self.journal_directory.mkdir()
        for node in self.read_status()["nodes"][:3]:
            [disk] = self.network.directory.glob(f"data{node['machine'][-1]}/run-*/journal/{node['name']}")
            (self.journal_directory / node["name"]).symlink_to(disk)
        return status


def draw_machine_scenario(seed: int, clock: str) -> Scenario:
    """One replica's disk stalls, with an odd seed for good."""
    generator = random.Random(seed)
    stall = {"action": "stall_disk", "node": f"journal-{generator.randrange(3)}",
             "progress": round(generator.uniform(0.1, 0.8), 3), "duration": "1h" if seed % 2 else "2s"}
    return Scenario(clock=clock, cluster={"engines": 3, "gateways": 2, "hosts": 2, "failure_timeout": "5s"},
                    faults=PACKET_FAULTS | {"seed": seed}, events=[stall])


def inject_machine_faults(run: MachineRun, seed: int) -> None:
    """Breaks the link between two workers for good and two other links for a while, and pauses one agent."""
    generator = random.Random(seed)
    faults = ["lasting_cut", "cut", "cut", "pause"]
    generator.shuffle(faults)
    for step, fault in enumerate(faults):
        run.advance_to(0.1 + 0.2 * step, margin=0.15)
        first, second = generator.sample(range(4 if fault == "lasting_cut" else 1, 7), 2)
        if fault == "pause":
            pause_processes([run.network.agents[first].pid])
        else:
            run.network.break_link(first, second, generator.choice(list(LINK_FAULTS)), name=fault)
        if fault != "lasting_cut":
            time.sleep(generator.uniform(0, 5))
        run.network.agents[first].send_signal(signal.SIGCONT)
        if fault == "cut":
            run.network.repair_links(second, name=fault)


@contextmanager
def start_machine_run(directory: Path, tape: Tape, scenario: Scenario) -> Iterator[MachineRun]:
    """Moves this process to a private network namespace first."""
    if not enter_private_network():
        raise OSError("this system refuses network namespaces")
    directory.mkdir()
    with closing(MachineNetwork(directory)) as network, MachineRun(network, SCHEDULE_MACHINES, tape, scenario) as run:
        yield run
