"""A strategy runs in a private copy of its snapshot, where its files behave as for a script."""

import json
import os
import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest
from harness import PROGRAM, export_rows, read_summary, read_verdicts, run_program, run_spec
from test_python_modules import make_entries, make_script, read_signals, write_files

SPEC = make_entries("a").replace("a/", "home/a/")
HEADER = "import os, pathlib, shutil, subprocess\nDIRECTORY = pathlib.Path(__file__).parent\n"
IDENTICAL = {"a": ("identical", "identical")}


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


def read_outputs(run):
    return {str(path.relative_to(run / "work")): path.read_text() for path in run.glob("work/**/*") if path.is_file()}


# Each has a constructor, an expression of on_start that gives 7, and the files beside the script.
READERS = {
    "child_process": ("X = int(subprocess.check_output(['cat', DIRECTORY / 'lot']))", "X", {"lot": "7"}),
    "shell_script": ("X = int(subprocess.check_output(['sh', DIRECTORY / 'tool']))", "X", {"tool": "echo 7"}),
    "thread": ("import concurrent.futures as futures\nX = futures.ThreadPoolExecutor().submit("
               "(DIRECTORY / 'lot').read_text).result()", "int(X)", {"lot": "7"}),
    "chdir": ("import sys\nos.chdir(DIRECTORY)\nsys.path.append('lib')\nimport sizes\nX = int(open('lot').read())",
              "X + sizes.X", {"lot": "5", "lib/sizes.py": "X = 2"}),
    "sibling_directory": ("X = int((DIRECTORY.parent / 'data/lot').read_text())", "X", {"../data/lot": "7"}),
    "update": ("FILE = open(DIRECTORY / 'lot', 'r+')", "int(FILE.read())", {"lot": "7"}),
    "large_file": ("PATH = DIRECTORY / 'lot'\nopen(PATH).close()", "int(PATH.read_text()[-1])", {"lot": "7" * 2**24}),
    "copy": ("(DIRECTORY / 'lot').read_text()", "int(open(shutil.copy2(DIRECTORY / 'lot', 'copy')).read())",
             {"lot": "7"}),
    "any_characters": ("X = int(next(DIRECTORY.glob('a*/*')).read_text())", "X", {"a $ORIGIN:\né/\"b' *": "7"}),
    "listed_names": ("X = len(list(DIRECTORY.rglob('*.csv')))", "X + 5", {"a.csv": "1", "b/c/d.csv": "2"}),
    "names_in_a_callback": ("", "len(list(DIRECTORY.rglob('*.csv'))) + (DIRECTORY / 'b/c/d.csv').stat().st_size",
                            {"a.csv": "1", "b/c/d.csv": "12345"}),
    "missing_file": ("", "7 + (DIRECTORY / 'logs/new.log').exists()", {"logs/old.log": "1"}),
    "created_directory": ("os.makedirs(DIRECTORY / 'logs', exist_ok=True)",
                          "(DIRECTORY / 'logs/a.log').write_text('started')", {}),
    "generated_file": ("PATH = DIRECTORY / 'table'\nif not PATH.exists(): PATH.write_text('7')",
                       "int(PATH.read_text())", {}),
    "existing_output": ("", "(DIRECTORY / 'logs/a.log').write_text('started')", {"logs/a.log": "earlier"}),
}


@pytest.mark.parametrize("name", READERS)
def test_strategy_replays_without_its_original_files(tmp_path, small_tape, name):
    write_subject(tmp_path, *READERS[name])
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    replay_without_originals(run)


def test_relative_path_starts_at_the_directory_of_the_command(tmp_path, small_tape):
    write_files(tmp_path, {"home/a/subject.py": make_script("X = int(open('data/lot').read())", "X"),
                           "home/data/lot": "7"})
    run = run_backtest(tmp_path, small_tape, cwd=tmp_path / "home")
    assert read_signals(run) == {"a": 7}
    replay_without_originals(run)


