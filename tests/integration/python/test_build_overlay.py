"""A strategy sees its files as a script does, also on a machine that has only the build."""

import json
import os
import shutil

import pytest
from harness import read_summary, run_program, run_spec
from test_python_modules import make_entries, make_script, read_signals, write_files

SPEC = make_entries("a").replace("a/", "home/a/")
HEADER = "import os, pathlib\nDIRECTORY = pathlib.Path(__file__).parent\n"


def run_backtest(directory, tape, name="run", text=SPEC, **options):
    return run_spec(directory, tape, text, name=name, command="backtest", **options)


def write_subject(directory, constructor, expression, files=None):
    """Returns the script's directory."""
    write_files(directory / "home/a", {"subject.py": make_script(HEADER + constructor, expression), **(files or {})})
    return directory / "home/a"


def replay_without_originals(run):
    shutil.rmtree(run.parent / "home")
    shutil.rmtree(run / "unpacked")
    run_program("replay", f"{run}:sim", "--strategy", "a")


@pytest.mark.parametrize("selection", ["[path.read_text() for path in PATHS][-1]", "PATHS[-1].read_text()"])
def test_files_keep_their_order_by_modification_time(tmp_path, small_tape, selection):
    constructor = f"PATHS = sorted(DIRECTORY.glob('lots/*'), key=os.path.getmtime)\nX = int({selection})"
    project = write_subject(tmp_path, constructor, "X", {f"lots/{lot}": str(lot) for lot in (1, 2, 3)})
    for name, time in {"1": 1000, "2": 3000, "3": 2000}.items():
        os.utime(project / "lots" / name, (time, time))
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 2}
    replay_without_originals(run)


def test_callback_sees_the_status_of_the_original_file(tmp_path, small_tape):
    project = write_subject(tmp_path, "", "0", {"lot": "7"})
    os.utime(project / "lot", ns=(1, 1_000_000_007))
    status = (project / "lot").stat()
    write_subject(tmp_path, "FILE = open(DIRECTORY / 'lot')\nPATH = DIRECTORY / 'lot'",
                  f"int((PATH.stat().st_ctime_ns, PATH.stat().st_mode, os.fstat(FILE.fileno()).st_mtime_ns) == "
                  f"{(status.st_ctime_ns, status.st_mode, status.st_mtime_ns)})")
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 1}
    replay_without_originals(run)


@pytest.mark.parametrize("link, target, name", [("lot", "v7/lot", "lot"), ("current", "v7", "current/lot")])
def test_symbolic_link_resolves_to_its_archived_target(tmp_path, small_tape, link, target, name):
    expression = "int(PATH.resolve().parent.name == 'v7') * int(PATH.resolve().read_text())"
    project = write_subject(tmp_path, f"PATH = DIRECTORY / '{name}'\nPATH.read_text()", expression, {"v7/lot": "7"})
    (project / link).symlink_to(target)
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    replay_without_originals(run)


def test_archived_file_can_be_copied_with_its_metadata(tmp_path, small_tape):
    expression = f"int(open(shutil.copy2(DIRECTORY / 'lot', '{tmp_path}/copy')).read())"
    write_subject(tmp_path, "import shutil\n(DIRECTORY / 'lot').read_text()", expression, {"lot": "7"})
    replay_without_originals(run_backtest(tmp_path, small_tape))


CREATE_LOGS = "LOGS = DIRECTORY / 'logs'\nif not LOGS.exists():\n    os.mkdir(LOGS)\n"


@pytest.mark.parametrize("constructor, files", [
    (CREATE_LOGS, {}),
    (CREATE_LOGS, {"logs/old.log": ""}),
    (CREATE_LOGS + "if (LOGS / 'a.csv').exists():\n    os.remove(LOGS / 'a.csv')\nopen(LOGS / 'a.csv', 'w')", {}),
    ("LOGS = DIRECTORY\nIS_NEW = not (LOGS / 'a.csv').exists()\nopen(LOGS / 'a.csv', 'a')", {"a.csv": ""})
], ids=["created", "existing", "replaced_file", "appended_file"])
def test_output_paths_are_not_required(tmp_path, small_tape, constructor, files):
    write_subject(tmp_path, constructor, "(LOGS / 'a.log').write_text('started')", files)
    replay_without_originals(run_backtest(tmp_path, small_tape))


@pytest.mark.parametrize("expression", [
    "(LOGS / 'new.log').exists() or (LOGS / 'new.log').write_text('started')",
    "os.path.exists(LOGS / 'old/new/a.log') + os.path.isdir(LOGS / 'old') + len(os.listdir(LOGS / 'empty'))",
    "os.makedirs(LOGS / 'old/new', exist_ok=True) or (LOGS / 'old/new/a.log').write_text('started')",
], ids=["new_file", "subdirectories", "new_directory"])
def test_path_that_never_existed_is_not_required(tmp_path, small_tape, expression):
    project = write_subject(tmp_path, "LOGS = DIRECTORY / 'logs'", expression, {"logs/old/secret_name.log": ""})
    (project / "logs/empty").mkdir()
    run = run_backtest(tmp_path, small_tape)
    assert b"secret_name" not in next(run.glob("builds/*")).read_bytes()
    replay_without_originals(run)


