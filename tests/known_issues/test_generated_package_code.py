"""Code that an installed package generates is no change of that package."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, run_spec

PACKAGE = """
import pathlib

def build_parser():
    pathlib.Path(__file__).with_name("table.py").write_text("TABLE = 1")
"""
STRATEGY = """
import grammar
import lomond

class Parser(lomond.Strategy):
    def on_start(self, context):
        grammar.build_parser()
"""


@expect_failure("without a RECORD, a package's hash covers the code that it generates")
def test_command_repeats_after_a_package_without_a_record_generates_code(tmp_path, monkeypatch):
    def run_backtest():
        run_spec(tmp_path, tape, '[[strategy]]\npython = "parsing.py"\n', command="backtest")

    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    (tmp_path / "site-packages/grammar").mkdir(parents=True)
    (tmp_path / "site-packages/grammar/__init__.py").write_text(PACKAGE)
    (tmp_path / "parsing.py").write_text(STRATEGY)
    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 1000, 1)
        run_backtest()
    run_backtest()
