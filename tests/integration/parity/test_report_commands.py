"""Every command that report.html shows does what its label says."""

import re
import shlex
import signal
import subprocess

import pytest
from harness import (NOISY_ENVIRONMENT, generate_tape, get_plugin_path, read_summary, read_verdicts, run_program,
                     run_spec)
from report_page import evaluate_script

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


def read_all_views(run, directory):
    return evaluate_script(run, directory, """
        return run.strategies.flatMap(({ name }) => COMPARISON_KEYS.map((key) => {
          selectStrategy(name, key);
          const commands = [...detail.querySelectorAll(".command")].map((line) => ({
            purpose: line.firstChild.textContent, text: line.querySelector("code").textContent,
            section: line.closest("section").innerText }));
          return { name, key, text: detail.innerText, commands };
        }));""")


def check_command(command, comparison, directory):
    arguments = shlex.split(command["text"])
    arguments = [argument for argument in arguments[arguments.index("lomond") + 1:] if argument != "--pdb"]
    result = run_program(*arguments, planted_bug="none", expected_status=None, cwd=directory, stdin=subprocess.DEVNULL)
    output, purpose = result.stdout.decode(), command["purpose"]
    if purpose == "Reproduce":
        index = comparison["first_divergence"]["event_index"] + ("in on_stop" in comparison["explanation"])
        if "signal 6" in comparison["explanation"]:
            assert result.returncode == -signal.SIGABRT
        else:
            assert result.returncode == 1 and re.match(rf"The (outputs of|strategy halted at) event {index}\b", output)
    elif purpose == "Compare":
        assert f": {comparison['verdict']}, from event {comparison['first_divergence']['event_index']}\n" in output
    elif purpose.startswith("Debug"):
        stop = re.match(r'Stopped before event (\d+), "(.*)" at (\S+)\. All', output)
        assert stop and result.returncode == 0, (command, output, result.stderr)
        if "--until" in arguments:
            assert stop[1] == arguments[-1]
        assert stop[2].startswith("filled") if "fill-after-cancel" in arguments else stop[3] in command["section"]
    else:
        assert (purpose, result.returncode) == ("For a bug report", 0)


def check_all_commands(run, directory):
    """Returns the views, and the purposes of each strategy's commands."""
    summaries = {strategy["name"]: strategy for strategy in read_summary(run)["strategies"]}
    views, purposes, checked_texts = read_all_views(run, directory), {name: set() for name in summaries}, set()
    for view in views:
        for command in view["commands"]:
            purposes[view["name"]].add(command["purpose"])
            if command["text"] not in checked_texts:
                check_command(command, summaries[view["name"]][view["key"]], directory)
            checked_texts.add(command["text"])
    return views, purposes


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
    views, purposes = check_all_commands(run, tmp_path)
    assert {"Debug live", "Debug sim", "Debug a fill after a cancel"} <= purposes.pop("correct")
    assert all({"Reproduce", "Compare"} < listed for listed in purposes.values())
    assert not any(re.search("restart|defect of Lomond|contradicts", view["text"]) for view in views)


@pytest.mark.parametrize("bug", ["wrong_fill_price", "fill_twice", "late_report", "repeat_feed_event"])
def test_commands_for_defects_of_the_venue_and_the_adapters(tmp_path, tape, bug):
    text = NOISY_ENVIRONMENT + "[cluster]\nslice_messages = 5000\n[limits]\nmax_peak_position = 150\n"
    text += '[[strategy]]\ntype = "market_maker"\n'
    run = run_spec(tmp_path, tape, text + 'symbols = ["S0001"]\n' + QUIET_SIM, planted_bug=bug, expected_status=1)
    [purposes] = check_all_commands(run, tmp_path)[1].values()
    assert {"Compare", "For a bug report"} <= purposes
