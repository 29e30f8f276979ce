"""A log that cannot be written loses only its lines."""

import subprocess

import pytest
from harness import PROGRAM, TIMEOUT_SECONDS, generate_tape, read_verdicts, run_spec, write_spec

PRINTER = """import lomond


class Printer(lomond.Strategy):
    def on_start(self, context):
        for _ in range({size_mib}):
            print("x" * (1 << 20))
"""
SPEC = '[cluster]\nstrategy_log_mib = {log_mib}\n[[strategy]]\npython = "printer.py"\n'
EXPECTED_VERDICTS = {"printer": ("identical", "identical")}


@pytest.fixture
def tape(tmp_path):
    return generate_tape(tmp_path / "day.itch", 3_000, 2)


def test_run_passes_with_a_full_disk_under_standard_error(tmp_path, tape):
    (tmp_path / "printer.py").write_text(PRINTER.format(size_mib=2))
    spec, run = write_spec(tmp_path, tape, SPEC.format(log_mib=1))
    with open("/dev/full", "w") as log:
        subprocess.run([PROGRAM, "run", spec, "--output", run], stderr=log, timeout=TIMEOUT_SECONDS, check=True)
        assert subprocess.run([PROGRAM, "status", tmp_path / "missing"], stderr=log).returncode == 2
    assert read_verdicts(run) == EXPECTED_VERDICTS


def test_run_passes_with_a_log_at_the_file_size_limit(tmp_path, tape):
    (tmp_path / "printer.py").write_text(PRINTER.format(size_mib=81))
    run = run_spec(tmp_path, tape, SPEC.format(log_mib=100), prefix=["prlimit", f"--fsize={80 << 20}", "--core=0"])
    assert read_verdicts(run) == EXPECTED_VERDICTS
