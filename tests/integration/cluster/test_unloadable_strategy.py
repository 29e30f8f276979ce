"""A machine that cannot load a strategy which the launcher has loaded is at fault, and the strategy is not."""

import _testmultiphase
import shutil

import pytest
from harness import finish_program, get_plugin_path, read_status, read_summary, read_verdicts, run_program, write_spec
from machine_network import start_on_machines
from python_strategies import write_strategies

MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal", "sequencer", "coordinator"] },
           { name = "machine[4-5]", address = "192.0.2.[4-5]", roles = ["engine", "gateway", "host"] }]
"""
# The library is private to the strategy's directory.
STATEMENTS = {"extension": "import _private._testmultiphase",
              "foreign": "import ctypes; ctypes.CDLL(os.path.dirname(__file__) + '/libprivate.so')"}


def make_noexec_prefix(directory):
    directory.mkdir()
    return ["unshare", "--map-root-user", "--mount", "sh", "-ec", 'mount -t tmpfs -o noexec none "$0"; exec "$@"',
            directory]


def write_strategy(directory, kind):
    if kind == "library":
        return f'[[strategy]]\nlibrary = "{get_plugin_path("failing_strategy")}"\n'
    (directory / "_private").mkdir()
    shutil.copy(_testmultiphase.__file__, directory / "_private")
    shutil.copy(_testmultiphase.__file__, directory / "libprivate.so")
    return write_strategies(directory, {kind: STATEMENTS[kind]})


@pytest.fixture
def tape(tmp_path):
    run_program("tape", "generate", "--messages", 2_000, "--instruments", 2, "--output", tmp_path / "day.itch")
    return tmp_path / "day.itch"


@pytest.mark.parametrize("command", ["run", "backtest"])
@pytest.mark.parametrize("kind", ["library", *STATEMENTS])
def test_noexec_output_directory_is_named(tmp_path, user_namespaces, tape, kind, command):
    spec, _ = write_spec(tmp_path, tape, write_strategy(tmp_path, kind))
    result = run_program(command, spec, "--output", tmp_path / "scratch/run", expected_status=3,
                         prefix=make_noexec_prefix(tmp_path / "scratch"))
    output = result.stdout.decode() + result.stderr
    assert "mounted noexec" in output and "halted" not in output


@pytest.mark.parametrize("kind", ["library", "extension"])
def test_sessions_leave_a_machine_that_cannot_load_them(network, user_namespaces, tape, kind):
    network.wrappers[4] = make_noexec_prefix(network.directory / "data4")
    network.start_machines(5, MACHINES)
    launcher, run = start_on_machines(network, tape, write_strategy(network.directory, kind) + "seeds = [1, 2]")
    assert "mounted noexec" in finish_program(launcher).stderr + str(read_summary(run)["run"])
    assert set(read_verdicts(run).values()) == {("identical", "identical")}
    assert {node["machine"] for node in read_status(run)["nodes"] if node["role"] == "host"} == {"machine5"}