@pytest.mark.parametrize("selection", ["[path.read_text() for path in PATHS][-1]", "PATHS[-1].read_text()"])
def test_files_keep_their_order_by_modification_time(tmp_path, small_tape, selection):
    constructor = f"PATHS = sorted(DIRECTORY.glob('lots/*'), key=os.path.getmtime)\nX = int({selection})"
    project = write_subject(tmp_path, constructor, "X", {f"lots/{lot}": str(lot) for lot in (1, 2, 3)})
    for name, time in {"1": 1000, "2": 3000, "3": 2000}.items():
        os.utime(project / "lots" / name, (time, time))
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 2}
    replay_without_originals(run)


@pytest.mark.parametrize("link, target, name", [("lot", "v7/lot", "lot"), ("current", "v7", "current/lot")])
@pytest.mark.parametrize("is_absolute", [False, True])
def test_symbolic_link_resolves_to_its_archived_target(tmp_path, small_tape, link, target, name, is_absolute):
    expression = "int(PATH.resolve().parent.name == 'v7') * int(PATH.resolve().read_text())"
    project = write_subject(tmp_path, f"PATH = DIRECTORY / '{name}'\nPATH.read_text()", expression, {"v7/lot": "7"})
    (project / link).symlink_to(project / target if is_absolute else target)
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    replay_without_originals(run)


@pytest.mark.parametrize("uri", ["file:{}", "file:{}?mode=ro"])
def test_database_has_the_rows_of_its_write_ahead_log(tmp_path, small_tape, uri):
    project = write_subject(tmp_path, f"import sqlite3\nDATABASE = sqlite3.connect('{uri}'.format(DIRECTORY / 'a.db'), "
                            "uri=True)\nX = DATABASE.execute('select sum(lot) from lots').fetchone()[0]", "X")
    with closing(sqlite3.connect(project / "a.db", isolation_level=None)) as writer:
        writer.executescript("pragma journal_mode = wal; create table lots(lot); insert into lots values (3);"
                             "pragma wal_checkpoint(truncate); insert into lots values (4);")
        run = run_spec(tmp_path, small_tape, SPEC)
        assert read_signals(run) == {"a": 7} and read_verdicts(run) == IDENTICAL
        run_spec(tmp_path, small_tape, SPEC)
        writer.execute("insert into lots values (5)")
        result = run_program("run", tmp_path / "run.toml", "--output", run, expected_status=2)
        assert f"{project}/a.db-wal is new, changed" in result.stderr
    replay_without_originals(run)


@pytest.mark.parametrize("path", ["'trades.csv'", "DIRECTORY / 'trades.csv'"])
@pytest.mark.parametrize("files", [{}, {"trades.csv": "earlier\n"}], ids=["new", "existing"])
def test_each_process_keeps_only_its_own_outputs(tmp_path, small_tape, path, files):
    project = write_subject(tmp_path, "(DIRECTORY / 'lot').read_text()", f"open({path}, 'a').write('row')",
                            {"lot": "7", "notes.txt": "unread", **files})
    run = run_spec(tmp_path, small_tape, SPEC, cwd=project)
    assert read_outputs(run) == {f"{name}/a/trades.csv": "row" for name in ("sim", "live", "replay")}
    assert {path.name: path.read_text() for path in project.glob("*.csv")} == files


def test_script_without_other_files_writes_to_its_own_directory(tmp_path, small_tape):
    write_files(tmp_path, {"home/a/subject.py": make_script("", "open('trades.csv', 'a').write('row')")})
    assert read_outputs(run_backtest(tmp_path, small_tape, cwd=tmp_path)) == {"sim/a/trades.csv": "row"}
    assert not (tmp_path / "trades.csv").exists()


@pytest.mark.parametrize("expression, expected_content", [
    ("(PATH.unlink(), PATH.write_text('new'))[1]", "new"), ("PATH.write_text('new')", "new"),
    ("os.system(f'echo new >> {PATH}')", "7" * 2**24 + "new\n"),
    ("open(LINK, 'r+').write('8')", "8" + "7" * (2**24 - 1))],
    ids=["replace", "truncate", "append", "update"])
