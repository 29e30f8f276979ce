"""Checks a run's summary and report.html against its exports, and runs each command that the page offers.

Usage: python3 tests/report_checks.py OUTPUT_DIRECTORY
"""

import re
import shlex
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import read_summary, run_program
from report_page import evaluate_script
from statement_checks import create_checkers, list_false_statements

FIGURE_KEYS = {"Peak position": "peak_position", "Peak open orders": "peak_open_orders", "P&L": "pnl", "Fees": "fees",
               "Fills after a cancel was sent": "cancel_fill_races", "Order messages": "order_messages",
               "Fills": "fills", "Rejects": "rejects", "Events": "event_count"}
TAG_KEYS = {"check": "has_failed_check", "limit": "is_limit_exceeded", "warning": "warnings"}


def read_all_views(run, directory):
    return evaluate_script(run, directory, """
        const listTexts = (parent, selector) => [...parent.querySelectorAll(selector)].map((node) => node.textContent);
        return run.strategies.flatMap((strategy) => COMPARISON_KEYS.map((key) => {
          selectStrategy(strategy.name, key);
          const commands = [...detail.querySelectorAll(".command")].map((line) => ({
            purpose: line.firstChild.textContent, text: line.querySelector("code").textContent,
            section: line.closest("section").innerText }));
          const figures = [...detail.querySelectorAll(".figures > div")].map((figure) => listTexts(figure, "small, b"));
          return { name: strategy.name, key, text: detail.innerText, commands, figures: Object.fromEntries(figures),
            marks: listTexts(strategyRows.get(strategy), ".tag, .badge") };
        }));""")


def check_view(view, summary):
    """Yields pairs of a rule's name and whether the page states what the summary does."""
    paths = [path for path in view["key"].split("_vs_") if path in summary]
    yield "figures are shown", "Fills" in view["figures"]
    for title in FIGURE_KEYS.keys() & view["figures"].keys():
        text = re.sub("[$,]", "", view["figures"][title]).replace("−", "-")
        shown = list(map(float, re.findall(r"-?[\d.]+", text)))
        values = [value for path in paths if (value := summary[path].get(FIGURE_KEYS[title])) is not None]
        yield title, len(shown) == len(values) and all(abs(left - right) < 0.0051 for left, right in zip(shown, values))
    marks = [tag for tag, key in TAG_KEYS.items() if summary[key]]
    marks += [comparison["verdict"].replace("identical", "passed") if key == "live_vs_audit" else comparison["verdict"]
              for key, comparison in summary.items() if "_vs_" in key]
    change = summary.get("change", "unchanged").replace("_", " ")
    yield "marks", view["marks"] == (marks if change == "unchanged" else [change, *marks])
    comparison = summary[view["key"]]
    if comparison["verdict"] in ("venue", "adapter") and " halted at event " not in comparison["explanation"]:
        divergence = comparison["first_divergence"]
        texts = [comparison["explanation"], f"index {divergence['event_index']:,}"]
        if divergence["left"] or divergence["right"]:
            texts.append("\t".join(divergence[side].get("description", "nothing") for side in ("left", "right")))
        yield "divergence is shown", all(text in view["text"] for text in texts)


def check_command(command, comparison, directory, planted_bug):
    arguments = shlex.split(command["text"])
    arguments = [argument for argument in arguments[arguments.index("lomond") + 1:] if argument != "--pdb"]
    result = run_program(*arguments, planted_bug=planted_bug, expected_status=None, cwd=directory,
                         stdin=subprocess.DEVNULL)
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
    elif arguments[0] == "export":
        assert "client_token" in output and result.returncode in (0, 3 if comparison["verdict"] != "identical" else 0)
    else:
        assert (purpose, result.returncode) == ("For a bug report", 0)


def check_all_commands(run, directory, planted_bug=None):
    """Returns the views, and the purposes of each strategy's commands."""
    summaries = {strategy["name"]: strategy for strategy in read_summary(run)["strategies"]}
    for warning in read_summary(run)["run"]["session_warnings"]:
        summaries[warning["strategy"]]["warnings"].append(warning["text"])
    views, purposes, checked_texts = read_all_views(run, directory), {name: set() for name in summaries}, set()
    for view in views:
        summary = summaries[view["name"]]
        false_rules = [rule for rule, is_true in check_view(view, summary) if not is_true]
        assert not false_rules, (false_rules, view)
        for command in view["commands"]:
            purposes[view["name"]].add(command["purpose"])
            if command["text"] not in checked_texts:
                check_command(command, summary[view["key"]], directory, planted_bug)
            checked_texts.add(command["text"])
    return views, purposes


def check_report(run, planted_bug=None):
    """Returns the purposes of all commands. planted_bug selects the program that runs them."""
    false_statements = list_false_statements(create_checkers(run))
    assert not false_statements, false_statements
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        return set().union(*check_all_commands(run, Path(directory), planted_bug)[1].values())


if __name__ == "__main__":
    print("Every statement is true. Commands that ran:", ", ".join(sorted(check_report(Path(sys.argv[1]).resolve()))))
