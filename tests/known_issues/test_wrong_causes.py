"""P4: a verdict names the first divergent event and its true cause."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, read_summary, run_spec
from python_strategies import write_strategies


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
