"""P4: a verdict names the first divergent event and its true cause."""

from expected_failure import check_setup, expect_failure
from harness import finish_program, generate_tape, read_summary, read_verdicts, run_spec
from python_strategies import write_strategies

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


@expect_failure("a session saves only digests of its feed, so the verdict names a range of events")
def test_altered_feed_event_is_named(tmp_path):
    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 5000, 1)
        output_directory = run_spec(tmp_path, tape, write_strategies(tmp_path, {"idle": "pass"}),
                                    planted_bug="alter_live_books", expected_status=1)
        comparison = read_summary(output_directory)["strategies"][0]["sim_vs_live"]
        assert comparison["verdict"] == "adapter"
    divergence = comparison["first_divergence"]
    assert divergence.get("last_event_index") in (None, divergence["event_index"])


@expect_failure("six replays from on_start that agree are taken as proof against the checkpoint")
def test_random_bit_is_not_blamed_on_a_complete_checkpoint(tmp_path):
    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 20_000, 3)
        text = "[cluster]\nslice_messages = 500\ncheckpoint_slices = 1\n" + write_strategies(
            tmp_path, {"random_bit": RANDOM_BIT_STRATEGY.format(directory=tmp_path)})
        summary = read_summary(run_spec(tmp_path, tape, text, expected_status=1))
        comparison = summary["strategies"][0]["sim_vs_live"]
        assert comparison["verdict"] == "strategy" and summary["counters"]["checkpoints_restored"] > 0
    assert "on_save and on_load do not carry" not in comparison["explanation"]


@expect_failure("a run does not record that another build resumed it", strict=False)
def test_venue_of_a_resuming_build_is_no_real_divergence(run):
    with check_setup():
        text = run.write_trader()
        run.start_launcher(text, planted_bug="wrong_fill_price")
        run.wait_for_hold()
        run.stop_run()
        run.release_strategies()
        run.start_launcher(text, "--allow-different-build")
        assert "Resuming" in finish_program(run.launcher, None).stderr
    assert set(read_verdicts(run.output_directory)["trader"]) <= {"identical", "incomplete"}
