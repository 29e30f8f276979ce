"""--previous tells one breach from another."""

import json

import pytest
from harness import generate_tape, read_summary, run_spec
from report_page import evaluate_script

FAILING = 'context.check_invariant(False, "within limit"); context.check_invariant(True, "hedged")'
CHECKS = {  # Those of each night, and the second night's mark.
    "same": (FAILING, FAILING, "unchanged"),
    "long-name": (*[r'context.check_invariant(False, "\u20ac" * 99)'] * 2, "unchanged"),
    "other-name": (FAILING, 'context.check_invariant(False, "hedged")', "new"),
    "other-symbol": ("context.check_position(0, 100)", "context.check_position(1, 100)", "new"),
    "deleted": (FAILING, 'context.check_invariant(True, "hedged")', "not_checked"),
    "deleted-symbol": ("context.check_position(0, 100)", "context.check_position(1, 0)", "not_checked"),
    "repaired": (FAILING, FAILING.replace("False", "True"), "fixed"),
    "repaired-symbol": ("context.check_position(1, 100)", "context.check_position(1, 0)", "fixed"),
}
POSITIONS = {
    "sixth-grows": ([300] * 5 + [200], [300] * 5 + [400], "unchanged"),
    "sixth-appears": ([300] * 5, [300] * 5 + [200], "new"),
    "more-than-doubled": ([300], [601], "new"),
    "flattened": ([300], [0], "not_triggered"),
}


def run_night(directory, index, name, *arguments):
    text = "limits.max_peak_position = 100\n"
    for strategy, checks in CHECKS.items():
        (directory / f"{strategy}.py").write_text(
            f"import lomond\nclass Checker(lomond.Strategy):\n    def on_start(self, context): {checks[index]}\n")
        text += f'[[strategy]]\nname = "{strategy}"\npython = "{strategy}.py"\nsymbols = ["S0001", "S0002"]\n'
    for strategy, positions in POSITIONS.items():
        table = ", ".join(f"S000{number} = {position}" for number, position in enumerate(positions[index], 1))
        text += f'[[strategy]]\nname = "{strategy}"\ntype = "observer"\nstarting_positions = {{ {table} }}\n'
    return run_spec(directory, "day.itch", text, *arguments, name=name, expected_status=1)


def read_strategies(run):
    return {strategy["name"]: strategy for strategy in read_summary(run)["strategies"]}


@pytest.fixture(scope="module")
def tuesday(tmp_path_factory):
    directory = tmp_path_factory.mktemp("marks")
    generate_tape(directory / "day.itch", 3_000, 6)
    return run_night(directory, 1, "tuesday", "--previous", run_night(directory, 0, "monday"))


@pytest.mark.parametrize("name", CHECKS | POSITIONS)
def test_mark_follows_the_check_or_symbol(tuesday, name):
    assert read_strategies(tuesday)[name]["change"] == (CHECKS | POSITIONS)[name][2]


def test_page_does_not_call_a_strategy_with_other_settings_unchanged(tuesday, tmp_path):
    text = evaluate_script(tuesday, tmp_path, 'selectStrategy("flattened", "sim_vs_live"); return detail.innerText;')
    assert "Did not recur" in text and "proves no repair" in text


def test_symbol_that_an_earlier_release_only_counted_has_no_mark(tuesday, tmp_path):
    summary = read_summary(tuesday.parent / "monday")
    for strategy in summary["strategies"]:
        strategy["limit_breaches"][-1].pop("unlisted_symbols", None)
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    run = run_night(tuesday.parent, 1, "wednesday", "--previous", tmp_path, "--strategy", "sixth-grows")
    marks = {breach["symbol"]: breach.get("change") for breach in read_strategies(run)["sixth-grows"]["limit_breaches"]}
    assert marks.pop("S0006") is None and set(marks.values()) == {"unchanged"}


