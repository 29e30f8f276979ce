"""A command whose output directory is renamed while it runs."""

import signal

import pytest
from harness import finish_program, generate_tape, run_program, run_spec, start_program, wait_until, write_spec
from promises.cluster import pause_processes

WAITER = """import os, time, lomond


class Waiter(lomond.Strategy):
    def on_stop(self, context):
        open("{gate}.reached", "w").close()
        while not os.path.exists("{gate}"):
            time.sleep(0.05)
"""


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_command_leaves_the_next_run_at_its_path_alone(tmp_path, command):
    tape, gate = generate_tape(tmp_path / "day.itch", 3_000, 2), tmp_path / "gate"
    (tmp_path / "waiter.py").write_text(WAITER.format(gate=gate))
    spec, _ = write_spec(tmp_path, tape, '[cluster]\ncallback_timeout = "10min"\n[[strategy]]\npython = "waiter.py"')
    launcher = start_program(command, spec, "--output", tmp_path / "latest")
    wait_until((tmp_path / "gate.reached").exists)
    pause_processes([launcher.pid])
    (tmp_path / "latest").rename(tmp_path / "previous")
    latest = run_spec(tmp_path, tape, '[[strategy]]\ntype = "twap"', name="latest", command=command)
    expected_files = read_files(latest)
    gate.touch()
    launcher.send_signal(signal.SIGCONT)
    assert str(latest) in finish_program(launcher, expected_status=3).stderr
    assert read_files(latest) == expected_files
    run_program(command, spec, "--output", tmp_path / "previous")
