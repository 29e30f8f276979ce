"""A recorded run whose machines join, leave and fail, with checks of P2 against their disks meanwhile."""

import os
import random
import shutil
import signal
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Any

from machine_network import LINK_FAULTS, MachineNetwork

from promises.checker import Checker
from promises.cluster import TIMEOUT_SECONDS, list_process_names, list_process_tree, pause_processes, send_signal
from promises.delayed_writes import delay_writes
from promises.itch_tape import Tape
from promises.recorded_run import RecordedRun
from promises.scenario import PACKET_FAULTS, Scenario, draw_uneven_strategies

SPARE_COUNT = 3  # Machines that run an agent, and are not in the first cluster file.
PACE_SECONDS = 5  # The time in which the gate crosses one step's share of the tape.
HEALTH_TIMEOUT_SECONDS = 25
STOPPED_STATUS = 3
MEMORY_LIMIT = 256 << 20  # A host that has little of it would not move.
LOW_MEMORY_TEXT = "is low on memory"
COUNTED_ANNOTATIONS = {"low_memory_moves": LOW_MEMORY_TEXT, "starts_from_copies": "from the copy",
                       "rebuilds": "may have lost commits", "overloads": "machines are overloaded"}
SLOW_DISK_SECONDS = 45  # Balancing needs several measurements of 5 s.


def draw_changing_scenario(seed: int, has_uneven_load: bool = False) -> Scenario:
    generator = random.Random(seed)
    scenario = Scenario(seed, faults=PACKET_FAULTS | {"seed": seed}, cluster={
        "engines": generator.randint(1, 4), "gateways": generator.randint(2, 4), "hosts": generator.randint(2, 4),
        "journal_groups": generator.randint(1, 4), "slice_messages": generator.choice([100, 400]),
        "checkpoint_slices": generator.choice([1, 4]), "failure_timeout": "2s"})
    if has_uneven_load:
        scenario.strategies = draw_uneven_strategies(generator, 2)
    return scenario