def test_write_to_a_large_file_reaches_no_other_process(tmp_path, small_tape, expression, expected_content):
    constructor = "PATH, LINK = DIRECTORY / 'model', DIRECTORY / 'current'\nassert LINK.read_text() == '7' * 2**24"
    project = write_subject(tmp_path, constructor, expression, {"model": "7" * 2**24})
    (project / "current").symlink_to("model")
    run = run_spec(tmp_path, small_tape, SPEC)
    is_expected = read_outputs(run) == {f"{path}/a/model": expected_content for path in ("sim", "live", "replay")}
    assert is_expected and read_verdicts(run) == IDENTICAL


def test_directory_of_a_running_process_stays_intact(tmp_path, small_tape):
    """The child of a killed process stands in for a session that continues while its successor starts."""
    write_subject(tmp_path, f"""import time
(DIRECTORY / 'lot').read_text()
def get_size():
    if not os.path.exists('{tmp_path}/killed'):
        pathlib.Path('{tmp_path}/killed').write_text(str(DIRECTORY))
        if os.fork() == 0:
            time.sleep(600)
        os.kill(os.getpid(), 9)
    first_directory = pathlib.Path(open('{tmp_path}/killed').read())
    return int((first_directory / 'lot').read_text()) * (first_directory != DIRECTORY)""", "get_size()", {"lot": "7"})
    assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": 7}


OPTIONAL_READER = """def read_lot(path):
    try:
        return int(open(path).read())
    except (OSError, ValueError):
        return 1"""


@pytest.mark.parametrize("expression", [
    "int((DIRECTORY / 'data/lot').read_text())", "read_lot(DIRECTORY / 'data/lot')", "read_lot('a/data/lot')",
    "(read_lot(DIRECTORY / 'data/lot'), os.unlink(DIRECTORY / 'data/lot'))[0]",
    "sum(map(read_lot, DIRECTORY.glob('*/l*')))", "int(subprocess.check_output(['cat', DIRECTORY / 'data/lot']))"])
def test_read_of_an_omitted_neighbour_names_the_line_to_add(tmp_path, small_tape, expression):
    project = write_subject(tmp_path, OPTIONAL_READER, expression, {"data/lot": "7"})
    run = run_spec(tmp_path, small_tape, SPEC, expected_status=3, cwd=project.parent)
    line = f'files = ["{project}/data/lot"]'
    assert line in read_summary(run)["strategies"][0]["live"]["halt"]["reason"]
    for index, text in enumerate([line, 'files = ["home/a/data"]', 'files = ["home/*/data/l*"]']):
        run = run_backtest(tmp_path, small_tape, f"declared{index}", SPEC + text, cwd=project.parent)
        assert read_signals(run) == {"a": 7}
    replay_without_originals(run)


def test_read_of_an_omitted_neighbour_is_noticed_without_access_times(tmp_path, small_tape, user_namespaces):
    write_subject(tmp_path, OPTIONAL_READER, "read_lot(DIRECTORY / 'lot')", {"lot": "7", "unread": "8"})
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-ec", 'mount --bind -o noatime "$0" "$0"; exec "$@"',
              tmp_path]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        prefix.remove("--map-root-user")  # A user namespace may not change that option.
    if subprocess.run([*prefix, "true"]).returncode != 0 or b"tmpfs" in subprocess.check_output(["df", "-T", tmp_path]):
        pytest.skip("this needs a disk file system and the privilege to mount it with noatime")
    run = run_backtest(tmp_path, small_tape, expected_status=3, prefix=prefix)
    assert "home/a/lot, which its snapshot lacks" in json.dumps(read_summary(run))


def test_directory_with_too_many_names_gets_a_warning(tmp_path, small_tape):
    write_subject(tmp_path, "", "(DIRECTORY / 'lots' / str(7)).exists()", {f"lots/{lot}": "" for lot in range(1001)})
    (tmp_path / "run.toml").write_text(f'tape = "{small_tape}"\n{SPEC}')
    result = run_program("backtest", tmp_path / "run.toml", "--output", tmp_path / "run")
    assert f'files = ["{tmp_path}/home/a/lots"]' in result.stderr


