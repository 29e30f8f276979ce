"""Runs `lomond run` with recording strategies, and signals its processes from outside."""

import json
import os
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from promises.recording import Gate

BUILD_DIRECTORY = Path(os.environ.get("LOMOND_BUILD_DIRECTORY", Path(__file__).parents[2] / "build")).resolve()
PROGRAM = BUILD_DIRECTORY / "lomond"
PLUGIN = BUILD_DIRECTORY / "tests" / "librecording_strategy.so"
TIMEOUT_SECONDS = 300
Result = TypeVar("Result")
ClusterType = TypeVar("ClusterType", bound="Cluster")


def wait_until(get_result: Callable[[], Result]) -> Result:
    start_time = time.monotonic()
    while not (result := get_result()):
        if (elapsed_seconds := time.monotonic() - start_time) > TIMEOUT_SECONDS:
            raise TimeoutError(f"the condition was not met within {TIMEOUT_SECONDS} s")
        time.sleep(min(0.001 + elapsed_seconds / 10, 0.1))
    return result


def read_process_file(path: str) -> str:
    """Returns an empty string if the process has ended."""
    try:
        return Path("/proc", path).read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def list_threads(pid: int) -> list[str]:
    try:
        return [f"{pid}/task/{name}" for name in os.listdir(f"/proc/{pid}/task")]
    except (FileNotFoundError, ProcessLookupError):
        return []


def list_process_tree(pid: int) -> list[int]:
    """Each process precedes its children."""
    children = [int(child) for thread in list_threads(pid) for child in read_process_file(f"{thread}/children").split()]
    return [pid, *(descendant for child in children for descendant in list_process_tree(child))]


def list_process_names(launcher_pid: int) -> dict[int, str]:
    """Returns the node name or the worker's stream name, by pid."""
    arguments = {pid: read_process_file(f"{pid}/cmdline").split("\0") for pid in list_process_tree(launcher_pid)}
    return {pid: words[2] for pid, words in arguments.items() if len(words) > 2}


def is_executing(pid: int) -> bool:
    """Whether a thread is neither stopped nor dead, and so may still be writing."""
    return any(read_process_file(f"{thread}/stat").rpartition(") ")[2][:1] not in "TZX" for thread in list_threads(pid))


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def pause_processes(pids: list[int]) -> None:
    send_signal(pids, signal.SIGSTOP)
    wait_until(lambda: not any(map(is_executing, pids)))


class Cluster:
    """One output directory and its recording, across launchers. Leaving its context kills the cluster."""

    launcher_arguments: Sequence[str | Path] = ()

    def __init__(self, directory: Path, spec: str, planted_bug: str = "", program: Path = PROGRAM) -> None:
        self.output_directory = directory / "output"
        self.journal_directory = self.output_directory / "journal"
        self.recording_directory = directory / "recording"
        self.log_path = directory / "launcher.log"
        self.gate = Gate(self.recording_directory)
        self._planted_bug = planted_bug
        self._program = BUILD_DIRECTORY / "lomond_with_bugs" if planted_bug else program
        self._spec_path = directory / "run.toml"
        self._spec_path.write_text(spec)
        self.start_cluster()

    def __enter__(self: ClusterType) -> ClusterType:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_cluster()

    def start_cluster(self, prefix: Sequence[str | Path] = ()) -> None:
        variables = {"LOMOND_PLANTED_BUG": self._planted_bug,
                     "LOMOND_RECORDING_DIRECTORY": str(self.recording_directory)}
        with self.log_path.open("a") as log:
            self._launcher = subprocess.Popen(
                [*prefix, self._program, "run", self._spec_path, "--output", self.output_directory,
                 *self.launcher_arguments], stdout=log, stderr=log, env={**os.environ, **variables})

    def has_exited(self) -> bool:
        return self._launcher.poll() is not None

    def kill_cluster(self) -> None:
        """Stops every process before it kills any, so that none reacts to the death of another."""
        pids: list[int] = []
        while not self.has_exited() and pids != (pids := list_process_tree(self._launcher.pid)):
            send_signal(pids, signal.SIGSTOP)
        send_signal(reversed(pids), signal.SIGKILL)
        self._launcher.wait()
        wait_until(lambda: not any(map(is_executing, pids)))

    def wait_for_exit(self) -> int:
        return self._launcher.wait(TIMEOUT_SECONDS)

    def wait_until(self, get_result: Callable[[], Result]) -> Result:
        def get_result_while_running() -> Result:
            if self.has_exited():
                raise RuntimeError(f"the launcher has exited: {self.log_path.read_text()[-2000:]}")
            return get_result()

        return wait_until(get_result_while_running)

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([self._program, *arguments], capture_output=True, timeout=TIMEOUT_SECONDS)

    def export_stream(self, path: str, stream: str, file_format: str) -> bytes:
        return self.run_command("export", f"{self.output_directory}:{path}", "--stream", stream, "--format",
                                file_format).stdout

    def read_status(self) -> Any:
        return json.loads(self.run_command("status", self.output_directory, "--json").stdout)

    def read_counters(self) -> Counter[str]:
        return Counter(self.read_status()["counters"])

    def read_node_states(self) -> dict[str, str]:
        return {node["name"]: node["state"] for node in self.read_status()["nodes"]}

    def list_processes(self) -> dict[int, str]:
        return list_process_names(self._launcher.pid)

    def find_process(self, name: str, previous_pid: int = 0) -> int:
        """Waits for a process of the node or worker. It sees a restart sooner than `lomond status` does."""
        return self.wait_until(lambda: [pid for pid, process_name in self.list_processes().items()
                                        if process_name == name and pid != previous_pid])[0]

    def find_running_node(self, name: str) -> int:
        """Waits until `lomond status` shows that the node's current process has recovered, and returns its pid."""
        pid: int = self.wait_until(lambda: [
            node["pid"] for node in self.read_status()["nodes"]
            if (node["name"], node["state"]) == (name, "running") and node["pid"] in self.list_processes()])[0]
        return pid

    def break_replica(self, name: str) -> None:
        """Waits until every replica serves, then replaces this one's directory with a file, which it cannot open."""
        pids = {node: self.find_running_node(node) for node in self.read_node_states() if node.startswith("journal")}
        pause_processes([pids[name]])
        (self.journal_directory / name).rename(self.output_directory.parent / f"lost-{name}")
        (self.journal_directory / name).touch()
        send_signal([pids[name]], signal.SIGKILL)
