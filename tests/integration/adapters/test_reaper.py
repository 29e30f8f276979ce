"""A strategy's child processes end with a killed command, also under unusual limits and after a reaper's death."""

import os
import select
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, finish_program, generate_tape, start_program, wait_until, write_spec

PARENT = """import subprocess, time, lomond


class Parent(lomond.Strategy):
    def on_start(self, context):
        self.child = subprocess.Popen(["sleep", "900"], start_new_session=True)
        open(f"{directory}/{{self.child.pid}}.pid", "w").close()
        time.sleep(900)
"""


def list_reapers(pid):
    with suppress(OSError):
        return {int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()
                if "internal-reaper" in Path(f"/proc/{child}/cmdline").read_text()}
    return set()


@pytest.mark.parametrize("trigger", ["finite_lock_limit", "killed_reaper"])
def test_child_process_ends_with_a_killed_command(tmp_path, trigger):
    (tmp_path / "parent.py").write_text(PARENT.format(directory=tmp_path))
    spec, run = write_spec(tmp_path, generate_tape(tmp_path / "day.itch", 3_000, 2),
                           '[cluster]\ncallback_timeout = "10min"\n[[strategy]]\npython = "parent.py"')
    prefix = ["prlimit", "--locks=65536"] if trigger == "finite_lock_limit" else []
    command = start_program("backtest", spec, "--output", run, prefix=prefix)
    [pid_file] = wait_until(lambda: list(tmp_path.glob("*.pid")))
    with open(os.pidfd_open(int(pid_file.stem))) as child:
        if trigger == "killed_reaper":
            [reaper] = wait_until(lambda: list_reapers(command.pid))
            os.kill(reaper, signal.SIGKILL)
            wait_until(lambda: list_reapers(command.pid) - {reaper})
        command.kill()
        finish_program(command, -signal.SIGKILL)
        assert select.select([child], [], [], TIMEOUT_SECONDS)[0]
