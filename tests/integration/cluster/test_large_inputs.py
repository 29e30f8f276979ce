"""Large delay files, parameter files and checkpoints."""

import random
import shutil
import zlib

import pytest
from harness import export_rows, generate_tape, read_summary, read_verdicts, run_program, run_spec

MIB = 1 << 20
MODEL = random.Random(1).randbytes(8 * MIB)
SAMPLES = range(30_001, 90_000, 7)
MODEL_READER = """
import zlib
import lomond

class ModelReader(lomond.Strategy):
    def __init__(self, parameters):
        self.checksum = zlib.crc32(parameters.get_file_content("model_file"))

    def on_trade(self, context, event):
        context.record_signal("checksum", self.checksum)
"""
SPEC = '[environment]\nfeed_delay = { csv = "delays.csv" }\norder_delay = { csv = "delays.csv" }\n' + "".join(
    f'[[strategy]]\nname = "reader-{index}"\npython = "reader.py"\nparameters = {{ model_file = "model.bin" }}\n'
    for index in range(4))
# Each path kills itself once, at the end, and then resumes from a checkpoint.
LARGE_STATE = """
import os, random, signal
import lomond

class LargeState(lomond.Strategy):
    def on_start(self, context):
        self.model = random.Random(1).randbytes(1_050_000) * 70

    def on_save(self):
        return self.model

    def on_load(self, state):
        self.model = state

    def on_stop(self, context):
        marker = MARKER_DIRECTORY + open("/proc/self/comm").read().strip()
        if not os.path.exists(marker):
            open(marker, "w").close()
            os.kill(os.getpid(), signal.SIGKILL)
        context.record_signal("is_intact", self.model == random.Random(1).randbytes(1_050_000) * 70)
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 2000, 2)


def write_inputs(directory, model=MODEL):
    (directory / "reader.py").write_text(MODEL_READER)
    (directory / "model.bin").write_bytes(model)
    (directory / "delays.csv").write_text("delay_ns\n" + "\n".join(map(str, SAMPLES)))


@pytest.fixture(scope="module")
def run(tmp_path_factory, tape):
    directory = tmp_path_factory.mktemp("inputs")
    write_inputs(directory)
    return run_spec(directory, tape, SPEC)


def measure_size(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def test_shared_inputs_reach_every_session_and_are_stored_once(run):
    assert set(read_verdicts(run).values()) == {("identical", "identical")}
    assert {row["value"] for row in export_rows(run, "live", "outputs")} == {zlib.crc32(MODEL)}
    first_event = next(row for row in export_rows(run, "live", "inputs", "reader-0") if row["source"] == "feed")
    assert first_event["delivery_timestamp"] - first_event["exchange_timestamp"] in SAMPLES
    assert len(MODEL) < measure_size(run) < 2 * len(MODEL)
    counters = read_summary(run)["counters"]
    assert all(counters[f"peak_memory_kib.{role}"] << 10 < 3 * len(MODEL) for role in ("engine", "gateway", "sim_host"))
    run_program("verify", run)


def test_shared_inputs_reach_other_machines(network, tape, run):
    write_inputs(network.directory)
    network.start_machines(3, 'feed = "unicast"\n[[machine]]\nname = "machine[1-3]"\naddress = "192.0.2.[1-3]"\n')
    distributed_run = run_spec(network.directory, tape, SPEC, "--cluster", network.cluster_file)
    run_program("diff", f"{distributed_run}:live", f"{run}:live")


def test_bundle_holds_its_shared_inputs(tmp_path, run):
    bundle = tmp_path / "reader.bundle"
    run_program("bundle", run, "--strategy", "reader-1", "--output", bundle)
    assert export_rows(bundle, "live", "inputs", "reader-1") == export_rows(run, "live", "inputs", "reader-1")
    assert b"All outputs match" in run_program("replay", f"{bundle}:live", "--strategy", "reader-1").stdout


def test_diff_names_a_changed_parameter_file(tmp_path, tape, run):
    write_inputs(tmp_path, MODEL[:-1] + b"?")
    other_run = run_spec(tmp_path, tape, "seed = 2\n" + SPEC, "--strategy", "reader-0", command="backtest")
    result = run_program("diff", f"{other_run}:sim", f"{run}:live", "--strategy", "reader-0", expected_status=1)
    assert b"parameter 'model_file'" in result.stdout


@pytest.mark.parametrize("damage", ["delete", "corrupt"])
def test_damaged_input_is_named(tmp_path, run, damage):
    copy = shutil.copytree(run, tmp_path / "copy")
    path = min((copy / "inputs").iterdir(), key=lambda path: path.stat().st_size)
    if damage == "delete":
        path.unlink()
    else:
        content = path.read_bytes()
        path.write_bytes(bytes([content[0] ^ 0xFF]) + content[1:])
    for arguments in (("verify", copy), ("export", f"{copy}:live", "--stream", "inputs", "--format", "csv")):
        result = run_program(*arguments, expected_status=None)
        assert result.returncode != 0
        assert f"inputs/{path.name} is missing or damaged" in result.stdout.decode() + result.stderr


def test_large_checkpoint_is_restored_and_never_held_whole_by_a_replica(tmp_path, tape):
    (tmp_path / "large.py").write_text(f'MARKER_DIRECTORY = "{tmp_path}/"{LARGE_STATE}')
    text = '[cluster]\nslice_messages = 400\ncheckpoint_slices = 1\n[[strategy]]\npython = "large.py"\n'
    output_directory = run_spec(tmp_path, tape, text)
    assert read_verdicts(output_directory) == {"large": ("identical", "identical")}
    assert [row["value"] for row in export_rows(output_directory, "live", "outputs")] == [1]
    counters = read_summary(output_directory)["counters"]
    assert counters["checkpoints_restored"] >= 2 and counters["checkpoints_skipped"] > 0
    assert counters["peak_memory_kib.journal"] << 10 < 70 * MIB
