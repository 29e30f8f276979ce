"""--predict-from and cluster.predictor change the number of commits, and no result."""

import shutil

import pytest
from harness import (NOISY_ENVIRONMENT, digest_exports, export_stream, generate_tape, read_status, read_summary,
                     read_verdicts, run_program, run_spec, write_spec)
from python_strategies import write_strategies

PREDICTOR = "cluster.predictor = true\n"
SETTINGS = "cluster.slice_messages = 4000\n" + NOISY_ENVIRONMENT + '[environment.sim]\nreport_delay = "4ms"\n'
QUOTER = """[[strategy]]
name = "quoter"
type = "market_maker"
symbols = ["S0001", "S0002"]
parameters = { timer_period = "20ms", requote_interval = "20ms", refresh_quotes = true, use_one_shot_timers = true }
"""
SPEC = SETTINGS + QUOTER
ORDER_COUNT = 100
# The index of the order that the later build changes, by strategy name.
CHANGED_ORDER_INDICES = {"first": 0, "middle": ORDER_COUNT // 2, "last": ORDER_COUNT - 1, "none": ORDER_COUNT}
BUYER = f"""
import lomond


class Buyer(lomond.Strategy):
    update_count = 0

    def on_book_update(self, context, event):
        order_index, remainder = divmod(self.update_count, 20)
        self.update_count += 1
        if remainder == 19 and order_index < {ORDER_COUNT}:
            quantity = 200 if order_index == CHANGED_ORDER_INDEX else 100
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.bid_price, quantity)
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 20_000, 6)


@pytest.fixture(scope="module")
def plain_run(tmp_path_factory, tape):
    return run_spec(tmp_path_factory.mktemp("plain"), tape, SPEC)


def read_results(run):
    """Returns the exports, totals and verdicts, without the annotations of physical events."""
    strategies = read_summary(run)["strategies"]
    for strategy in strategies:
        (strategy["sim_vs_live"]["first_divergence"] or {}).pop("annotations", None)
    return strategies, [digest_exports(run, path) for path in ("sim", "live", "replay")]


@pytest.fixture(scope="module")
def plain_results(plain_run):
    return read_results(plain_run)


def read_session_counter(run, stream, name):
    return read_status(run)["sessions"][stream].get(name, 0)


def make_arguments(has_predictor, earlier_run):
    return [PREDICTOR + SPEC] if has_predictor else [SPEC, "--predict-from", earlier_run]


@pytest.mark.parametrize("has_predictor", [False, True])
def test_correct_prediction_removes_the_commits_of_steps(tmp_path, tape, plain_run, plain_results, has_predictor):
    run = run_spec(tmp_path, tape, *make_arguments(has_predictor, plain_run))
    assert read_results(run) == plain_results
    for stream in ("sim/quoter", "live/quoter"):
        assert read_session_counter(run, stream, "failed_predictions") == 0
        commit_counts = [read_session_counter(directory, stream, "dependent_commits") for directory in (run, plain_run)]
        assert 10 * commit_counts[0] < commit_counts[1]
    step_count = read_session_counter(run, "live/quoter", "predicted_steps")
    assert step_count > 100
    exchange_counts = [read_session_counter(directory, "live/quoter", "venue_exchanges")
                       for directory in (run, plain_run)]
    assert 0 < 10 * exchange_counts[0] < exchange_counts[1]
    run_program("verify", run)


@pytest.mark.parametrize("order_delay, counter", [("30ms", "predicted_steps"), ("300ms", "prediction_wait_ns")])
def test_predictor_shares_a_small_window_and_skips_to_a_late_start(tmp_path, tape, order_delay, counter):
    """The longer delay exceeds the window. No order then arrives within its own slice, so no step is predicted."""
    text = (f'cluster.slice_messages = 200\ncluster.window_slices = 2\nenvironment.order_delay = "{order_delay}"\n'
            f'{QUOTER}[[strategy]]\ntype = "twap"\nstart_time = "09:30:06"\n')
    run = run_spec(tmp_path, tape, PREDICTOR + text)
    assert read_results(run) == read_results(run_spec(tmp_path, tape, text, name="plain"))
    assert read_summary(run)["counters"].get("failed_predictions", 0) == 0
    assert all(read_session_counter(run, stream, counter) for stream in ("live/quoter", "sim/twap"))


def test_backtest_predicts_the_path_with_its_environment(tmp_path, tape, plain_results):
    backtest = run_spec(tmp_path, tape, SPEC, name="backtest", command="backtest")
    run = run_spec(tmp_path, tape, SPEC, "--predict-from", backtest)
    assert read_results(run) == plain_results
    assert [read_session_counter(run, f"{path}/quoter", "failed_predictions") for path in ("sim", "live")] == [0, 1]
    assert read_session_counter(run, "sim/quoter", "predicted_steps") > 100


def test_other_build_that_changes_the_first_a_middle_the_last_or_no_order(tmp_path, tape):
    def run_build(run_name, changed_order_indices, *arguments):
        text = SETTINGS
        for name, index in changed_order_indices.items():
            (tmp_path / f"{name}.py").write_text(BUYER.replace("CHANGED_ORDER_INDEX", str(index)))
            text += f'[[strategy]]\nname = "{name}"\npython = "{name}.py"\nsymbols = ["S0001"]\n'
        return run_spec(tmp_path, tape, text, *arguments, name=run_name)

    earlier_run = run_build("earlier", dict.fromkeys(CHANGED_ORDER_INDICES, -1))
    strategies = CHANGED_ORDER_INDICES | {"added": 0}
    run = run_build("predicted", strategies, "--predict-from", earlier_run)
    assert read_results(run) == read_results(run_build("plain", strategies))
    for path in ("sim", "live"):
        failure_counts, step_counts = ([read_session_counter(run, f"{path}/{name}", counter) for name in strategies]
                                       for counter in ("failed_predictions", "predicted_steps"))
        assert failure_counts == [1, 1, 1, 0, 0]
        assert step_counts[4] <= step_counts[0] < step_counts[1] < step_counts[2] < step_counts[3]


def test_prediction_from_another_tape(tmp_path, tape, plain_results):
    other_tape = generate_tape(tmp_path / "other.itch", 20_000, 6, seed=2)
    other_run = run_spec(tmp_path, other_tape, SPEC, name="other", command="backtest")
    run = run_spec(tmp_path, tape, SPEC, "--predict-from", other_run)
    assert read_results(run) == plain_results
    assert read_summary(run)["counters"]["failed_predictions"] == 2


def corrupt_file(path):
    content = bytearray(path.read_bytes())
    for offset in range(60, len(content), 61):
        content[offset] ^= 0x10
    path.write_bytes(content)


@pytest.mark.parametrize("pattern", ["journal/*/*", "run.bin"])
def test_damaged_run_gives_a_warning(tmp_path, tape, plain_run, plain_results, pattern):
    damaged_run = shutil.copytree(plain_run, tmp_path / "damaged")
    for path in damaged_run.glob(pattern):
        corrupt_file(path)
    spec, run = write_spec(tmp_path, tape, SPEC)
    errors = run_program("run", spec, "--output", run, "--predict-from", damaged_run).stderr
    assert errors.count(f"warning: --predict-from {damaged_run} lacks orders") == 1
    assert read_results(run) == plain_results


def test_invalid_settings_are_refused(tmp_path, tape):
    spec, run = write_spec(tmp_path, tape, SPEC)
    result = run_program("run", spec, "--output", run, "--predict-from", tmp_path / "absent", expected_status=2)
    assert "absent is not the output directory of a run" in result.stderr
    write_spec(tmp_path, tape, 'cluster.predictor = "yes"\n' + SPEC)
    assert "true or false" in run_program("run", spec, "--output", run, expected_status=2).stderr
    assert not run.exists()


def test_nondeterministic_strategy_still_gets_the_verdict_strategy(tmp_path, tape):
    text = '[[strategy]]\nname = "defective"\ntype = "clock_reader"\nsymbols = ["S0001"]\n'
    first_run = run_spec(tmp_path, tape, PREDICTOR + text, name="first", expected_status=1)
    for run in (first_run, run_spec(tmp_path, tape, text, "--predict-from", first_run, expected_status=1)):
        assert read_verdicts(run) == {"defective": ("strategy", "strategy")}
        assert read_summary(run)["counters"]["failed_predictions"] == 2


@pytest.mark.parametrize("bug, has_predictor", [
    ("wrong_fill_price", False), ("fill_twice", True), ("late_report", True)])
def test_planted_bug_is_found_at_the_same_event(tmp_path, tape, plain_run, bug, has_predictor):
    def find_bug(name, *arguments):
        run = run_spec(tmp_path, tape, *arguments, name=name, planted_bug=bug, expected_status=1)
        comparison = read_summary(run)["strategies"][0]["sim_vs_live"]
        event_index = (comparison["first_divergence"] or {}).get("event_index")
        return comparison["verdict"], event_index, comparison.get("halts")

    expected = find_bug("plain", SPEC)
    assert expected[0] in ("venue", "adapter", "incomplete")
    assert find_bug("predicted", *make_arguments(has_predictor, plain_run)) == expected


def test_report_that_the_gateway_drops_halts_the_session_before_any_wrong_input(tmp_path, tape, plain_run):
    """The defect is in the gateway's sixth reply, which a prediction makes later."""
    expected_inputs = export_stream(plain_run, "live", "inputs", "quoter", "jsonl").splitlines()
    for name, arguments in (("plain", []), ("predicted", ["--predict-from", plain_run])):
        run = run_spec(tmp_path, tape, SPEC, *arguments, name=name, planted_bug="drop_report", expected_status=3)
        comparison = read_summary(run)["strategies"][0]["sim_vs_live"]
        halt = comparison["halts"]["right"]
        assert (comparison["verdict"], halt["cause"]) == ("incomplete", "adapter")
        assert "disagree on the orders or reports" in halt["reason"]
        inputs = export_stream(run, "live", "inputs", "quoter", "jsonl").splitlines()
        assert 0 < halt["event_index"] <= len(inputs) < len(expected_inputs)
        assert inputs[:halt["event_index"]] == expected_inputs[:halt["event_index"]]


LISTING_BUYER = """
    def __init__(self, parameters):
        self.is_changed = "changed" in os.listdir(os.path.dirname(__file__))
        self.trade_count = 0
    def on_trade(self, context, event):
        self.trade_count += 1
        if self.trade_count == 3 and open("/proc/self/comm").read().strip() == "lomond-live":
            if not os.path.exists(marker := os.environ["KILL_MARKER"]):
                open(marker, "w").close()
                os.kill(os.getpid(), signal.SIGKILL)
        if self.trade_count <= 4:
            quantity = 200 if self.is_changed and self.trade_count == 3 else 100
            context.submit_order(0, lomond.Side.BUY, event.price, quantity)
"""


def test_prediction_from_a_build_with_another_listing_halts_no_restarted_worker(tmp_path, monkeypatch):
    project = tmp_path / "home" / "project"
    project.mkdir(parents=True)
    monkeypatch.setenv("KILL_MARKER", str(tmp_path / "killed"))
    tape = generate_tape(tmp_path / "day.itch", 2000, 1)
    text = write_strategies(project, {"buyer": LISTING_BUYER}).replace("buyer.py", "home/project/buyer.py")
    earlier_run = run_spec(tmp_path, tape, text, name="earlier", command="backtest")
    (project / "changed").touch()
    run = run_spec(tmp_path, tape, text, "--predict-from", earlier_run)
    assert (tmp_path / "killed").exists() and read_summary(run)["counters"]["predicted_steps"] > 0
    assert read_verdicts(run) == {"buyer": ("identical", "identical")}