def test_optional_file_in_an_unreachable_directory_is_missing(tmp_path, small_tape):
    write_subject(tmp_path, "X = 7 + (DIRECTORY / 'override.json').exists()", "X")
    run = run_backtest(tmp_path, small_tape)
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    (tmp_path / "home").chmod(0)
    result = run_program("replay", f"{run}:sim", "--strategy", "a", prefix=prefix, expected_status=None)
    (tmp_path / "home").chmod(0o755)
    assert result.returncode == 0, result


def test_every_process_can_delete_a_listed_file(tmp_path, small_tape):
    constructor = ("import time\nfor path in DIRECTORY.glob('*.log'): path.unlink()\n"
                   "open(DIRECTORY / f'{time.monotonic_ns()}.log', 'w')")
    write_subject(tmp_path, constructor, "1")
    run_program("replay", f"{run_backtest(tmp_path, small_tape)}:sim", "--strategy", "a")


def test_created_directory_hides_no_missing_file(tmp_path, small_tape):
    expression = "(DIRECTORY / 'data/a.log').write_text('.') + (DIRECTORY / 'data/lot').exists()"
    project = write_subject(tmp_path, "", expression, {"data/lot": "7"})
    run = run_backtest(tmp_path, small_tape)
    shutil.rmtree(project / "data")
    for _ in range(2):
        assert "data/lot existed" in run_program("replay", f"{run}:sim", "--strategy", "a", expected_status=3).stderr


def test_missing_directory_of_a_child_halts_the_strategy(tmp_path, small_tape):
    """subprocess changes the directory in a child of vfork."""
    constructor = """import shutil, subprocess
def run_child():
    subprocess.run(['rm', '-rf', DIRECTORY / 'tools'])
    return subprocess.run(['true'], cwd=DIRECTORY / 'tools/current').returncode + os.path.exists(__file__)"""
    project = write_subject(tmp_path, constructor, "run_child()", {"tools/v1/lot": ""})
    (project / "tools/current").symlink_to("v1")
    run = run_backtest(tmp_path, small_tape, expected_status=3)
    assert "tools existed when the run started" in json.dumps(read_summary(run))


def test_database_that_the_constructor_updates_is_required(tmp_path, small_tape):
    constructor = "PATH = DIRECTORY / 'lots.db'\nX = int(open(PATH, 'r+').read()) if PATH.exists() else 1"
    project = write_subject(tmp_path, constructor, "X", {"lots.db": "7"})
    run = run_backtest(tmp_path, small_tape)
    (project / "lots.db").unlink()
    assert "lots.db existed" in run_program("replay", f"{run}:sim", "--strategy", "a", expected_status=3).stderr


def test_missing_file_is_no_crash_of_the_strategy(tmp_path, small_tape):
    project = write_subject(tmp_path, "", "int((DIRECTORY / 'lot').read_text())", {"lot": "7"})
    with open(project / "subject.py", "a") as script:
        script.write("    def on_book_update(self, context, event):\n"
                     "        context.submit_order(event.instrument_id, lomond.Side.BUY, 10_000, 1)\n")
    runs = [run_backtest(tmp_path, small_tape, f"run{delay}", f'{SPEC}environment.report_delay = "{delay}ms"')
            for delay in (1, 200)]
    (project / "lot").unlink()
    result = run_program("diff", f"{runs[0]}:sim", f"{runs[1]}:sim", "--json", expected_status=None)
    assert [strategy["verdict"] for strategy in json.loads(result.stdout)["strategies"]] == ["incomplete"]
    assert b"lot existed when the run started" in result.stdout


def test_working_directory_can_be_a_missing_directory_of_the_build(tmp_path, small_tape):
    constructor = ("import sys\nos.chdir(DIRECTORY)\nsys.path.append('lib')\nimport sizes\n"
                   "X = int(open('lot').read()) * sizes.X")
    expression = ("os.makedirs('logs', exist_ok=True) or "
                  "open('logs/a', 'w').write('.') * X * (DIRECTORY == pathlib.Path.cwd())")
    project = write_subject(tmp_path, constructor, expression, {"lot": "7", "lib/sizes.py": "X = 2"})
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 14}
    replay_without_originals(run)
    assert (project / "logs/a").exists()


