"""A strategy runs in the environment that python_executable or an installed wheel selects."""

import os
import subprocess
import sys

import pytest
from harness import BUILD_DIRECTORY, PROGRAM, ROOT, read_verdicts, run_program, run_spec, write_spec
from test_python_modules import make_entries, make_script, read_signals, write_files

NOTEBOOK = """import lomond, lomond.runs, sys
from subject import Subject
assert issubclass(Subject, lomond.Strategy)
run = lomond.runs.run_backtest(Subject, sys.argv[1], name="a", symbols=["S0001"], environment={"order_delay": "1ms"})
assert list(run.read_stream("outputs")["value"]) == [7], run.read_summary()
assert len(lomond.runs.Run("../run").read_stream("feed", "live", "a")) > 0
try:
    lomond.runs.run_backtest("subject.py", sys.argv[1], parameters={"unknown": 1.5})
except lomond.runs.CommandError as error:
    print(error)
"""


def create_environment(directory, size):
    """Returns the interpreter of a virtual environment in which desk.X is `size`."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", "--system-site-packages", directory], check=True)
    [packages] = directory.glob("lib/*/site-packages")
    (packages / "desk.py").write_text(f"X = {size}")
    return directory / "bin/python"


def test_each_strategy_runs_in_its_own_environment(tmp_path, small_tape):
    text = ""
    for name, size in (("a", 3), ("b", 4)):
        create_environment(tmp_path / f"{name}/venv", size)
        write_files(tmp_path, {f"{name}/subject.py": make_script("import desk\nPATH = __file__", "desk.X")})
        text += make_entries(name) + f'python_executable = "{name}/venv/bin/python"\n'
    run = run_spec(tmp_path, small_tape, text)
    assert read_signals(run) == {"a": 3, "b": 4} and set(read_verdicts(run).values()) == {("identical", "identical")}
    run_program("replay", f"{run}:live", "--strategy", "a")
    create_environment(tmp_path / "a/venv", 5)
    assert "installed package 'desk'" in run_program(
        "run", tmp_path / "run.toml", "--output", run, expected_status=2).stderr


@pytest.mark.parametrize("name, expected", [("python3.4", "make wheel"), ("perl", "is no Python 3")])
def test_unusable_interpreter_is_refused(tmp_path, small_tape, name, expected):
    write_files(tmp_path, {"a/subject.py": make_script("", "7"), f"environment/bin/{name}": ""})
    spec, run = write_spec(tmp_path, small_tape, make_entries("a") + f'python_executable = "environment/bin/{name}"')
    assert expected in run_program("backtest", spec, "--output", run, expected_status=2).stderr


def test_wheel_runs_a_night_and_a_backtest_from_a_script(tmp_path, small_tape):
    """The default plugin stands in for the wheel's, which differs only in not needing libpython by name."""
    python = create_environment(tmp_path / "venv", 7)
    plugin = BUILD_DIRECTORY / "liblomond_python.so"
    wheel = subprocess.check_output([python, ROOT / "scripts/write_wheel.py", "0.1.0", PROGRAM, plugin, tmp_path])
    subprocess.run([python, "-m", "pip", "install", "--no-index", os.fsdecode(wheel.strip())], check=True)
    write_files(tmp_path / "a", {"subject.py": make_script("import desk", "desk.X"), "notebook.py": NOTEBOOK})
    spec, run = write_spec(tmp_path, small_tape, make_entries("a"))
    subprocess.run([python.with_name("lomond"), "run", spec, "--output", run], check=True)
    assert read_signals(run) == {"a": 7}
    assert b"unknown parameter" in subprocess.check_output([python, "notebook.py", small_tape], cwd=tmp_path / "a")
