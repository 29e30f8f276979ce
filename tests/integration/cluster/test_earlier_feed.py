"""`--feed-from` takes the strategies' instruments from an earlier run."""

import shutil

import pytest
from harness import NOISY_ENVIRONMENT, export_stream, generate_tape, read_verdicts, run_program, run_spec, write_spec

SETTINGS = NOISY_ENVIRONMENT + "[cluster]\nslice_messages = 1000\ncheckpoint_slices = 4\n"
# On 300 instruments, some of these share a partition, and the last is listed during the day.
STRATEGIES = f"""
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0300"]
[[strategy]]
type = "momentum"
symbols = {[f"S{rank:04}" for rank in range(2, 100)]}
start_time = "09:30:06"
"""
OTHER_STRATEGY = '[[strategy]]\ntype = "twap"\nsymbols = ["S0200"]\n'
MISSING_TAPE = "missing.itch"


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 30_000, 300)


@pytest.fixture(scope="module")
def night(tmp_path_factory, tape):
    return run_spec(tmp_path_factory.mktemp("night"), tape, SETTINGS + STRATEGIES + OTHER_STRATEGY)


def export_sessions(run, path="live"):
    return [export_stream(run, path, stream, name) for name in ("market_maker", "momentum")
            for stream in ("feed", "reports")]


@pytest.mark.parametrize("command, feed", [("run", "multicast"), ("backtest", "unicast")])
def test_rerun_equals_the_night_despite_kills_and_outlives_its_source(tmp_path, tape, night, command, feed):
    source = run_spec(tmp_path, tape, SETTINGS + OTHER_STRATEGY, name="source", command=command)
    kills = "".join(f'[[faults.event]]\naction = "kill"\nnode = "{node}"\nprogress = {progress}\n'
                    for node, progress in (("sequencer", 0.05), ("host-0", 0.5)))
    rerun = run_spec(tmp_path, MISSING_TAPE, f'{SETTINGS}feed = "{feed}"\n{STRATEGIES}{kills}', "--feed-from", source)
    shutil.rmtree(source)
    assert set(read_verdicts(rerun).values()) == {("identical", "identical")}
    assert export_sessions(rerun) == export_sessions(night)
    assert len(export_stream(rerun, "live", "feed")) < 0.8 * len(export_stream(night, "live", "feed"))
    run_program("verify", rerun)
    run_program("diff", f"{night}:live", f"{rerun}:live", "--strategy", "momentum")


@pytest.mark.parametrize("source_command", ["run", "backtest"])
def test_backtest_equals_that_of_the_tape_and_outlives_its_source(tmp_path, tape, source_command):
    source = run_spec(tmp_path, tape, SETTINGS + OTHER_STRATEGY, name="source", command=source_command)
    expected = run_spec(tmp_path, tape, SETTINGS + STRATEGIES, name="expected", command="backtest")
    copy = run_spec(tmp_path, MISSING_TAPE, SETTINGS + STRATEGIES, "--feed-from", source, command="backtest")
    shutil.rmtree(source)
    assert export_sessions(copy, "sim") == export_sessions(expected, "sim")
    assert len(export_stream(copy, "sim", "feed")) < 0.8 * len(export_stream(expected, "sim", "feed"))
    run_program("verify", copy)
    run_program("diff", f"{expected}:sim", f"{copy}:sim")
    run_program("replay", f"{copy}:sim", "--strategy", "momentum")


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_copy_supplies_only_its_own_symbols(tmp_path, night, command):
    copy = run_spec(tmp_path, MISSING_TAPE, SETTINGS + STRATEGIES, "--feed-from", night, name="copy")
    second_copy = run_spec(tmp_path, MISSING_TAPE, SETTINGS + STRATEGIES, "--feed-from", copy, name="second")
    assert export_sessions(second_copy) == export_sessions(night)
    for name, text in (("other", OTHER_STRATEGY), ("all", '[[strategy]]\ntype = "twap"\n')):
        spec, output_directory = write_spec(tmp_path, MISSING_TAPE, text, name)
        result = run_program(command, spec, "--output", output_directory, "--feed-from", copy, expected_status=2)
        assert "lacks the symbol" in result.stderr


@pytest.mark.parametrize("text, options, expected_message", [
    (OTHER_STRATEGY.replace("S0200", "S9999"), [], "does not list the symbol 'S9999'"),
    (OTHER_STRATEGY + 'start_time = "23:00"', [], "the tape ends at"),
    ('clock = "wall"\n' + OTHER_STRATEGY, [], "needs virtual time"),
    (OTHER_STRATEGY, ["--tape", MISSING_TAPE], "exclude each other")])
@pytest.mark.parametrize("command", ["run", "backtest"])
def test_invalid_spec_is_refused_before_the_run(tmp_path, night, command, text, options, expected_message):
    spec, output_directory = write_spec(tmp_path, MISSING_TAPE, text)
    result = run_program(command, spec, "--output", output_directory, "--feed-from", night, *options, expected_status=2)
    assert expected_message in result.stderr and not output_directory.exists()


def test_directory_without_a_whole_feed_is_refused(tmp_path, tape):
    partial = run_spec(tmp_path, tape, 'clock = "wall"\nwall.end_time = "09:30:01"\n' + OTHER_STRATEGY, name="partial",
                       command="backtest")
    (tmp_path / "truncated.itch").write_bytes(tape.read_bytes()[:-5])
    unsealed = run_spec(tmp_path, tmp_path / "truncated.itch", SETTINGS + OTHER_STRATEGY, name="unsealed",
                        expected_status=2)
    spec, output_directory = write_spec(tmp_path, tape, OTHER_STRATEGY)
    for source, expected_message in ((tmp_path, "has no run.bin"), (partial, "only the feed before"),
                                     (unsealed, "lacks a part of the feed")):
        result = run_program("run", spec, "--output", output_directory, "--feed-from", source, expected_status=2)
        assert expected_message in result.stderr
