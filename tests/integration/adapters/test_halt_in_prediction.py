"""A session that halts inside a prediction has the exports and verdicts of a run without one."""

import json

import pytest
from harness import export_stream, generate_tape, read_status, run_spec
from python_strategies import write_strategies

SETTINGS = """cluster.slice_messages = 4000
environment.order_delay = { min = "25us", max = "1ms" }
environment.report_delay = { min = "25us", max = "29ms" }
"""
# Orders and reports are in flight when it fails. Its predictor fails too only if is_process_selected is always true.
BUYER = """
    update_count = 0
    def on_book_update(self, context, event):
        self.update_count += 1
        process = open("/proc/self/comm").read().strip() if self.update_count == {update_count} else None
        if process and {is_process_selected}:
            {failure}
        if self.update_count % 7 == 0:
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price or event.bid_price, 100)
"""
FAILURES = {"exception": "raise ValueError", "crash": "os.kill(os.getpid(), signal.SIGSEGV)"}
SELECTIONS = {"all": "True", "live": 'process == "lomond-live"'}


def read_results(run):
    strategies = json.loads((run / "summary.json").read_text().replace(str(run), ""))["strategies"]
    for strategy in strategies:
        for comparison in ("sim_vs_live", "live_vs_replay"):
            (strategy[comparison]["first_divergence"] or {}).pop("annotations", None)
    return {"summary": strategies} | {
        (path, stream): export_stream(run, path, stream, None, "jsonl").splitlines()
        for path in ("sim", "live", "replay") for stream in ("reports", "inputs", "outputs", "positions")}


@pytest.mark.parametrize("failure", FAILURES)
def test_halt_gives_the_results_of_a_default_run(tmp_path, failure):
    tape = generate_tape(tmp_path / "day.itch", 12_000, 2)
    bodies = {f"{name}{update_count}": BUYER.format(update_count=update_count, is_process_selected=selection,
                                                    failure=FAILURES[failure])
              for name, selection in SELECTIONS.items() for update_count in (701, 5_005, 5_503)}
    text = SETTINGS + write_strategies(tmp_path, bodies)
    plain_run = run_spec(tmp_path, tape, text, name="plain", expected_status=1)
    run = run_spec(tmp_path, tape, "cluster.predictor = true\n" + text, expected_status=1)
    sessions = read_status(run)["sessions"]
    # A predictor that crashes in its first slice has predicted nothing.
    assert all(sessions[f"live/{name}"]["predicted_steps"] > 0 for name in bodies.keys() - {"all701"})
    results = read_results(run)
    for key, expected in read_results(plain_run).items():
        assert results[key] == expected, key
