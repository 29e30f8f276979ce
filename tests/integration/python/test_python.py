"""Python strategies."""

import re
import shutil
import subprocess
import sys

import pytest
from harness import (NOISY_ENVIRONMENT, PROGRAM, ROOT, export_rows, generate_tape, read_verdicts, run_program, run_spec,
                     write_spec)

ENTRY = '[[strategy]]\npython = "subject.py"\nsymbols = ["S0001"]\n'
IDENTICAL = ("identical", "identical")

# Its assertions halt it if a binding returns the wrong value.
TRADER = """
import dataclasses
import pathlib
import pickle
from lomond import *

@dataclasses.dataclass
class State:
    timer_id: int = 0
    position: int = 0

class Trader(Strategy):
    def __init__(self, parameters):
        self.load_marker = pathlib.Path(parameters.get_string("load_marker", ""))
        self.period = parameters.get_duration("period", 50 * MILLISECOND)
        self.state = State()

    def on_start(self, context):
        context.subscribe_depth()

    def on_market_status(self, context, event):
        assert event.type != MarketEventType.LISTING or event.get_symbol() == context.get_symbol(0) == "S0001"

    def on_trade(self, context, event):
        self.state.timer_id = self.state.timer_id or context.set_timer(context.get_time(), period=self.period)

    def on_timer(self, context, timer_id):
        assert timer_id == self.state.timer_id
        context.cancel_all_orders()
        for level in context.get_book(0, Side.SELL, 1):
            assert level.price == context.get_best_ask(0).price
            order_id = context.submit_order(0, Side.BUY, level.price, 1 + (context.draw_random() ^ hash("a")) % 100)
            assert context.get_order(order_id).is_pending and context.get_order(order_id + 1) is None

    def on_order_filled(self, context, event):
        assert (event.type, event.side) == (ReportType.FILLED, Side.BUY)
        self.state.position += event.quantity
        assert self.state.position == context.get_position(0)

    def on_save(self):
        return pickle.dumps(self.state)

    def on_load(self, state):
        self.state = pickle.loads(state)
        self.load_marker.touch()
"""

# Passes each fractional type to every argument that the type stubs declare as an integer.
FRACTION_CHECKER = """
import ast
import decimal
import fractions
import numpy
import lomond

FRACTIONS = (0.5, decimal.Decimal("0.5"), fractions.Fraction(1, 2), numpy.float32(0.5))
VALID_VALUES = {"int": 0, "str": "a", "Side": lomond.Side.BUY}

def check_methods(stubs, target):
    [methods] = [node.body for node in stubs.body if getattr(node, "name", "") == type(target).__name__]
    rejection_count = 0
    for method in [node for node in methods if isinstance(node, ast.FunctionDef)]:
        types = {argument.arg: ast.unparse(argument.annotation) for argument in method.args.args[1:]}
        arguments = {name: VALID_VALUES[types[name]] for name in types if types[name] in VALID_VALUES}
        for name, value in [(name, value) for name in types if types[name] == "int" for value in FRACTIONS]:
            try:
                getattr(target, method.name)(**{**arguments, name: value})
            except TypeError:
                rejection_count += 1
            else:
                raise AssertionError((method.name, name, value))
    return rejection_count // len(FRACTIONS)

class Checker(lomond.Strategy):
    def __init__(self, parameters):
        self.stubs = ast.parse(parameters.get_file_content("stubs_file"))
        assert check_methods(self.stubs, parameters) == 2
        assert parameters.get_number("missing", 3) == 3.0

    def on_start(self, context):
        assert check_methods(self.stubs, context) >= 25
        order_id = context.submit_order(0, lomond.Side.BUY, numpy.int64(100_500), numpy.uint8(7), post_only=1)
        assert (context.get_order(order_id).price, context.get_order(order_id).quantity) == (100_500, 7)
        context.record_signal("ratio", decimal.Decimal("0.5"))
"""

STUB_CHECKER = """
import ast
import lomond

def list_declared_names(node):
    for child in node.body:
        if isinstance(child, (ast.ClassDef, ast.FunctionDef)):
            yield child.name
        elif isinstance(child, (ast.Assign, ast.AnnAssign)):
            yield next(ast.iter_child_nodes(child)).id

class Checker(lomond.Strategy):
    def __init__(self, parameters):
        stubs = ast.parse(parameters.get_file_content("stubs_file"))
        assert set(list_declared_names(stubs)) == {name for name in dir(lomond) if name[0].isupper()}
        for node in stubs.body:
            if isinstance(node, ast.ClassDef):
                differing_names = set(list_declared_names(node)) ^ set(dir(getattr(lomond, node.name)))
                assert all(name.startswith("_") for name in differing_names), differing_names
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 50_000, 4)


def write_strategy(directory, body):
    (directory / "subject.py").write_text(f"import lomond\nclass Subject(lomond.Strategy):\n    {body}\n")


def test_strategy_agrees_on_all_paths_and_resumes_from_a_checkpoint(tmp_path, tape):
    (tmp_path / "subject.py").write_text(TRADER)
    settings = f"""parameters.load_marker = "{tmp_path}/loaded"
