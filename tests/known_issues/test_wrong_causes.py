"""P4: a verdict names the first divergent event and its true cause."""

from expected_failure import check_setup, expect_failure
from harness import export_rows, generate_tape, read_summary, run_program, run_spec
from python_strategies import format_random_bit_strategy, write_strategies


@expect_failure("a session's checksums locate only a single event, so the verdict names a range")
def test_first_of_many_altered_feed_events_is_named(tmp_path):
    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 5000, 1)
        output_directory = run_spec(tmp_path, tape, write_strategies(tmp_path, {"idle": "pass"}),
                                    planted_bug="alter_live_books", expected_status=1)
        comparison = read_summary(output_directory)["strategies"][0]["sim_vs_live"]
        assert comparison["verdict"] == "adapter"
    divergence = comparison["first_divergence"]
    assert divergence.get("last_event_index") in (None, divergence["event_index"])


@expect_failure("on the wall clock, the stamps do not tell a delay in the host from one in the network")
def test_report_that_the_host_delays_on_the_wall_clock_is_blamed_on_the_adapter(tmp_path):
    text = 'clock = "wall"\nwall = { start_time = "09:30", speed = 10 }\n' + write_strategies(tmp_path, {"buyer": """
        def on_start(self, context):
            for _ in range(6):
                context.submit_order(0, lomond.Side.BUY, 100, 100)
    """}) + 'symbols = ["S0001"]\n'
    with check_setup():
        output_directory = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text,
                                    planted_bug="late_report", expected_status=None)
        report = export_rows(output_directory, "live", "reports")[5]
        assert report["delivery_timestamp"] - report["exchange_timestamp"] >= 10 * 50_000_000
        verdict = read_summary(output_directory)["strategies"][0]["sim_vs_live"]["verdict"]
        assert verdict in ("environment", "adapter")
    assert verdict == "adapter"


@expect_failure("no stream records the randomness that a strategy reads outside the API")
def test_reproducing_command_repeats_the_divergence_of_a_random_strategy(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"random_bit": format_random_bit_strategy("sim")})
        output_directory = run_spec(tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text, expected_status=1)
        command = read_summary(output_directory)["strategies"][0]["sim_vs_live"]["first_divergence"]["reproduction"]
        result = run_program("replay", f"{output_directory}:{command['path']}", "--strategy", "random_bit",
                             "--as", command["as"], expected_status=None)
        assert result.returncode in (0, 1), result.stderr
    assert result.returncode == 1