@pytest.mark.parametrize("files", [{}, {"state": "1"}], ids=["cache", "state"])
def test_only_the_strategys_own_writes_keep_the_stored_build(tmp_path, small_tape, files):
    constructor = "X = [path.read_text() for path in map(DIRECTORY.joinpath, ['state', 'lot', 'new']) if path.exists()]"
    project = write_subject(tmp_path, constructor, "(DIRECTORY / 'state').write_text('2')", {"lot": "7", **files})
    summary = read_summary(run_backtest(tmp_path, small_tape))
    assert read_summary(run_backtest(tmp_path, small_tape)) == summary
    for name in ("new", "lot"):
        (project / name).write_text("8")
        result = run_program("backtest", tmp_path / "run.toml", "--output", tmp_path / "run", expected_status=2)
        assert f"'a' has another build than when the run started: {project / name} " in result.stderr


def test_unnamed_temporary_file_hides_no_edit(tmp_path, small_tape):
    project = write_subject(tmp_path, "import tempfile\nX = (DIRECTORY / 'lot').read_text()",
                            "tempfile.TemporaryFile(dir=DIRECTORY).write(b'.')", {"lot": "7"})
    run_backtest(tmp_path, small_tape)
    (project / "lot").write_text("8")
    run_backtest(tmp_path, small_tape, expected_status=2)


@pytest.mark.parametrize("last_line", ["X = CACHE.read_text()", "else: X = CACHE.read_text()"])
def test_refreshed_cache_allows_the_command(tmp_path, small_tape, last_line):
    constructor = ("CACHE, SOURCE = DIRECTORY / 'cache', DIRECTORY / 'lot'\n"
                   "if CACHE.stat().st_mtime < SOURCE.stat().st_mtime: CACHE.write_text(SOURCE.read_text())\n")
    project = write_subject(tmp_path, constructor + last_line, "1", {"lot": "7", "cache": "1"})
    for time, name in enumerate(["cache", "lot"]):
        os.utime(project / name, (time, time))
    for _ in range(2):
        run_backtest(tmp_path, small_tape)
    (project / "lot").write_text("8")
    os.utime(project / "cache", (0, 0))
    run_backtest(tmp_path, small_tape, expected_status=2)


def test_cache_that_its_time_made_stale_is_in_the_build(tmp_path, small_tape):
    constructor = ("CACHE, SOURCE = DIRECTORY / 'cache', DIRECTORY / 'lot'\n"
                   "if CACHE.stat().st_mtime >= SOURCE.stat().st_mtime: X = int(CACHE.read_text())\n"
                   "else: X = int(SOURCE.read_text()); CACHE.write_text(str(X))")
    project = write_subject(tmp_path, constructor, "X", {"lot": "7", "cache": "1"})
    for time, name in enumerate(["cache", "lot"]):
        os.utime(project / name, (time, time))
    run = run_backtest(tmp_path, small_tape)
    (project / "cache").write_text("8")
    run_program("replay", f"{run}:sim", "--strategy", "a")


def test_diff_names_another_order_of_modification_times(tmp_path, small_tape):
    constructor = "X = [int(path.read_text()) for path in sorted(DIRECTORY.glob('lots/*'), key=os.path.getmtime)][0]"
    project = write_subject(tmp_path, constructor, "X", {"lots/1": "1", "lots/2": "2"})
    runs = []
    for time, name in ((2000, "1"), (1000, "2")):
        os.utime(project / "lots" / name, (time, time))
        runs.append(run_backtest(tmp_path, small_tape, f"run{name}"))
    output = run_program("diff", f"{runs[0]}:sim", f"{runs[1]}:sim", "--json", expected_status=1).stdout
    assert b"the times of the build's data files" in output and b"nondeterministic" not in output


def test_diff_with_another_program_does_not_assert_a_changed_package(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    write_subject(tmp_path, "import desk", "desk.X")
    runs = []
    for size, planted_bug in enumerate((None, "wrong_fill_price")):  # It only selects the other program.
        write_files(tmp_path, {"site-packages/desk.py": f"X = {size}"})
        runs.append(run_backtest(tmp_path, small_tape, f"run{size}", planted_bug=planted_bug))
    output = run_program("diff", f"{runs[0]}:sim", f"{runs[1]}:sim", "--json", expected_status=None).stdout
    assert b"possibly installed package 'desk'" in output


def test_restored_package_with_generated_code_allows_the_command(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    package = tmp_path / "site-packages/grammar"
    write_files(package, {"__init__.py": "", "rules.py": "X = 1"})
    write_subject(tmp_path, "import grammar", "1")
    run_backtest(tmp_path, small_tape)
    write_files(package, {"table.py": "", "later_table.py": ""})
    for time, name in enumerate(["__init__.py", "table.py", "rules.py", "later_table.py"]):
        os.utime(package / name, (time, time))
    run_backtest(tmp_path, small_tape)
    (package / "rules.py").write_text("X = 2")
    run_backtest(tmp_path, small_tape, expected_status=2)