[cluster]
slice_messages = 500
window_slices = 4
checkpoint_slices = 5
[[faults.event]]
action = "kill_worker"
node = "host-0"
progress = 0.3
"""
    output_directory = run_spec(tmp_path, tape, NOISY_ENVIRONMENT + ENTRY + settings)
    assert read_verdicts(output_directory) == {"subject": IDENTICAL}
    assert sum(row["type"] == "filled" for row in export_rows(output_directory, "live", "reports")) > 50
    assert (tmp_path / "loaded").exists()


@pytest.mark.parametrize("statement, expected", [
    ("1 / 0", "ZeroDivisionError: division by zero"),
    ("context.get_position(9)", "instrument_id=9"),
    ("raise SystemExit(0)", "SystemExit"),
])
def test_exception_gives_the_traceback_in_the_verdict(tmp_path, tape, statement, expected):
    write_strategy(tmp_path, f"def on_trade(self, context, event): {statement}")
    output_directory = run_spec(tmp_path, tape, ENTRY + '[[strategy]]\ntype = "twap"\n', expected_status=3)
    assert read_verdicts(output_directory) == {"subject": ("incomplete", "incomplete"), "twap": IDENTICAL}
    summary = (output_directory / "summary.json").read_text()
    assert "Traceback" in summary and "line 3, in on_trade" in summary and expected in summary


@pytest.mark.parametrize("body, expected", [
    ("def on_trade(self, context, event) pass", "SyntaxError"),
    ("def on_book_updated(self, context, event): pass", "did you mean 'on_book_update'?"),
    ("def on_save(self): return b''", "must override on_load"),
    ("pass\nclass Other(lomond.Strategy): pass", "it defines Other, Subject"),
])
def test_invalid_script_is_refused(tmp_path, tape, body, expected):
    write_strategy(tmp_path, body)
    spec, output_directory = write_spec(tmp_path, tape, ENTRY)
    assert expected in run_program("run", spec, "--output", output_directory, expected_status=2).stderr


def test_callbacks_can_be_assigned_during_the_session(tmp_path, tape):
    write_strategy(tmp_path, """def on_trade(self, context, event): self.on_book_update = self.change_class
    def change_class(self, context, event):
        context.record_signal("instance", 1)
        del self.on_book_update
        Subject.on_trade = Subject.stop_listening
    def stop_listening(self, context, event):
        context.record_signal("class", 1)
        del Subject.on_trade""")
    output_directory = run_spec(tmp_path, tape, ENTRY, command="backtest")
    assert [row["name"] for row in export_rows(output_directory, "sim", "outputs")] == ["instance", "class"]


def test_exit_handlers_run_once_and_open_files_are_flushed(tmp_path, tape):
    write_strategy(tmp_path, f"""def on_start(self, context): FILE.write("start ")
import atexit
FILE = open("{tmp_path}/log", "a")
atexit.register(FILE.write, "exit")""")
    run_spec(tmp_path, tape, ENTRY, command="backtest")
    assert (tmp_path / "log").read_text() == "start exit"


def test_replay_has_another_system_time(tmp_path, tape):
    expressions = {"date": "datetime.date.today().toordinal()", "libc": "ctypes.CDLL(None).time(None) // 86400"}
    write_strategy(tmp_path, """def __init__(self, parameters): self.seed = eval(parameters.get_string("seed", ""))
    def on_start(self, context): context.record_signal("seed", self.seed)
import ctypes, datetime""")
    text = "".join(f'{ENTRY}name = "{name}"\nparameters.seed = "{value}"\n' for name, value in expressions.items())
    verdicts = read_verdicts(run_spec(tmp_path, tape, text, expected_status=1))
    assert verdicts == dict.fromkeys(expressions, ("identical", "strategy"))


@pytest.mark.parametrize("declared_name, expected_status", [("get_cash", 0), ("get_balance", 2)])
def test_type_stubs_declare_the_names_of_the_module(tmp_path, tape, declared_name, expected_status):
    (tmp_path / "subject.py").write_text(STUB_CHECKER)
    (tmp_path / "stubs.pyi").write_text((ROOT / "python/lomond.pyi").read_text().replace("get_cash", declared_name))
    text = ENTRY + 'parameters.stubs_file = "stubs.pyi"'
    run_spec(tmp_path, tape, text, command="backtest", expected_status=expected_status)


def test_integer_arguments_refuse_every_fractional_type(tmp_path, tape):
    (tmp_path / "subject.py").write_text(FRACTION_CHECKER)
    run_spec(tmp_path, tape, ENTRY + f'parameters.stubs_file = "{ROOT}/python/lomond.pyi"', command="backtest")


def test_starter_strategy_passes_the_type_checker(tmp_path):
    command = [sys.executable, "-m", "mypy", "--cache-dir", tmp_path, "examples/starter/quoter.py"]
    subprocess.run(command, cwd=ROOT, check=True)


def test_plugin_of_another_build_is_refused(tmp_path, tape):
    plugin = PROGRAM.with_name("liblomond_python.so").read_bytes()
    [digest] = [text for text in re.findall(rb"(?<![0-9a-f])[0-9a-f]{40}\0", plugin) if text in PROGRAM.read_bytes()]
    (tmp_path / "liblomond_python.so").write_bytes(plugin.replace(digest, b"x" + digest[1:]))
    shutil.copy(ROOT / "examples/starter/quoter.py", tmp_path / "subject.py")
    spec, output_directory = write_spec(tmp_path, tape, ENTRY)
    result = subprocess.run([shutil.copy(PROGRAM, tmp_path), "backtest", spec, "--output", output_directory],
                            capture_output=True, text=True)
    assert result.returncode == 2 and "belongs to a different build" in result.stderr
