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
    assert "Did not recur, although the build is the same" in text


def test_symbol_that_an_earlier_release_only_counted_has_no_mark(tuesday, tmp_path):
    summary = read_summary(tuesday.parent / "monday")
    for strategy in summary["strategies"]:
        strategy["limit_breaches"][-1].pop("unlisted_symbols", None)
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    run = run_night(tuesday.parent, 1, "wednesday", "--previous", tmp_path, "--strategy", "sixth-grows")
    marks = {breach["symbol"]: breach.get("change") for breach in read_strategies(run)["sixth-grows"]["limit_breaches"]}
    assert marks.pop("S0006") is None and set(marks.values()) == {"unchanged"}