def test_glob_without_a_match_is_refused(tmp_path, small_tape):
    write_subject(tmp_path, "", "7")
    (tmp_path / "run.toml").write_text(f'tape = "{small_tape}"\n{SPEC}files = ["home/*.csv"]')
    result = run_program("backtest", tmp_path / "run.toml", "--output", tmp_path / "run", expected_status=2)
    assert "no file matches" in result.stderr


def test_snapshot_has_no_content_that_nothing_read(tmp_path, small_tape):
    write_subject(tmp_path, "X = sum(path.stat().st_size for path in DIRECTORY.iterdir())", "X", {"key": "password"})
    run = run_backtest(tmp_path, small_tape)
    assert not [path for path in run.rglob("*") if path.is_file() and b"password" in path.read_bytes()]


STATE_READER = "STATE = DIRECTORY / 'state'\nX = STATE.read_text() if STATE.exists() else ''\n"
OWN_WRITES = {
    "callback": (STATE_READER, "STATE.write_text('2')"),
    "helper_program": (STATE_READER, "os.system(f'echo 2 > {STATE}')"),
    "link": (STATE_READER, "(os.unlink(STATE), os.link(DIRECTORY / 'lot', STATE), 1)[2]"),
    "counter": (STATE_READER + "STATE.write_text(X + '.')", "1"),
    "cache": ("import time\nCACHE = DIRECTORY / 'cache'\nif CACHE.exists(): CACHE.read_text()\n"
              "else: CACHE.write_text((DIRECTORY / 'state').read_text() + str(time.monotonic_ns()))", "1"),
}


@pytest.mark.parametrize("name", OWN_WRITES)
def test_only_an_edit_refuses_the_repeated_command(tmp_path, small_tape, name):
    constructor, expression = OWN_WRITES[name]
    project = write_subject(tmp_path, f"{constructor}\n(DIRECTORY / 'lot').read_text()\n"
                            "[path.read_text() for path in DIRECTORY.glob('new')]", expression,
                            {"state": "1", "lot": "7"})
    for _ in range(3):
        run_backtest(tmp_path, small_tape)
        (project / "cache").unlink(missing_ok=True)
    for file_name in ("new", "lot"):
        (project / file_name).write_text("8")
        result = run_program("backtest", tmp_path / "run.toml", "--output", tmp_path / "run", expected_status=2)
        assert f"'a' has another build than when the run started: {project / file_name} " in result.stderr


def test_edit_of_the_source_of_a_cache_refuses_the_command(tmp_path, small_tape):
    project = write_subject(tmp_path, *OWN_WRITES["cache"], {"state": "1"})
    run_backtest(tmp_path, small_tape)
    (project / "state").write_text("2")
    run_backtest(tmp_path, small_tape, expected_status=2)


def test_edit_behind_a_recreated_link_refuses_the_command(tmp_path, small_tape):
    constructor = "LINK = DIRECTORY / 'current'\nLINK.unlink()\nLINK.symlink_to('lot')\nX = int(LINK.read_text())"
    project = write_subject(tmp_path, constructor, "X", {"lot": "7"})
    (project / "current").symlink_to("lot")
    for _ in range(2):
        assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": 7}
    (project / "lot").write_text("8")
    run_backtest(tmp_path, small_tape, expected_status=2)


