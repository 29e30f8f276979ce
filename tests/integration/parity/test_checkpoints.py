"""No session is certified on a checkpoint that a run from on_start has not confirmed."""

import json

import pytest
from harness import generate_tape, read_summary, run_program, run_spec
from python_strategies import write_strategies

# Every process that starts at on_start is killed at the same trade, until each path has been killed once.
STRATEGY = """
import ctypes, os, pathlib, pickle, signal, lomond
def read_uninitialized_byte():
    malloc = ctypes.CDLL(None).malloc
    malloc.restype = ctypes.POINTER(ctypes.c_ubyte)
    return malloc(4096)[100]
class Counter(lomond.Strategy):
    trade_count = volume = 0
    def on_trade(self, context, event):
        self.trade_count += 1
        self.volume += event.quantity
        if self.trade_count == 150:
            path = pathlib.Path("/proc/self/comm").read_text().strip().removeprefix("lomond-")
            marker = pathlib.Path({directory!r}, "killed-" + path)
            if path in ("sim", "live", "replay") and not marker.exists():
                marker.touch()
                os.kill(os.getpid(), signal.SIGKILL)
        if self.trade_count >= {first_signal}:
            context.record_signal("volume", {value})
            context.set_timer(context.get_time())
    def on_save(self):
        return pickle.dumps({{name: getattr(self, name) for name in {saved_names}}})
    def on_load(self, state):
        vars(self).update(pickle.loads(state))
"""
# The bit stands for a random one. Only the first `live` process that draws it gets 1, with or without a checkpoint.
RANDOM_BIT_STRATEGY = """
    trade_count = 0
    def is_first_live_call(self, marker):
        if open("/proc/self/comm").read().strip() != "lomond-live" or os.path.exists(marker):
            return False
        open(marker, "w").close()
        return True
    def on_trade(self, context, event):
        self.trade_count += 1
        if self.trade_count == 150 and self.is_first_live_call("{directory}/killed"):
            os.kill(os.getpid(), signal.SIGKILL)
        if self.trade_count == 200:
            context.record_signal("bit", self.is_first_live_call("{directory}/drawn"))
    def on_save(self):
        return str(self.trade_count).encode()
    def on_load(self, state):
        self.trade_count = int(state)
"""
SPEC = ('[cluster]\nslice_messages = 2000\ncheckpoint_slices = 1\n'
        '[[strategy]]\nname = "counter"\npython = "counter.py"\nsymbols = "all"\n')


def run_counter(directory, saved_names, first_signal, expected_status, value="self.volume"):
    tape = generate_tape(directory / "day.itch", 20_000, 3)
    (directory / "counter.py").write_text(
        STRATEGY.format(directory=str(directory), saved_names=saved_names, first_signal=first_signal, value=value))
    run = run_spec(directory, tape, SPEC, expected_status=expected_status)
    assert read_summary(run)["counters"]["checkpoints_restored"] == 2
    return run


def test_complete_checkpoint_is_certified(tmp_path):
    run = run_counter(tmp_path, ["trade_count", "volume"], 200, expected_status=0)
    assert (tmp_path / "killed-replay").exists()
    run_program("diff", f"{run}:sim", f"{run}:live")


@pytest.mark.parametrize("first_signal", [1, 200], ids=["during_recovery", "after_recovery"])
def test_checkpoint_that_omits_a_member_is_the_cause(tmp_path, first_signal):
    run = run_counter(tmp_path, ["trade_count"], first_signal, expected_status=1)
    strategy = read_summary(run)["strategies"][0]
    diff = json.loads(run_program("diff", f"{run}:live", f"{run}:sim", "--json", expected_status=1).stdout)
    for comparison in strategy["sim_vs_live"], strategy["live_vs_replay"], diff["strategies"][0]:
        assert comparison["verdict"] == "strategy"
        assert "resumed from its checkpoint" in comparison["explanation"]


def test_complete_checkpoint_is_not_the_cause_of_a_read_of_uninitialized_memory(tmp_path):
    run = run_counter(tmp_path, ["trade_count", "volume"], 200, expected_status=1, value="read_uninitialized_byte()")
    strategy = read_summary(run)["strategies"][0]
    for comparison in strategy["sim_vs_live"], strategy["live_vs_replay"]:
        assert comparison["explanation"].endswith("so the strategy is nondeterministic.")


def test_random_bit_is_neither_blamed_on_the_checkpoint_nor_cleared_by_a_matching_replay(tmp_path):
    text = "[cluster]\nslice_messages = 500\ncheckpoint_slices = 1\n" + write_strategies(
        tmp_path, {"random_bit": RANDOM_BIT_STRATEGY.format(directory=tmp_path)})
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 20_000, 3), text, expected_status=1)
    comparison = read_summary(run)["strategies"][0]["sim_vs_live"]
    assert comparison["verdict"] == "strategy"
    assert comparison["explanation"].endswith("state, or the strategy is nondeterministic.")
    output = run_program("replay", f"{run}:sim", "--strategy", "random_bit", "--as", "live").stdout.decode()
    assert f"random_bit: strategy, from event {comparison['first_divergence']['event_index']}\n" in output
