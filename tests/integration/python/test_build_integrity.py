"""A strategy runs only the code that its run has recorded, and other code is never blamed on it."""

import os
import shutil
import zipfile

import pytest
from harness import read_verdicts, run_program, run_spec, write_spec
from test_python_modules import list_builds, make_entries, make_script, read_signals, write_files, write_strategy

SPEC = make_entries("a")
DATA_READER = make_script("import pathlib\nPATHS = pathlib.Path(__file__).parent.glob('data/*.txt')\n"
                          "X = sum(int(path.read_text()) for path in PATHS)", "X")


def run_backtest(directory, tape, name="run", text=SPEC, **options):
    return run_spec(directory, tape, text, name=name, command="backtest", **options)


def run_replay(output_directory, expected_status=0):
    return run_program("replay", f"{output_directory}:sim", "--strategy", "a", expected_status=expected_status)


@pytest.mark.parametrize("is_archive", [False, True])
def test_damaged_build_is_reported_as_damage(tmp_path, small_tape, is_archive):
    write_strategy(tmp_path / "a", 1)
    if not is_archive:
        write_files(tmp_path, {"a/subject.py": make_script("SIZE = 1", "SIZE")})
    run = run_backtest(tmp_path, small_tape)
    slow_run = run_backtest(tmp_path, small_tape, "slow", SPEC + 'environment.feed_delay = "5ms"')
    [build] = (run / "builds").iterdir()
    build.write_text(build.read_text().replace("SIZE = 1", "SIZE = 5"))
    assert b"is damaged" in run_program("verify", run, expected_status=1).stdout
    assert "is damaged" in run_replay(run, expected_status=3).stderr
    run_program("bundle", run, "--strategy", "a", "--output", tmp_path / "a.bundle", expected_status=3)
    assert b"is damaged" in run_program("diff", f"{run}:sim", f"{slow_run}:sim", "--json", expected_status=3).stdout


def test_damaged_unpacked_files_are_restored(tmp_path, small_tape):
    write_files(tmp_path / "a", {"subject.py": DATA_READER, "data/first.txt": "3", "data/second.txt": "4"})
    run = run_backtest(tmp_path, small_tape)
    paths = list(run.glob("unpacked/**/data/*.txt"))
    assert paths
    for path in paths:
        path.unlink()
        if path.name == "first.txt":
            path.write_text("9")
    run_replay(run)


@pytest.mark.parametrize("subdirectory", ["", "lib/"])
def test_imported_zip_file_is_part_of_the_build(tmp_path, small_tape, monkeypatch, subdirectory):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/desk.zip/{subdirectory}")
    write_files(tmp_path, {"a/subject.py": make_script("import desk", "desk.SIZE")})
    runs = []
    for size in (1, 2):
        with zipfile.ZipFile(tmp_path / "desk.zip", "w") as archive:
            archive.writestr(f"{subdirectory}desk.py", f"SIZE = {size}")
        runs.append(run_backtest(tmp_path, small_tape, f"run{size}"))
    assert list_builds(runs[0]) != list_builds(runs[1])
    run_replay(runs[0])
    (tmp_path / "desk.zip").unlink()
    monkeypatch.delenv("PYTHONPATH")
    run_replay(runs[1])


