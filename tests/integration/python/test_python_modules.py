"""A Python strategy's own modules are part of its build."""

import _testmultiphase
import json
import shutil
from pathlib import Path

import pytest
from harness import export_rows, generate_tape, read_verdicts, run_program, run_spec


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 2_000, 2)


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(text if isinstance(text, bytes) else text.encode())


def make_script(imports, expression):
    """Returns a strategy that records the value of `expression` as a signal."""
    return (f"{imports}\nimport lomond\nclass Subject(lomond.Strategy):\n"
            f"    def on_start(self, context): context.record_signal('size', {expression})\n")


def make_entries(*names):
    return "".join(f'[[strategy]]\nname = "{name}"\npython = "{name}/subject.py"\n' for name in names)


def write_strategy(directory, size):
    write_files(directory, {"subject.py": make_script("import settings", "settings.SIZE"),
                            "settings.py": f"SIZE = {size}"})


def read_signals(output_directory):
    return {row["strategy"]: row["value"] for row in export_rows(output_directory, "sim", "outputs")}


def list_builds(output_directory):
    return sorted(path.name for path in (output_directory / "builds").iterdir())


def test_each_strategy_imports_its_own_module_despite_pythonpath(tmp_path, tape, monkeypatch):
    for name, size in (("small", 1), ("large", 2)):
        script = make_script(f"import settings\nassert settings.SIZE == {size}", "settings.SIZE")
        write_files(tmp_path / name, {"subject.py": script, "settings.py": f"SIZE = {size}"})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "small"))
    output_directory = run_spec(tmp_path, tape, make_entries("small", "large"))
    assert read_signals(output_directory) == {"small": 1, "large": 2}
    assert set(read_verdicts(output_directory).values()) == {("identical", "identical")}


IMPORT_FORMS = {
    "list": ("\ufeffimport os.path as p, \\\r\n  a, b", "a.X + b.X", {"a.py": "X = 3", "b.py": "X = 4"}),
    "relative": ("from desk.fast import signal", "signal.X", {
        "desk/__init__.py": "", "desk/base.py": "Y = 3", "desk/fast/__init__.py": "", "desk/fast/peer.py": "Z = 4",
        "desk/fast/signal.py": "from ..base import Y\nfrom . import (  # comment\n peer,\n)\nX = Y + peer.Z"}),
    "namespace": ("import desk.sizes", "desk.sizes.X", {"desk/sizes.py": "X = 7"}),
    "star": ("from desk import *", "sizes.X", {"desk/__init__.py": "__all__ = ['sizes']", "desk/sizes.py": "X = 7"}),
    "deferred": ("import a", "a.get_size()", {"a.py": "def get_size(): import b; return b.X", "b.py": "X = 7"}),
    "computed": ("import importlib", "importlib.import_module(f'models.v{2}').X", {"models/v2.py": "X = 7"}),
    "extension": ("import _testmultiphase", "_testmultiphase.foo(3, 4)", {}),
    "standard": ("import statistics, keyword", "statistics.X + keyword.X",
                 {"statistics.py": "X = 3", "keyword.py": "X = 4"}),
    "added": ("import pathlib, sys\nsys.path.append(str(pathlib.Path(__file__).resolve().parent / ('l' + 'ib')))",
              "__import__('a').X", {"lib/a.py": "X = 7"}),
    "added_late": ("import pathlib, sys\nROOT = pathlib.Path(__file__).parents[1]\n"
                   "def get_size(): sys.path.append(str(ROOT / 'desk')); import b; return b.X",
                   "get_size()", {"../desk/b.py": "X = 7"}),
    "pickled": ("import pickle\nMODEL = pickle.loads(b'cmodel\\nModel\\n.')", "MODEL.X",
                {"model.py": "class Model: X = 7"}),
    "pickle_file": ("import os, pickle\nPATH = os.path.join(os.path.dirname(__file__), 'data', 'a')\n"
                    "CONTENT = open(PATH, 'rb').read()", "pickle.loads(CONTENT).X",
                    {"model.py": "class Model: X = 7", "data/a": b"\x80\2cmodel\nModel\n."}),
    "executed": ("", "exec('import a', globals()) or a.X", {"a.py": "X = 7"}),
    "by_path": ("import runpy\nX = runpy.run_path(__file__.replace('subject.py', 'a.py'))['X']", "X",
                {"a.py": "X = 7"}),
    "data": ("import pathlib\nPATHS = list(pathlib.Path(__file__).parent.glob('data/*.txt'))\n"
             "X = sum(int(path.read_text()) for path in PATHS)", "X", {"data/a.txt": "3", "data/b.txt": "4"}),
}


def test_every_import_form_replays_without_the_source_files(tmp_path, tape):
    for name, (imports, expression, files) in IMPORT_FORMS.items():
        write_files(tmp_path / name, {"subject.py": make_script(imports, expression), **files})
    shutil.copy(Path(_testmultiphase.__file__), tmp_path / "extension")
    output_directory = run_spec(tmp_path, tape, make_entries(*IMPORT_FORMS), command="backtest")
    assert read_signals(output_directory) == dict.fromkeys(IMPORT_FORMS, 7)
    for name in IMPORT_FORMS:
        shutil.rmtree(tmp_path / name)
        run_program("replay", f"{output_directory}:sim", "--strategy", name)


