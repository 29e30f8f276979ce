"""Files that are not a strategy's code do not count as its build, and its use of them affects no other strategy."""

import zipfile

from harness import read_summary, read_verdicts, run_spec
from python_strategies import write_strategies
from test_python_modules import make_entries, make_script, read_signals, write_files

HEADER = "import os, shutil, subprocess, sys, zipfile\nDIRECTORY = os.path.dirname(__file__)\n"


def run_backtest(directory, tape, **options):
    return run_spec(directory, tape, make_entries("a"), command="backtest", **options)


def test_exit_with_an_error_message_halts_only_its_strategy(tmp_path, small_tape):
    text = write_strategies(tmp_path, {"exiting": """
        def on_start(self, context):
            import ctypes
            ctypes.CDLL(None).errx(2, b"invalid model")
        """}) + '[[strategy]]\nname = "correct"\ntype = "twap"\n'
    run = run_spec(tmp_path, small_tape, text, expected_status=3)
    for path in ("sim", "live"):
        assert "invalid model" in read_summary(run)["strategies"][0][path]["halt"]["reason"]
    assert read_verdicts(run)["correct"] == ("identical", "identical")


def test_directory_that_the_strategy_removed_is_not_missing(tmp_path, small_tape):
    script = make_script(HEADER + "CACHE = DIRECTORY + '/cache'", "shutil.rmtree(CACHE) or int(os.path.exists(CACHE))")
    write_files(tmp_path, {"a/subject.py": script})
    (tmp_path / "a/cache").mkdir()
    assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": 0}


def test_package_hash_covers_only_distributed_files(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    write_files(tmp_path, {
        "a/subject.py": make_script("import grammar", "grammar.TABLE_PATH.write_text('X = 1')"),
        "site-packages/grammar/__init__.py": "import pathlib\nTABLE_PATH = pathlib.Path(__path__[0], 'table.py')",
        "site-packages/grammar/rules/order.py": "",
        "site-packages/grammar-1.dist-info/RECORD": "grammar/__init__.py,,\r\ngrammar/rules/order.py,,\r\n"})
    for _ in range(2):
        run_backtest(tmp_path, small_tape)
    write_files(tmp_path, {"site-packages/grammar/rules/order.py": "X = 2"})
    run_backtest(tmp_path, small_tape, expected_status=2)


def test_named_zip_file_is_code_only_if_it_has_a_module(tmp_path, small_tape):
    def write_zip_file(name, member_name, content):
        with zipfile.ZipFile(tmp_path / "a" / name, "w") as archive:
            archive.writestr("README", "")
            archive.writestr(member_name, content)

    write_files(tmp_path, {"a/subject.py": make_script(HEADER + "NAMES = 'data.zip', 'code.zip'", "len(sys.path)")})
    write_zip_file("code.zip", "model.py", "X = 1")
    for content in ("1", "2"):
        write_zip_file("data.zip", "prices.csv", content)
        run_backtest(tmp_path, small_tape)
    write_zip_file("code.zip", "model.py", "X = 2")
    run_backtest(tmp_path, small_tape, expected_status=2)
