"""Every command that report.html shows does what its label says, and the pages of Lomond's own defects are true."""

import re

import pytest
from harness import NOISY_ENVIRONMENT, generate_tape, get_plugin_path, read_verdicts, run_spec
from report_checks import check_all_commands, check_view
from statement_checks import create_checkers, list_false_statements

QUIET_SIM = 'environment.sim = { order_delay = "25us", report_delay = "25us" }\n'
# An uninitialized byte exceeds the first value on `live` and `replay`, and the second only on `replay`.
LIVE_THRESHOLD, REPLAY_THRESHOLD = 0, 128
RANDOM_STRATEGY = """import random, lomond
class Skipper(lomond.Strategy):
    def on_trade(self, context, event):
        context.record_signal("noise", random.random())
        if event.ask_price and random.random() < 0.5:
            context.submit_order(0, lomond.Side.BUY, event.ask_price, 900)
"""
# The defect, its threshold, further settings, and the two expected verdicts.
DEFECTS = {
    "pause": ("pause", LIVE_THRESHOLD, "", ("strategy", "identical")),
    "pause-noisy": ("pause", LIVE_THRESHOLD, QUIET_SIM, ("strategy", "identical")),
    "pause-in-replay": ("pause", REPLAY_THRESHOLD, "", ("identical", "strategy")),
    "throw": ("throw", LIVE_THRESHOLD, "", ("strategy", "incomplete")),
    "throw-in-replay": ("throw", REPLAY_THRESHOLD, QUIET_SIM, ("strategy", "strategy")),
    "throw-on-stop": ("throw_on_stop", REPLAY_THRESHOLD, "", ("identical", "strategy")),
    "crash-in-replay": ("crash", REPLAY_THRESHOLD, QUIET_SIM, ("strategy", "strategy")),
    "correct": ("", 0, QUIET_SIM, ("environment", "identical")),
}


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 20_000, 3)


def test_commands_for_defects_of_a_strategy(tmp_path, tape):
    (tmp_path / "skipper.py").write_text(RANDOM_STRATEGY)
    text = NOISY_ENVIRONMENT + "[limits]\nmax_peak_position = 30000\n"
    text += '[[strategy]]\nname = "random"\npython = "skipper.py"\nsymbols = ["S0001"]\n'
    for name, (defect, threshold, settings, _) in DEFECTS.items():
        text += (f'[[strategy]]\nname = "{name}"\nlibrary = "{get_plugin_path("path_dependent_strategy")}"\n'
                 f'symbols = ["S0001"]\nparameters = {{ defect = "{defect}", threshold = {threshold} }}\n{settings}')
    run = run_spec(tmp_path, tape, text, planted_bug="none", expected_status=1, cwd=tmp_path)
    expected_verdicts = {name: defect[-1] for name, defect in DEFECTS.items()}
    assert read_verdicts(run) == {"random": ("strategy", "strategy"), **expected_verdicts}
    views, purposes = check_all_commands(run, tmp_path, "none")
    assert {"Debug live", "Debug sim", "Debug a fill after a cancel"} <= purposes.pop("correct")
    assert all({"Reproduce", "Compare"} < listed for listed in purposes.values())
    assert not any(re.search("restart|defect of Lomond|contradicts", view["text"]) for view in views)


@pytest.mark.parametrize("bug, expected_verdict", [
    ("wrong_fill_price", "venue"), ("fill_twice", "venue"), ("missing_fill", "venue"), ("host_omits_fill", "adapter"),
    ("late_report", "adapter"), ("repeat_feed_event", "adapter"), ("alter_live_books", "adapter")])
def test_statements_and_commands_for_defects_of_the_venue_and_the_adapters(tmp_path, tape, bug, expected_verdict):
    text = NOISY_ENVIRONMENT + "[cluster]\nslice_messages = 5000\n[limits]\nmax_peak_position = 150\n"
    text += '[[strategy]]\ntype = "market_maker"\n'
    run = run_spec(tmp_path, tape, text + 'symbols = ["S0001"]\n' + QUIET_SIM, planted_bug=bug, expected_status=1)
    [checker] = create_checkers(run)
    assert checker.comparison["verdict"] == expected_verdict
    assert list_false_statements([checker]) == []
    views, purposes = check_all_commands(run, tmp_path, "none")
    assert {"Compare", "For a bug report"} <= purposes["market_maker"]

    # The checks must notice a statement about the wrong order, event, field or total.
    checker.comparison["explanation"] = re.sub(r"(order|event) (\d)", r"\1 9\2", checker.comparison["explanation"])
    checker.comparison["first_divergence"]["fields"].append("symbol")
    checker.summary["live"]["fills"] += 1
    assert {"cause", "total fills"} <= {rule for _, rule in list_false_statements([checker])}
    assert ("Fills", False) in check_view(views[0], checker.summary)