class ChangingRun(RecordedRun):
    """Each method of STEPS injects faults while the strategies advance. A lost machine's files stay in the disk checks,
    because P2 concerns the moment of a delivery."""

    def __init__(self, network: MachineNetwork, tape: Tape, scenario: Scenario, machine_count: int,
                 planted_bug: str = "") -> None:
        self.network, self.generator = network, random.Random(scenario.seed)
        self.violations: list[str] = []
        self.totals: Counter[str] = Counter()
        self._feed = self.generator.choice(["unicast", "unicast", "multicast"])
        self._numbers = range(1, machine_count + SPARE_COUNT + 1)
        self._members, self._spares = set(self._numbers[:machine_count]), list(self._numbers[machine_count:])
        self._cut_machines: set[int] = set()
        self._progress_limit = 0.02
        network.variables = [f"LOMOND_RECORDING_DIRECTORY={network.directory / 'recording'}"]
        network.planted_bug = planted_bug
        self._memory_usage_files = {number: network.imitate_cgroup(number, MEMORY_LIMIT) for number in self._numbers}
        cores = sorted(os.sched_getaffinity(0))
        for number in self._numbers:  # Only small machines pace their books.
            machine_cores = self.generator.sample(cores, min(len(cores), 3))
            network.wrappers[number] += ["taskset", "--cpu-list", ",".join(map(str, machine_cores))]
        network.start_machines(len(self._numbers), self._format_cluster(self._numbers))
        self._launcher_file = network.directory / "launcher.toml"
        self._write_cluster_file()
        self.launcher_arguments = ["--cluster", self._launcher_file]
        super().__init__(network.directory, tape, scenario, planted_bug)
        self.journal_directory = network.directory / "disks"

    def execute_steps(self, steps: list[str]) -> int:
        """Returns the exit status. Ends at the first violation of a disk check."""
        is_done = threading.Event()
        pacer = threading.Thread(target=self._pace_gate, args=(is_done, 1 / len(steps) / PACE_SECONDS))
        pacer.start()
        try:
            self.wait_until(self.gate.get_live_time)
            for index, step in enumerate(steps, 1):
                self._wait_for_health()
                self._progress_limit = 0.97 * index / len(steps)
                time.sleep(self.generator.uniform(0.2, 2))
                self._log_fault(step)
                STEPS[step](self)
                self.check_disks()
                if self.violations:
                    return STOPPED_STATUS
                self.restore_machines()
        finally:
            is_done.set()
            pacer.join()
        if (status := self.finish_run()) == STOPPED_STATUS:
            self.restore_machines()
            status = self.wait_for_exit()
        self.copy_disks()
        self.totals.update({name: self._count_annotations(text) for name, text in COUNTED_ANNOTATIONS.items()})
        return status

    def check_disks(self) -> None:
        """The files of paused replicas are what a power loss leaves. One machine's replicas pause last, so that a
        delivery after their flush alone has time to happen."""
        machines = [pids for number in self.network.agents if (pids := self._list_processes(number, "journal-"))]
        self.generator.shuffle(machines)
        replicas = [pid for pids in machines for pid in pids]
        pause_processes([pid for pids in machines[1:] for pid in pids])
        time.sleep(0.1)
        pause_processes(replicas)
        time.sleep(0.05)
        checker = Checker(self)
        self.copy_disks()
        send_signal(replicas, signal.SIGCONT)
        self.totals["disk_checks"] += 1
        self.violations += checker.check_interrupted_run()

    def repeat_disk_checks(self) -> None:
        for _ in range(8):
            time.sleep(0.5)
            self.check_disks()

    def hold_writes(self) -> None:
        """Every write stops just before the kernel starts it, so an acknowledgement that precedes it takes effect."""
        for _ in range(6):
            time.sleep(0.3)
            with delay_writes(dict.fromkeys(self.draw_processes("journal-", len(self._numbers) * 3), 3600)):
                time.sleep(0.3)
                checker = Checker(self)
                self.copy_disks()
            self.totals["held_write_checks"] += 1
            self.violations += checker.check_interrupted_run()

    def slow_down_disks(self) -> None:
        """Commits then limit the sessions, and unequally, so that the controller paces some and moves others."""
        first_count = self.read_counters()["sessions_handed_over"]
        slow_machines = self._draw_machines(self._list_nodes("host"), 2)
        deadline = time.monotonic() + SLOW_DISK_SECONDS
        while time.monotonic() < deadline and not self.violations:
            delays = {pid: 0.04 if number in slow_machines else 0.004 for number in self.network.agents
                      for pid in self._list_processes(number, "journal-")}
            with delay_writes(delays):
                time.sleep(7)
            self.check_disks()
        self.totals["handovers_on_slow_disks"] += self.read_counters()["sessions_handed_over"] - first_count

    def exhaust_memory(self) -> None:
        """The machine sheds its hosts, and can fail meanwhile."""
        for number in self._draw_machines(self._list_nodes("host"), 1):
            first_count = self._count_annotations(LOW_MEMORY_TEXT)
            self._memory_usage_files[number].write_text(str(MEMORY_LIMIT))
            self._poll_state(lambda: self._count_annotations(LOW_MEMORY_TEXT) > first_count, 10)
            self.check_disks()
            if self.generator.random() < 0.4:
                self._lose_machine(number)
            self._poll_state(lambda: all(host["number"] != number for host in self._list_nodes("host")), 10)
            self._memory_usage_files[number].write_text("0")

    def replace_machine(self) -> None:
        """A machine with a host leaves, and another joins. One that takes part can fail meanwhile."""
        if self._spares:
            self._members.add(self._spares.pop())
        hosts = self._list_nodes("host")
        for number in self._draw_machines(hosts, 1):
            if self.generator.random() < 0.3 and len(self._members) > len(self._numbers) - SPARE_COUNT:
                self._members.discard(number)
            else:
                self.network.agents[number].send_signal(signal.SIGTERM)
            self._write_cluster_file()
            names = {host["name"] for host in hosts}
            successors = self._poll_state(
                lambda: [host for host in self._list_nodes("host") if host["name"] not in names], 5)
            time.sleep(self.generator.uniform(0, 1))
            self.check_disks()
            if self.generator.random() < 0.6:
                self._lose_machine(self.generator.choice([number, *self._draw_machines(successors, 1)]))
            self._poll_state(lambda: all(host["number"] != number for host in self._list_nodes("host")), 12)

    def lose_host(self) -> None:
        for number in self._draw_machines(self._list_nodes("host"), 1):
            self._lose_machine(number)
        self._wait_for_recovery()

    def lose_controller(self) -> None:
        """A tenth of the machines fail with it, so in a large cluster some control relays do."""
        numbers = set(self.generator.sample(sorted(self._members), len(self._members) // 10))
        if controller := self.read_status().get("controller"):
            numbers.add(int(controller.removeprefix("machine")))
        for number in numbers:
            self._lose_machine(number)
        time.sleep(2)
        self._wait_for_recovery()

    def lose_group(self) -> None:
        self._lose_group_machines(self._list_nodes("journal"))
        self._wait_for_recovery()

    def lose_group_unseen(self) -> None:
        """The group is rebuilt while no launcher runs. The next one may meet its former disks."""
        replicas = self._list_nodes("journal")
        self.kill_cluster()
        self._lose_group_machines(replicas)
        time.sleep(self.generator.uniform(2, 8))
        if self.generator.random() < 0.5:
            self.lose_power()

    def resume_from_copies(self) -> None:
        """After an orderly stop, up to three machines hand over their replicas. The run resumes without them."""
        numbers = self._draw_machines(self._list_nodes("journal"), self.generator.randint(1, 3))
        self._launcher.send_signal(signal.SIGINT)
        self.wait_for_exit()
        for number in numbers:
            self.network.agents[number].send_signal(signal.SIGTERM)
            self.network.agents[number].wait(TIMEOUT_SECONDS)
            self.network.power_off_machine(number)
        self.start_cluster()
        time.sleep(self.generator.uniform(5, 9))

    def _lose_group_machines(self, replicas: list[Any]) -> None:
        """The third machine is cut off first, so that it lacks the last commits. It usually returns."""
        groups = defaultdict(list)
        for node in replicas:
            groups[int(node["name"].split("-")[1]) // 3].append(node)
        if groups:
            survivor, *others = self._draw_machines(self.generator.choice(list(groups.values())), 3)
            self.network.disconnect_machine(survivor)
            time.sleep(self.generator.choice([0, 0.3, 1]))
            for number in others:
                self._lose_machine(number)
            self.network.connect_machine(survivor)
            if self.generator.random() < 0.25:
                self._lose_machine(survivor)

    def pause_replicas(self) -> None:
        """Streams then move to other groups. Their writers can die meanwhile."""
        for _ in range(3):
            pids = self.draw_processes("journal-", 1)
            pause_processes(pids)
            time.sleep(self.generator.uniform(0.25, 0.7))
            send_signal(self.draw_processes("host-", self.generator.randrange(2)), signal.SIGKILL)
            self.check_disks()
            send_signal(pids, signal.SIGCONT)

    def kill_processes(self) -> None:
        for _ in range(5):
            prefix = self.generator.choice(["journal-", "host-", "gateway-", "engine-", "live/", "sim/", "coordinator",
                                            "publisher"])
            send_signal(self.draw_processes(prefix, 1 + ("/" in prefix)), signal.SIGKILL)
            time.sleep(self.generator.uniform(0, 0.8))

    def slow_down_host(self) -> None:
        """The machine then runs a fifth of the time, and its sessions move."""
        for number in self._draw_machines(self._list_nodes("host"), 1):
            self._throttle_machines([number], 100)

    def overload_cluster(self) -> None:
        """All machines run a fifth of the time, so the timeouts lengthen. Then the controller or a group is lost."""
        self._throttle_machines(list(self.network.agents), 50)
        self.generator.choice([self.lose_controller, self.lose_group, self.partition_cluster])()

    def _throttle_machines(self, numbers: list[int], pause_count: int) -> None:
        for index in range(pause_count):
            pids = [pid for number in numbers for pid in list_process_tree(self.network.agents[number].pid)]
            send_signal(pids, signal.SIGSTOP)
            time.sleep(0.08)
            send_signal(pids, signal.SIGCONT)
            time.sleep(0.02)
            if index % 40 == 39:
                self.check_disks()

    def break_link(self) -> None:
        sender, receiver = self.generator.sample(sorted(self._members), 2)
        self.network.break_link(sender, receiver, self.generator.choice(list(LINK_FAULTS)))
        time.sleep(self.generator.uniform(1, 4))
        self.check_disks()
        self.network.repair_links(receiver)

    def partition_cluster(self) -> None:
        """The controller's side has at most half of the machines. One side, or both, lose the other's packets."""
        numbers = sorted(self.network.agents)
        minority = set(self.generator.sample(numbers, self.generator.randint(1, len(numbers) // 2 - 1)))
        if controller := self.read_status().get("controller"):
            minority.add(int(controller.removeprefix("machine")))
        sides = [minority, set(numbers) - minority]
        directions = self.generator.sample([sides, sides[::-1]], self.generator.randint(1, 2))
        self._log_fault(f"senders and receivers {directions}")
        for senders, receivers in directions:
            for sender, receiver in product(senders, receivers):
                self.network.break_link(sender, receiver)
        for _ in range(2):
            time.sleep(self.generator.uniform(1, 4))
            self.check_disks()
        for _, receivers in directions:
            for receiver in receivers:
                self.network.repair_links(receiver)

    def lose_power(self) -> None:
        self.power_off_cluster()
        self.check_disks()

    def power_off_cluster(self) -> None:
        pids = [pid for agent in self.network.agents.values() for pid in list_process_tree(agent.pid)]
        self.kill_cluster()
        pause_processes(pids)
        send_signal(pids, signal.SIGKILL)
        for number in list(self.network.agents):
            self.network.power_off_machine(number)

    def _format_cluster(self, numbers: Iterable[int]) -> str:
        return f'feed = "{self._feed}"\n' + "".join(
            f'[[machine]]\nname = "machine{number}"\naddress = "192.0.2.{number}"\n' for number in sorted(numbers))

    def _write_cluster_file(self) -> None:
        self._launcher_file.write_text(f'secret_file = "secret"\n{self._format_cluster(self._members)}')

    def _count_annotations(self, text: str) -> int:
        path = self.output_directory / "annotations.txt"
        return path.read_text().count(text) if path.exists() else 0

    def _log_fault(self, description: str) -> None:
        with self.log_path.open("a") as log:
            print(f"time={time.time():.3f} fault: {description}", file=log)

    def _pace_gate(self, is_done: threading.Event, progress_per_second: float) -> None:
        progress = 0.0
        while not is_done.wait(0.02):
            progress += min(0.02 * progress_per_second, (self._progress_limit - progress) / 100)
            self.gate.set_limit(self.tape.get_time(progress))

    def copy_disks(self) -> None:
        shutil.rmtree(self.journal_directory, ignore_errors=True)
        for source in self.network.directory.glob("data*/run-*/journal/journal-*"):
            machine = source.parents[2].name.partition("-")[0]
            target = self.journal_directory / f"{source.parents[2].name}-{source.name}@{machine}"
            target.mkdir(parents=True)
            for name in ("wal-0", "wal-1", "segments"):
                with suppress(FileNotFoundError):
                    shutil.copyfile(source / name, target / name)

    def _list_nodes(self, role: str) -> list[Any]:
        """Returns the running nodes on connected machines, with each machine's number."""
        nodes = [node | {"number": int(node["machine"].removeprefix("machine"))}
                 for node in self.read_status()["nodes"] if (node["role"], node["state"]) == (role, "running")]
        return [node for node in nodes if node["number"] in self.network.agents.keys() - self._cut_machines]

    def _draw_machines(self, nodes: list[Any], count: int) -> list[int]:
        numbers = sorted({node["number"] for node in nodes})
        return self.generator.sample(numbers, min(count, len(numbers)))

    def _list_processes(self, number: int, prefix: str) -> list[int]:
        names = list_process_names(self.network.agents[number].pid)
        return [pid for pid, name in names.items() if name.startswith(prefix)]

    def draw_processes(self, prefix: str, count: int) -> list[int]:
        pids = [pid for number in self.network.agents for pid in self._list_processes(number, prefix)]
        return self.generator.sample(pids, min(count, len(pids)))

    def _poll_state(self, get_result: Callable[[], Any], timeout_seconds: float) -> Any:
        """Returns the last result. The next fault need not wait for a recovery that is slow or impossible."""
        deadline = time.monotonic() + timeout_seconds
        while not (result := get_result()) and time.monotonic() < deadline and not self.has_exited():
            time.sleep(0.15)
        return result

    def _wait_for_health(self) -> None:
        def is_healthy() -> bool:
            node_count = sum(node["role"] == "journal" for node in self.read_status()["nodes"])
            return len(self._list_nodes("journal")) == node_count and bool(self._list_nodes("host"))

        self.totals["slow_recoveries"] += not self._poll_state(is_healthy, HEALTH_TIMEOUT_SECONDS)

    def _wait_for_recovery(self) -> None:
        self._wait_for_health()
        time.sleep(self.generator.choice([0, 2]))

    def _lose_machine(self, number: int) -> None:
        kind = self.generator.choice(["cut", "cut", "power_off", "power_off", "erase"])
        self._log_fault(f"{kind} machine{number}")
        if kind == "cut":
            self._cut_machines.add(number)
            self.network.disconnect_machine(number)
            return
        pids = list_process_tree(self.network.agents[number].pid)
        self.network.power_off_machine(number)
        if kind == "erase":
            pause_processes(pids)
            send_signal(pids, signal.SIGKILL)
            directory = Path(self.network.directory, f"data{number}")
            directory.rename(f"{directory}-erased-{time.monotonic_ns()}")

    def restore_machines(self) -> None:
        """Also resumes a run that has stopped, as it may after the loss of most voters."""
        for number in self._numbers:
            if number in self.network.agents and self.network.agents[number].poll() is not None:
                self.network.power_off_machine(number)
            if number not in self.network.agents:
                self.network.start_machine(number)
            elif number in self._cut_machines:
                self.network.connect_machine(number)
        self._cut_machines.clear()
        if self.has_exited():
            self._log_fault("resume")
            self.totals["resumes"] += 1
            time.sleep(1)
            self.start_cluster()
            time.sleep(2)


STEPS = {step.__name__: step for step in (
    ChangingRun.replace_machine, ChangingRun.lose_host, ChangingRun.lose_controller, ChangingRun.lose_group,
    ChangingRun.pause_replicas, ChangingRun.kill_processes, ChangingRun.slow_down_host, ChangingRun.break_link,
    ChangingRun.lose_power, ChangingRun.repeat_disk_checks, ChangingRun.hold_writes, ChangingRun.slow_down_disks,
    ChangingRun.exhaust_memory, ChangingRun.lose_group_unseen, ChangingRun.resume_from_copies,
    ChangingRun.partition_cluster, ChangingRun.overload_cluster)}