def test_edit_during_a_run_reaches_no_process(tmp_path, small_tape):
    project = write_subject(tmp_path, f"""FILE = open(DIRECTORY / 'lot', 'r+')
def get_size():
    if open('/proc/self/comm').read() == 'lomond-live\\n' and not os.path.exists('{tmp_path}/killed'):
        open('{tmp_path}/killed', 'w').close()
        pathlib.Path('{tmp_path}/editor').write_text('8')
        os.kill(os.getpid(), 9)
    return int(FILE.read())""", "get_size()", {"lot": "7"})
    (tmp_path / "editor").hardlink_to(project / "lot")  # The strategy's write to the file's own path would be private.
    run = run_spec(tmp_path, small_tape, SPEC)
    assert (project / "lot").read_text() == "8" and read_verdicts(run) == IDENTICAL
    assert [row["value"] for row in export_rows(run, "live", "outputs")] == [7] and read_outputs(run) == {}


def test_diff_names_another_order_of_modification_times(tmp_path, small_tape):
    constructor = "X = [int(path.read_text()) for path in sorted(DIRECTORY.glob('lots/*'), key=os.path.getmtime)][0]"
    project = write_subject(tmp_path, constructor, "X", {"lots/1": "1", "lots/2": "2"})
    runs = []
    for time, name in ((2000, "1"), (1000, "2")):
        os.utime(project / "lots" / name, (time, time))
        runs.append(run_backtest(tmp_path, small_tape, f"run{name}"))
    output = run_program("diff", f"{runs[0]}:sim", f"{runs[1]}:sim", "--json", expected_status=1).stdout
    assert b"the times of the build's data files" in output and b"nondeterministic" not in output


def test_joblib_runs_a_function_of_the_script(tmp_path, small_tape):
    constructor = ("import joblib, sizes\ndef add_base(value): return value + sizes.X\n"
                   "X = sum(joblib.Parallel(n_jobs=2)(joblib.delayed(add_base)(value) for value in (1, 2)))")
    write_subject(tmp_path, constructor, "X", {"sizes.py": "X = 2"})
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    replay_without_originals(run)


def test_ordinary_user_without_user_namespaces_runs_a_snapshot(tmp_path_factory, small_tape):
    """In a chroot, the kernel refuses user namespaces to every user."""
    directory = tmp_path_factory.mktemp("user")
    write_subject(directory, "X = int(subprocess.check_output(['cat', DIRECTORY / 'lot']))",
                  "X * open('trades.csv', 'w').write('.')", {"lot": "7"})
    for path in (small_tape, PROGRAM, PROGRAM.with_name("liblomond_python.so")):
        shutil.copy(path, directory)
    (directory / "run.toml").write_text(f'tape = "{small_tape.name}"\n{SPEC}')
    script = "./lomond run run.toml --output run && ./lomond replay run:live --strategy a"
    command = ["sh", "-c", script]
    if os.geteuid() == 0:
        (directory / "root").mkdir()
        subprocess.run(["chown", "-R", "65534", directory], check=True)
        command = ["unshare", "--mount", "sh", "-ec", 'mount --rbind / root; mount --bind . root/mnt; exec chroot '
                   '--userspec=65534:65534 root sh -c "cd /mnt && ! unshare --user true && $0"', script]
    subprocess.run(command, cwd=directory, check=True)
    assert read_verdicts(directory / "run") == IDENTICAL and len(read_outputs(directory / "run")) == 3


def test_build_of_version_5_reads_the_originals_that_it_omitted(tmp_path, small_tape):
    project = write_subject(tmp_path, "", "7", {"data/lot": "3"})
    run = run_backtest(tmp_path, small_tape)
    script = make_script(HEADER, "int((DIRECTORY / 'data/lot').read_text()) + int((DIRECTORY / 'v4/lot').read_text())")
    entries = [("location", project), ("omitted_directory", "data"), ("path", "v4/lot"), ("alias_of", "current/lot"),
               ("entry", "subject.py"), ("file", "current/lot"), ("content", "4"), ("file", "subject.py"),
               ("content", script)]
    (tmp_path / "old.pybuild").write_text(
        "lomond build, version 5\n" + "".join(f"{key} {len(str(value))}\n{value}\n" for key, value in entries))
    run_program("replay", f"{run}:sim", "--strategy", "a", "--library", tmp_path / "old.pybuild")
    assert os.listdir(project / "data") == ["lot"] and not (project / "v4").exists()
