"""The order of a strategy's heap addresses differs between paths."""

from harness import generate_tape, get_plugin_path, read_verdicts, run_spec


def test_outputs_that_follow_addresses_are_a_divergence(tmp_path):
    text = (f'[[strategy]]\nlibrary = "{get_plugin_path("pointer_order_strategy")}"\n'
            "parameters.block_size = [16, 200, 5000]\n")
    run = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 1_000, 2), text, expected_status=1)
    assert [live_vs_replay for _, live_vs_replay in read_verdicts(run).values()] == ["strategy"] * 3
