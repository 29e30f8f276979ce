"""A difference between two builds of Lomond within one run is no divergence."""

import json
import signal

from harness import (finish_program, generate_tape, read_summary, run_program, run_spec, start_program, wait_until,
                     write_spec)
from python_strategies import write_strategies

# Only the engines of the first build report wrong prices, so `live` ends with other fills than `sim`.
STRATEGIES = {"buyer": """
    def on_trade(self, context, event):
        context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price + 10_000, 1)
""", "holder": """
    def on_stop(self, context):
        while not os.path.exists("{directory}/released"):
            time.sleep(0.05)
"""}


def test_venue_of_another_build_in_the_same_run_is_no_real_divergence(tmp_path):
    text = 'cluster.callback_timeout = "1h"\n' + write_strategies(
        tmp_path, {name: body.format(directory=tmp_path) for name, body in STRATEGIES.items()})
    spec, run = write_spec(tmp_path, generate_tape(tmp_path / "day.itch", 2000, 1), text)
    launcher = start_program("run", spec, "--output", run, planted_bug="wrong_fill_price")
    wait_until(lambda: (run / "verdicts.jsonl").exists() and '"venue"' in (run / "verdicts.jsonl").read_text())
    launcher.send_signal(signal.SIGTERM)
    finish_program(launcher, None)
    (tmp_path / "released").touch()
    run_program("run", spec, "--output", run, "--allow-different-build", expected_status=3)
    bundle = tmp_path / "buyer.bundle"
    run_program("bundle", run, "--strategy", "buyer", "--output", bundle)
    diff = json.loads(run_program("diff", f"{bundle}:sim", f"{bundle}:live", "--json", expected_status=3).stdout)
    buyer, holder = (strategy["sim_vs_live"] for strategy in read_summary(run)["strategies"])
    assert holder["verdict"] == "identical"
    for comparison in (buyer, diff["strategies"][0]):
        assert comparison["verdict"] == "incomplete" and "another build of lomond resumed" in comparison["explanation"]
        assert comparison["first_divergence"]["fields"] == ["price"]


def test_build_that_resumed_the_previous_run_has_fixed_nothing(tmp_path):
    text = 'cluster.callback_timeout = "1h"\n' + write_strategies(
        tmp_path, {"holder": STRATEGIES["holder"].format(directory=tmp_path)})
    text += '\n[[strategy]]\ntype = "market_maker"\nlimits.max_peak_open_orders = 0\n'
    tape = generate_tape(tmp_path / "day.itch", 2000, 1)
    spec, monday = write_spec(tmp_path, tape, text, "monday")
    launcher = start_program("run", spec, "--output", monday, planted_bug="wrong_fill_price")
    wait_until(lambda: (monday / "verdicts.jsonl").exists() and (monday / "verdicts.jsonl").read_text())
    launcher.send_signal(signal.SIGTERM)
    finish_program(launcher, None)
    (tmp_path / "released").touch()
    run_program("run", spec, "--output", monday, "--allow-different-build", expected_status=1)
    tuesday = run_spec(tmp_path, tape, text + 'start_time = "09:30:10.3"', "--previous", monday, name="tuesday")
    assert read_summary(tuesday)["strategies"][1]["change"] == "not_triggered"
