"""A strategy runs in the environment that python_executable or an installed wheel selects."""

import os
import subprocess
import sys

import pytest
from harness import BUILD_DIRECTORY, PROGRAM, ROOT, export_rows, read_verdicts, run_program, run_spec, write_spec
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
RESEARCH_CODE = """import multiprocessing, pathlib, sqlite3, ssl, sys, pandas
with multiprocessing.get_context("spawn").Pool(1) as pool:
    X = pool.apply(abs, [int(pandas.read_csv(pathlib.Path(__file__).with_name("lots.csv"))["lot"].sum())])"""


def create_environment(directory, size, python=sys.executable):
    """Returns the interpreter of a virtual environment in which desk.X is `size`."""
    subprocess.run([python, "-m", "venv", "--without-pip", "--system-site-packages", directory], check=True)
    [packages] = directory.glob("lib/python3.*/site-packages")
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


def write_stand_in_wheel(directory):
    """The default plugin differs from the wheel's only in needing libpython by name."""
    plugin = BUILD_DIRECTORY / "liblomond_python.so"
    return os.fsdecode(subprocess.check_output(
        [sys.executable, ROOT / "scripts/write_wheel.py", "0.1.0", PROGRAM, plugin, directory]).strip())


def test_wheel_runs_a_night_and_a_backtest_from_a_script(tmp_path, small_tape):
    """`make test-wheel` supplies the real wheel and its interpreter."""
    python = create_environment(tmp_path / "venv", 7, os.environ.get("LOMOND_WHEEL_PYTHON", sys.executable))
    source = ["--find-links", BUILD_DIRECTORY, "lomond"] if "LOMOND_WHEEL_PYTHON" in os.environ else [
        write_stand_in_wheel(tmp_path)]
    subprocess.run([python, "-m", "pip", "install", "--no-index", *source], check=True)
    version = int(subprocess.check_output([python, "-c", "import sys; print(sys.hexversion)"]))
    write_files(tmp_path, {"a/subject.py": make_script("import desk", "desk.X"), "a/notebook.py": NOTEBOOK,
                           "b/subject.py": make_script(RESEARCH_CODE, "sys.hexversion + X"), "b/lots.csv": "lot\n-3"})
    program = python.with_name("lomond")
    spec, run = write_spec(tmp_path, small_tape, make_entries("a", "b"))
    subprocess.run([program, "run", spec, "--output", run], check=True, cwd=tmp_path)
    assert read_signals(run) == {"a": 7, "b": version + 3}
    assert set(read_verdicts(run).values()) == {("identical", "identical")}
    assert b"unknown parameter" in subprocess.check_output([python, "notebook.py", small_tape], cwd=tmp_path / "a")
    subprocess.run([program, "init", "starter"], check=True, cwd=tmp_path)
    spec, run = write_spec(tmp_path, small_tape, '[[strategy]]\npython = "starter/quoter.py"', name="night")
    subprocess.run([program, "run", spec, "--output", run], check=True, cwd=tmp_path)
    assert read_verdicts(run) == {"quoter": ("identical", "identical")} and export_rows(run, "live", "outputs")
