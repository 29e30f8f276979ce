"""What the report says of a halted strategy, and the commands that it offers."""

import shlex

import pytest
from harness import run_program, run_spec
from report_page import evaluate_script
from timed_strategy import write_quoted_tape

THROWER = """import lomond, traceback
class Thrower(lomond.Strategy):
    def __init__(self, parameters):
        self.mode = parameters.get_string("mode", "")
        if self.mode == "constructor":
            raise OSError("no model")
    def on_book_update(self, context, event):
        error = ValueError("bad quote\\n  bid_price is 0\\nsee the manual")
        if self.mode == "group":
            raise ExceptionGroup("bad quotes", [error])
        try:
            {"indented": 0}[self.mode]
        except KeyError as cause:
            try:
                raise error from cause
            except ValueError:
                if self.mode == "quoting":
                    raise RuntimeError("failed with the following exception:\\n\\n" + traceback.format_exc())
                raise
        raise error
"""
SPEC = """[[strategy]]\nname = "unlisted"\npython = "thrower.py"\nsymbols = ["NOSUCH"]\n""" + "".join(
    f'[[strategy]]\nname = "{mode}"\npython = "thrower.py"\nparameters.mode = "{mode}"\n'
    for mode in ("constructor", "indented", "chained", "quoting", "group"))


@pytest.fixture(scope="module")
def views(tmp_path_factory):
    directory = tmp_path_factory.mktemp("headlines")
    (directory / "thrower.py").write_text(THROWER)
    return evaluate_script(run_spec(directory, write_quoted_tape(directory), SPEC, expected_status=3), directory, """
        return Object.fromEntries(run.strategies.map(({ name }) => {
          selectStrategy(name, "sim_vs_live");
          return [name, { headline: detail.querySelector(".explanation p").textContent,
                          commands: [...detail.querySelectorAll("code")].map((code) => code.textContent) }];
        }));""")


@pytest.mark.parametrize("name, expected", [("indented", "ValueError: bad quote"), ("chained", "ValueError: bad quote"),
                                            ("quoting", "RuntimeError: failed with the following exception:"),
                                            ("group", "ExceptionGroup: bad quotes (1 sub-exception)")])
def test_headline_has_the_type_and_first_line_of_the_exception(views, name, expected):
    assert views[name]["headline"].endswith(f" of sim: {expected}")


def test_only_a_failure_that_a_replay_repeats_has_a_command(views):
    assert views["unlisted"]["commands"] == []
    [command] = views["constructor"]["commands"]
    result = run_program(*shlex.split(command)[1:], expected_status=None)
    assert "no model" in result.stderr + result.stdout.decode() and b"All outputs match" not in result.stdout