FAILURES = {  # The statement of on_trade in each night, and the second night's mark.
    "same-crash-later": ("if self.count == 3: raise ValueError(self.count)",
                         "pass\n        if self.count == 12: raise ValueError(self.count)", "unchanged"),
    "other-exception": ("raise ValueError()", "raise KeyError()", "new"),
    "other-assertion": ("assert event is None", "assert context is None", "new"),
    "same-signal": ("if self.count == 3: os.abort()", "if self.count == 3: os.abort()  # Edited.", "unchanged"),
    "same-signal-elsewhere": ("if self.count == 3: os.abort()", "if self.count == 12: os.abort()", "new"),
    "other-signal": ("os.abort()", "ctypes.string_at(0)", "new"),
    "other-callback": ("os.abort()", "context.set_timer(context.get_time() + 1)", "new"),
}
FAILING_SOURCE = """import ctypes, os, lomond
class Failing(lomond.Strategy):
    count = 0
    def on_timer(self, context, timer_id):
        os.abort()
    def on_trade(self, context, event):
        self.count += 1
        {}
"""


def test_only_the_same_crash_is_unchanged(tmp_path):
    tape = generate_tape(tmp_path / "day.itch", 3_000, 1)
    text = "".join(f'[[strategy]]\nname = "{name}"\npython = "{name}.py"\n' for name in FAILURES)
    for night in (0, 1):
        for name, statements in FAILURES.items():
            (tmp_path / f"{name}.py").write_text(FAILING_SOURCE.format(statements[night]))
        run = run_spec(tmp_path, tape, text, "--previous", tmp_path / "night0", name=f"night{night}", expected_status=3)
    assert {name: strategy["change"] for name, strategy in read_strategies(run).items()} == {
        name: failure[2] for name, failure in FAILURES.items()}
    text = evaluate_script(run, tmp_path, 'selectStrategy("other-signal", "sim_vs_live"); return detail.innerText;')
    assert "did not halt in the same way" in text


REPAIRS = {  # The second night's settings, and its mark on the same tape.
    "same-inputs": ('symbols = ["S0001", "S0002"]', "fixed"),
    "dropped-symbol": ('symbols = ["S0001"]', "not_triggered"),
    "other-delay": ('symbols = ["S0001", "S0002"]\nenvironment.feed_delay = "3ms"', "not_triggered"),
    "other-parameter": ('symbols = ["S0001", "S0002"]\nparameters.size = 1', "not_triggered"),
}
DEFECTS = {"verdict": 'context.record_signal("process", os.getpid() * {})',
           "check": 'context.check_invariant(not {}, "hedged")'}


def test_fixed_needs_the_inputs_that_failed(tmp_path):
    def run_defects(name, tape_seed, has_defect, *arguments):
        text = ""
        for kind, statement in DEFECTS.items():
            (tmp_path / f"{kind}.py").write_text(
                "import os, lomond\nclass Defective(lomond.Strategy):\n"
                '    def __init__(self, parameters): parameters.get_integer("size", 0)\n'
                f"    def on_start(self, context): {statement.format(has_defect)}\n")
            for repair in REPAIRS:
                settings = REPAIRS["same-inputs" if has_defect else repair][0]
                text += f'[[strategy]]\nname = "{kind}-{repair}"\npython = "{kind}.py"\n{settings}\n'
        tape = generate_tape(tmp_path / f"{name}.itch", 1_000, 2, tape_seed)
        return run_spec(tmp_path, tape, text, *arguments, name=name, expected_status=int(has_defect))

    def read_marks(run):
        return [strategy["change"] for strategy in read_strategies(run).values()]

    monday = run_defects("monday", 1, True)
    assert read_marks(run_defects("retry", 1, False, "--previous", monday)) == [
        mark for _, mark in REPAIRS.values()] * len(DEFECTS)
    assert set(read_marks(run_defects("tuesday", 2, False, "--previous", monday))) == {"not_triggered"}
