"""Delays the replicas' writes from outside, with strace, so the check does not depend on the product's own faults."""

import os
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from promises.cluster import list_threads, read_process_file, wait_until

WRITE_CALLS = "pwrite64,ftruncate"
LOG_NAMES = ("wal-0", "wal-1")


def is_traced(pid: int) -> bool:
    return not any("TracerPid:\t0\n" in read_process_file(f"{thread}/status") for thread in list_threads(pid))


@contextmanager
def delay_writes(delay_seconds_by_pid: Mapping[int, float]) -> Iterator[None]:
    """Each write waits before the kernel starts it, while the other threads of its process run."""
    with ExitStack() as stack:
        tracers = {}
        for pid, seconds in delay_seconds_by_pid.items():
            tracers[pid] = stack.enter_context(subprocess.Popen(
                ["strace", "--follow-forks", f"--attach={pid}", "--output=/dev/null", f"--trace={WRITE_CALLS}",
                 f"--inject={WRITE_CALLS}:delay_enter={round(seconds * 1e6)}"], stderr=subprocess.DEVNULL))
            stack.callback(tracers[pid].kill)
        wait_until(lambda: all(is_traced(pid) or tracer.poll() is not None for pid, tracer in tracers.items()))
        yield


def list_log_flags(pid: int) -> list[int]:
    """Returns the flags of each descriptor with which the process can write to a write-ahead log."""
    flags = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if path.readlink().name in LOG_NAMES:
                flags.append(int(Path(f"/proc/{pid}/fdinfo/{path.name}").read_text().split()[3], 8))
    return [value for value in flags if value & os.O_ACCMODE != os.O_RDONLY]
