"""Small runs that start the threads of every node. `make sanitize` runs them under ThreadSanitizer."""

import pytest
from harness import NOISY_ENVIRONMENT, finish_program, generate_tape, read_summary, run_spec
from machine_network import start_on_machines

STRATEGIES = """
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0003"]
[[strategy]]
type = "twap"
start_time = "09:30:01"
"""
SMALL_SLICES = "cluster = { slice_messages = 200, window_slices = 2, checkpoint_slices = 4, engines = 2 }\n"
FAULTS = """
[faults]
packet_loss = 0.02
event = [{ action = "kill_worker", node = "host", progress = 0.2 },
         { action = "kill", node = "engine", progress = 0.4 }]
"""
RECONCILED_SPEC = SMALL_SLICES + NOISY_ENVIRONMENT + '[environment.sim]\norder_delay = "250us"\n' + STRATEGIES


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 3000, 4, duration="2s")


@pytest.fixture(autouse=True)
def check_reports(tmp_path, monkeypatch):
    """A run restarts a node that a sanitizer has stopped, so its status would hide a report."""
    monkeypatch.setenv("TSAN_OPTIONS", f"log_path={tmp_path}/sanitizer-report")
    yield
    reports = "".join(path.read_text() for path in tmp_path.glob("sanitizer-report.*"))
    if reports:
        pytest.fail(reports, pytrace=False)


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_virtual_time(tmp_path, tape, command):
    run_spec(tmp_path, tape, RECONCILED_SPEC + FAULTS, command=command)


def test_threads_of_a_gateway_share_its_engine_copy(tmp_path, tape):
    """A gateway has two threads for ten strategies, if the machine has ten cores."""
    spec_text = SMALL_SLICES + f"""
        faults.event = [{{ action = "kill", node = "gateway", progress = 0.4 }}]
        [[strategy]]
        type = "market_maker"
        seeds = {list(range(10))}"""
    output_directory = run_spec(tmp_path, tape, spec_text)
    assert read_summary(output_directory)["counters"]["messages_copied"] > 0


def test_wall_clock(tmp_path, tape):
    run_spec(tmp_path, tape, 'clock = "wall"\nwall = { start_time = "09:30:00", end_time = "09:30:02" }' + STRATEGIES)


def test_several_machines(network, tape):
    network.start_machines(4, "".join(f'[[machine]]\nname = "machine{number}"\naddress = "192.0.2.{number}"\n'
                                      for number in range(1, 5)))
    finish_program(start_on_machines(network, tape, RECONCILED_SPEC)[0])
