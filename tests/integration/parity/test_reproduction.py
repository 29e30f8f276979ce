"""A replay that matches prints the recorded divergence, but only if it was meant to reproduce one."""

import pytest
from harness import generate_tape, read_verdicts, run_program, run_spec
from python_strategies import format_random_bit_strategy, write_strategies

NOTICE = b"did not repeat the divergence that the run recorded"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reproduction")
    text = write_strategies(directory, {"sim_bit": format_random_bit_strategy("sim"),
                                        "replay_bit": format_random_bit_strategy("replay"), "noisy": "pass"})
    text += 'environment.live.feed_delay = "1ms"\n'
    run = run_spec(directory, generate_tape(directory / "day.itch", 300, 1), text, expected_status=1)
    assert read_verdicts(run) == {"sim_bit": ("strategy", "identical"), "replay_bit": ("identical", "strategy"),
                                  "noisy": ("environment", "identical")}
    return run


def replay_live(run, name, *options):
    result = run_program("replay", f"{run}:live", "--strategy", name, *options)
    assert b"outputs match the journal" in result.stdout
    return result


@pytest.mark.parametrize("path", ["sim", "replay"])
def test_matching_reproduction_prints_the_recorded_divergence(run, path):
    output = replay_live(run, f"{path}_bit", "--as", path).stdout
    assert output.count(NOTICE) == 1 and f"{path}_bit: strategy, from event 0\n".encode() in output


def test_timing_noise_is_no_recorded_divergence(run):
    assert NOTICE not in replay_live(run, "noisy", "--as", "sim").stdout


@pytest.mark.parametrize("options", [[], ["--as", "sim", "--until", "1"], ["--as", "sim", "--library", "{script}"]],
                         ids=["without_as", "until", "library"])
def test_replay_that_is_no_reproduction_omits_the_recorded_divergence(run, options):
    options = [option.format(script=run.parent / "sim_bit.py") for option in options]
    assert NOTICE not in replay_live(run, "sim_bit", *options).stdout