def test_build_hash_covers_imported_modules_only(tmp_path, tape, monkeypatch):
    write_files(tmp_path, {
        "a/subject.py": make_script("import desk, vendor", "desk.SIZE + vendor.SIZE"),
        "shared/desk.py": "import pathlib\nSIZE = int(pathlib.Path(__file__).with_name('size.txt').read_text())",
        "shared/size.txt": "3", "installed/vendor.py": "SIZE = 4", "installed/vendor-1.dist-info/RECORD": ""})
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/shared:{tmp_path}/installed")
    original = run_spec(tmp_path, tape, make_entries("a"), name="original", command="backtest")
    assert read_signals(original) == {"a": 7}
    write_files(tmp_path, {"a/unrelated.py": "", "installed/vendor.py": "SIZE = 2 + 2"})
    unchanged = run_spec(tmp_path, tape, make_entries("a"), name="unchanged", command="backtest")
    assert list_builds(unchanged) == list_builds(original)
    write_files(tmp_path, {"shared/desk.py": "SIZE = 5"})
    run_spec(tmp_path, tape, make_entries("a"), name="original", command="backtest", expected_status=2)
    edited = run_spec(tmp_path, tape, make_entries("a"), name="edited", command="backtest")
    assert list_builds(edited) != list_builds(original)
    result = run_program("diff", f"{original}:sim", f"{edited}:sim", "--json", expected_status=1)
    assert [strategy["verdict"] for strategy in json.loads(result.stdout)["strategies"]] == ["strategy"]


def test_parameter_file_adds_the_modules_that_a_callback_unpickles(tmp_path, tape):
    script = make_script("import pickle", "pickle.loads(self.content).X")
    script += "    def __init__(self, parameters): self.content = parameters.get_file_content('model_file')\n"
    write_files(tmp_path, {"a/subject.py": script, "a/models/linear.py": "class Model: X = 7"})
    (tmp_path / "model.pickle").write_bytes(b"\x80\x04\x8c\rmodels.linear\x94\x8c\x05Model\x94\x93\x94.")
    text = make_entries("a") + 'parameters.model_file = "model.pickle"'
    assert read_signals(run_spec(tmp_path, tape, text, command="backtest")) == {"a": 7}


def test_string_constant_may_name_a_file_whose_read_fails(tmp_path, tape):
    write_files(tmp_path, {"a/subject.py": make_script("PATH = '/proc/self/ns/net'", "7")})
    assert read_signals(run_spec(tmp_path, tape, make_entries("a"), command="backtest")) == {"a": 7}


def test_archive_of_version_1_keeps_the_precedence_of_the_standard_library(tmp_path, tape):
    write_strategy(tmp_path / "a", 7)
    output_directory = run_spec(tmp_path, tape, make_entries("a"), command="backtest")
    files = {"<script>": make_script("import desk.sizes, statistics", "statistics.mean(desk.sizes.X)"),
             "desk/sizes.py": "X = [6, 8]", "statistics.py": "raise ValueError"}
    entries = "".join(f"{name} {len(text)}\n{text}\n" for name, text in files.items())
    (tmp_path / "old.pybuild").write_text("lomond python build, version 1\n" + entries)
    run_program("replay", f"{output_directory}:sim", "--strategy", "a", "--library", tmp_path / "old.pybuild")


def test_archive_of_version_6_replays(tmp_path, tape):
    write_strategy(tmp_path / "a", 7)
    output_directory = run_spec(tmp_path, tape, make_entries("a"), command="backtest")
    entries = [("directory", "/desk"), ("placeholder", "notes"), ("entry", "subject.py"), ("file", "sizes.py"),
               ("content", "X = 7"), ("file", "subject.py"), ("content", make_script("import sizes", "sizes.X"))]
    (tmp_path / "old.pybuild").write_text(
        "lomond build, version 6\n" + "".join(f"{key} {len(value)}\n{value}\n" for key, value in entries))
    run_program("replay", f"{output_directory}:sim", "--strategy", "a", "--library", tmp_path / "old.pybuild")


def test_bundle_has_the_modules_and_replays_another_version_of_them(tmp_path, tape):
    write_strategy(tmp_path / "a", 1)
    output_directory = run_spec(tmp_path, tape, make_entries("a"))
    bundle = tmp_path / "a.bundle"
    run_program("bundle", output_directory, "--strategy", "a", "--output", bundle)
    shutil.rmtree(output_directory)
    command = ("replay", f"{bundle}:live", "--strategy", "a")
    run_program(*command, "--library", tmp_path / "a/subject.py")
    write_strategy(tmp_path / "a", 2)
    run_program(*command)
    run_program(*command, "--library", tmp_path / "a/subject.py", expected_status=1)


def test_traceback_shows_the_archived_source_of_a_module(tmp_path, tape):
    write_files(tmp_path / "a", {"subject.py": make_script("import sizing, token", "sizing.get_size()"), "token.py": "",
                                 "sizing.py": "def get_size():\n    return 100 // 0"})
    output_directory = run_spec(tmp_path, tape, make_entries("a"), expected_status=3)
    summary = (output_directory / "summary.json").read_text()
    assert "sizing.py" in summary and "return 100 // 0" in summary and "sizing.get_size()" in summary


@pytest.mark.parametrize("old, new, expected", [("version 8", "version 9", "version 1"), ("SIZE = 1", "", "damaged")])
def test_invalid_archived_build_is_refused(tmp_path, tape, old, new, expected):
    write_strategy(tmp_path / "a", 1)
    output_directory = run_spec(tmp_path, tape, make_entries("a"), command="backtest")
    [archive] = (output_directory / "builds").iterdir()
    copy = tmp_path / archive.name
    copy.write_text(archive.read_text().replace(old, new))
    result = run_program("replay", f"{output_directory}:sim", "--strategy", "a", "--library", copy, expected_status=2)
    assert expected in result.stderr