def test_changed_installed_package_is_named(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    write_files(tmp_path, {"a/subject.py": make_script("import desk.sizes", "desk.sizes.X")})
    runs = []
    for size in (1, 2):
        write_files(tmp_path / "site-packages", {"desk/__init__.py": "", "desk/sizes.py": f"X = {size}"})
        runs.append(run_backtest(tmp_path, small_tape, f"run{size}"))
    output = run_program("diff", f"{runs[0]}:sim", f"{runs[1]}:sim", "--json", expected_status=1).stdout
    assert b"installed package 'desk'" in output and b"nondeterministic" not in output
    assert b"installed package 'desk'" in run_replay(runs[0], expected_status=1).stdout
    result = run_program("backtest", tmp_path / "run1.toml", "--output", runs[0], expected_status=2)
    assert "installed package 'desk'" in result.stderr


@pytest.mark.parametrize("package", ["desk", "firm.desk"])
def test_package_of_a_callback_is_recorded(tmp_path, small_tape, monkeypatch, package):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    package_directory = tmp_path / "site-packages" / package.replace(".", "/")
    write_files(package_directory, {"__init__.py": "X = 1"})
    write_files(tmp_path / "a", {"subject.py": make_script("from own import sizes", "sizes.get_size()"),
                                 "own/sizes.py": "def get_size():\n    from .lots import X\n    return X",
                                 "own/lots.py": f"from {package} import X"})
    run = run_backtest(tmp_path, small_tape)
    run_backtest(tmp_path, small_tape)
    write_files(package_directory, {"__init__.py": "X = 2"})
    result = run_program("backtest", tmp_path / "run.toml", "--output", run, expected_status=2)
    assert f"installed package '{package}'" in result.stderr
    shutil.rmtree(package_directory)
    result = run_replay(run, expected_status=None)
    assert f"'{package}', with which the run started, is not installed" in result.stdout.decode() + result.stderr


def test_package_without_a_record_may_generate_code(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    package = tmp_path / "site-packages/grammar"
    write_files(package, {"__init__.py": "", "rules.py": "X = 1"})
    expression = f"pathlib.Path('{package}/table.py').write_text('X = 1')"
    write_files(tmp_path, {"a/subject.py": make_script("import grammar, pathlib", expression)})
    for _ in range(2):
        assert read_verdicts(run_spec(tmp_path, small_tape, SPEC)) == {"a": ("identical", "identical")}
    (package / "rules.py").write_text("X = 2")
    run_spec(tmp_path, small_tape, SPEC, expected_status=2)
    (package / "rules.py").unlink()
    run_spec(tmp_path, small_tape, SPEC, expected_status=2)


@pytest.mark.parametrize("worker_files", [{"desk.py": "X = 2"}, {"other.py": ""}], ids=["changed", "missing"])
def test_worker_with_another_installed_package_seals_nothing(tmp_path, small_tape, worker_files):
    imports = ("import sys\nIS_LIVE = open('/proc/self/comm').read().strip() == 'lomond-live'\n"
               f"sys.path.append('{tmp_path}/%s/site-packages' % ('worker' if IS_LIVE else 'launcher'))\nimport desk")
    write_files(tmp_path, {"a/subject.py": make_script(imports, "desk.X"), "launcher/site-packages/desk.py": "X = 1"})
    write_files(tmp_path / "worker/site-packages", worker_files)
    run = run_spec(tmp_path, small_tape, SPEC, expected_status=3)
    assert any("package 'desk'" in path.read_text() for path in (run / "logs").rglob("*.log"))
    shutil.copytree(tmp_path / "launcher", tmp_path / "worker", dirs_exist_ok=True)
    assert read_verdicts(run_spec(tmp_path, small_tape, SPEC)) == {"a": ("identical", "identical")}


# The workers do not get the launcher's packages.
SELECT_PACKAGES = """import multiprocessing, sys
IS_CHECK = 'internal-check' in open('/proc/self/cmdline').read()
sys.path.append('{directory}/%s/site-packages' % ('launcher' if IS_CHECK else 'worker'))
def get_size():
    try:
        from {package} import X
    except Exception:
        return 0
    return X
def get_size_in_child():
    with multiprocessing.Pool(1) as pool:
        return pool.apply(get_size)
"""


def test_unexecuted_import_needs_no_package(tmp_path, small_tape):
    imports = SELECT_PACKAGES.format(directory=tmp_path, package="desk") + "if __name__ == '__main__':\n    import plot"
    write_files(tmp_path, {"a/subject.py": make_script(imports, "1"), "launcher/site-packages/desk.py": "X = 1",
                           "launcher/site-packages/plot.py": "X = 1", "worker/site-packages/plot.py": "X = 2"})
    assert read_verdicts(run_spec(tmp_path, small_tape, SPEC)) == {"a": ("identical", "identical")}


@pytest.mark.parametrize("package, expression", [("firm.desk", "get_size()"), ("desk", "get_size_in_child()")])
def test_callback_that_imports_a_missing_package_seals_nothing(tmp_path, small_tape, package, expression):
    imports = SELECT_PACKAGES.format(directory=tmp_path, package=package)
    write_files(tmp_path, {"a/subject.py": make_script(imports, expression),
                           f"launcher/site-packages/{package.replace('.', '/')}.py": "X = 1"})
    spec, run = write_spec(tmp_path, small_tape, SPEC)
    errors = run_program("backtest", spec, "--output", run, expected_status=3).stderr
    assert f"cannot run: the worker ended with exit status 3: the package '{package}'" in errors


def write_data_package(directory, lot, digest):
    write_files(directory / "site-packages", {
        "desk/__init__.py": "import pathlib\nPATH = pathlib.Path(__path__[0], 'lot.txt')", "desk/lot.txt": lot,
        "desk-1.dist-info/RECORD": f"desk/__init__.py,sha256=code,1\ndesk/lot.txt,sha256={digest},3\n"})


def test_upgrade_of_only_package_data_refuses_the_command(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    write_files(tmp_path, {"a/subject.py": make_script("import desk", "1")})
    write_data_package(tmp_path, "100", "old")
    run = run_backtest(tmp_path, small_tape)
    write_data_package(tmp_path, "200", "new")
    result = run_program("backtest", tmp_path / "run.toml", "--output", run, expected_status=2)
    assert "installed package 'desk'" in result.stderr


def test_changed_package_data_refuses_the_command(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    package = tmp_path / "site-packages/desk"
    write_files(package, {"__init__.py": "LOT = open(__path__[0] + '/lot.txt').read()", "lot.txt": "100"})
    write_files(tmp_path, {"a/subject.py": make_script("import desk", "1")})
    run = run_backtest(tmp_path, small_tape)
    (package / "lot.txt").write_text("200")
    result = run_program("backtest", tmp_path / "run.toml", "--output", run, expected_status=2)
    assert "desk/lot.txt has changed" in result.stderr
    (package / "lot.txt").write_text("100")
    run_backtest(tmp_path, small_tape)


def test_diff_with_another_program_does_not_assert_a_changed_package(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    write_files(tmp_path, {"a/subject.py": make_script("import desk", "desk.X")})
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
    write_files(tmp_path, {"a/subject.py": make_script("import grammar", "1")})
    run_backtest(tmp_path, small_tape)
    write_files(package, {"table.py": "", "later_table.py": ""})
    for time, name in enumerate(["__init__.py", "table.py", "rules.py", "later_table.py"]):
        os.utime(package / name, (time, time))
    run_backtest(tmp_path, small_tape)
    (package / "rules.py").write_text("X = 2")
    run_backtest(tmp_path, small_tape, expected_status=2)


# The first `count` constructions run `failure` before they read their data.
FAILING_READER = """import os, pathlib, signal
MARKERS = pathlib.Path("{directory}/markers")
if len(os.listdir(MARKERS)) < {count}:
    (MARKERS / str(os.getpid())).touch()
    {failure}
X = int(pathlib.Path(__file__).with_name("lot.txt").read_text())"""


def write_failing_reader(directory, count, failure):
    """Returns a spec with that strategy and a correct one. The markers are not near the code."""
    (directory / "markers").mkdir()
    script = make_script(FAILING_READER.format(directory=directory, count=count, failure=failure), "X")
    write_files(directory / "project/a", {"subject.py": script, "lot.txt": "7"})
    return SPEC.replace("a/", "project/a/") + '[[strategy]]\ntype = "observer"\n'


@pytest.mark.parametrize("count, failure", [(3, "os.kill(os.getpid(), signal.SIGKILL)"), (1, "os.abort()")])
def test_interrupted_constructor_check_is_repeated(tmp_path, small_tape, count, failure):
    run = run_backtest(tmp_path, small_tape, text=write_failing_reader(tmp_path, count, failure))
    (tmp_path / "project/a/lot.txt").write_text("8")
    run_replay(run)


@pytest.mark.parametrize("count, failure, expected_status", [(2, "os.abort()", 0), (1, "raise ConnectionError()", 3)])
def test_failed_first_check_does_not_refuse_the_command(tmp_path, small_tape, count, failure, expected_status):
    text = write_failing_reader(tmp_path, count, failure).replace('.py"\n', '.py"\nfiles = ["project/a/lot.txt"]\n')
    for _ in range(2):
        run_spec(tmp_path, small_tape, text, command="backtest", expected_status=expected_status)
    with open(tmp_path / "project/a/subject.py", "a") as script:
        script.write("# Edited")
    run_spec(tmp_path, small_tape, text, command="backtest", expected_status=2)


def test_output_directory_exposes_no_file_beside_the_strategy(tmp_path, small_tape):
    project = tmp_path / "project"
    write_files(project, {"a/subject.py": DATA_READER, "a/data/size.txt": "7", "a/secret": "password",
                          "other/.env": "password"})
    (project / "a/link").symlink_to(project / "other")
    run = run_backtest(tmp_path, small_tape, text=SPEC.replace("a/", "project/a/"))
    assert read_signals(run) == {"a": 7}
    copy = shutil.copytree(run, tmp_path / "copy", symlinks=False)
    assert not [path for path in copy.rglob("*") if path.is_file() and path.read_bytes() == b"password"]
