"""A strategy gets its snapshot's data by any path, or halts."""

import os
import shutil
import sqlite3
from contextlib import closing

import pytest
from harness import export_rows, generate_tape, read_summary, read_verdicts, run_program, run_spec
from test_python_modules import make_script, read_signals, write_files
from test_strategy_snapshots import (
    IDENTICAL, OPTIONAL_READER, SPEC, replay_without_originals, run_backtest, write_subject)

# Each gives 7. {0} is the original directory of the script.
ABSOLUTE_READERS = {
    "open": "X = int(open('{0}/lot').read())",
    "location_dependent": "NAME = __file__\nX = int(open('{0}/lot').read())",
    "optional": "X = int(open('{0}/lot').read()) if os.path.isfile('{0}/lot') and os.access('{0}/lot', 4) else 1",
    "unnormalized": "X = int(open('{0}//../a/./lot').read())",
    "chdir": "os.chdir('{0}/../..')\nX = int(open('home/a/lot').read())",
    "child_process": "X = int(subprocess.check_output('test -s {0}/lot && ls {0}/lot >&2 && cat {0}/lot', shell=True))",
    "process_pool": ("import multiprocessing, pathlib\nwith multiprocessing.get_context('spawn').Pool(1) as pool:\n"
                     "    X = int(pool.apply(pathlib.Path('{0}/lot').read_text))"),
    "link": "X = int(open('{0}/current').read())",
    "module": "import runpy\nX = runpy.run_path('{0}/sizes.py')['X']",
    "home": "NAME = __file__\nX = int(open(os.path.expanduser('~/a/lot')).read())",
    "database": ("import sqlite3\nX = sqlite3.connect('file:{0}/a.db?mode=ro', uri=True)"
                 ".execute('select lot from lots').fetchone()[0]"),
}


@pytest.mark.parametrize("name", ABSOLUTE_READERS)
def test_absolute_path_gives_the_snapshot_after_an_edit(tmp_path, small_tape, monkeypatch, name):
    project = tmp_path / "home/a"
    monkeypatch.setenv("HOME", str(project.parent))
    script = make_script("import os, subprocess\n" + ABSOLUTE_READERS[name].format(project), "X")
    write_files(project, {"subject.py": script, "lot": "7", "sizes.py": "X = 7"})
    (project / "current").symlink_to("lot")
    with closing(sqlite3.connect(project / "a.db")) as database:
        database.executescript("create table lots(lot); insert into lots values (7);")
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    write_files(project, {"lot": "8", "sizes.py": "X = 88"})
    with closing(sqlite3.connect(project / "a.db")) as database:
        database.executescript("update lots set lot = 8;")
    run_program("replay", f"{run}:sim", "--strategy", "a")
    run_backtest(tmp_path, small_tape, expected_status=2)
    if name != "chdir":
        replay_without_originals(run)


def test_edit_during_a_run_does_not_reach_a_declared_absolute_path(tmp_path, small_tape):
    """A write of the file itself would be private, so the first process replaces the directory."""
    script = make_script(f"""import os
def get_size():
    os.system('cd {tmp_path} && mkdir once && mv data old && mv update data')
    return int(open('{tmp_path}/data/lot').read())""", "get_size()")
    write_files(tmp_path, {"data/lot": "7", "update/lot": "8", "home/a/subject.py": script})
    run = run_spec(tmp_path, small_tape, SPEC + 'files = ["data/lot"]')
    assert not (tmp_path / "update").exists() and read_verdicts(run) == IDENTICAL
    assert [row["value"] for row in export_rows(run, "live", "outputs")] == [7]


@pytest.mark.parametrize("name", ["home/a/lot", "data/lot"], ids=["near", "distant"])
@pytest.mark.parametrize("statement", ["PATH.write_text('8')", "(PATH.unlink(), PATH.write_text('8'))[1]",
                                       "int(not os.system(f'echo 8 > {PATH}'))"])
def test_write_to_an_absolute_path_is_private(tmp_path, small_tape, name, statement):
    write_files(tmp_path, {name: "7"})
    write_subject(tmp_path, f"PATH = pathlib.Path('{tmp_path / name}')\nassert PATH.read_text() == '7'",
                  f"{statement} * int(PATH.read_text())")
    for _ in range(2):
        run = run_spec(tmp_path, small_tape, SPEC)
        assert read_signals(run) == {"a": 8} and read_verdicts(run) == IDENTICAL
    assert (tmp_path / name).read_text() == "7"
    assert [int(path.read_text()) for path in run.glob("work/**/lot")] == [8] * 3


DATABASE_WRITER = """import sqlite3
DATABASE = sqlite3.connect('{path}', isolation_level=None)
X = DATABASE.execute('select sum(lot) from lots').fetchone()[0]
def get_size():
    DATABASE.execute('insert into lots values (100)')
    return X + sqlite3.connect('{path}').execute('select sum(lot) from lots').fetchone()[0]"""


@pytest.mark.parametrize("name", ["home/a/lots.db", "data/lots.db"], ids=["near", "distant"])
@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
@pytest.mark.parametrize("location", ["", "NAME = __file__\n"], ids=["plain", "location_dependent"])
def test_database_at_an_absolute_path_is_private(tmp_path, small_tape, name, journal_mode, location):
    path = tmp_path / name
    write_files(tmp_path, {"home/a/subject.py": make_script(location + DATABASE_WRITER.format(path=path), "get_size()"),
                           name: ""})
    with closing(sqlite3.connect(path, isolation_level=None)) as editor:
        editor.executescript(f"pragma journal_mode = {journal_mode}; create table lots(lot);"
                             "insert into lots values (7);")
        for _ in range(2):
            run = run_spec(tmp_path, small_tape, SPEC)
            assert read_signals(run) == {"a": 114} and read_verdicts(run) == IDENTICAL
        assert editor.execute("select * from lots").fetchall() == [(7,)]
        editor.execute("update lots set lot = 8")
        run_program("replay", f"{run}:sim", "--strategy", "a")
        run_spec(tmp_path, small_tape, SPEC, expected_status=2)
    shutil.rmtree(tmp_path / "data", ignore_errors=True)
    replay_without_originals(run)


@pytest.mark.parametrize("name, mode", [
    ("keys/token", 0o600), ("keys/token", 0o640), (".keys/token", 0o644), ("keys/.token", 0o644),
    ("vault/token", 0o644), ("home/keys/token", 0o600), ("home/a/.env", 0o644)])
def test_secret_at_an_absolute_path_stays_outside_the_snapshot(tmp_path, small_tape, name, mode):
    (tmp_path / "vault").mkdir(0o700)
    write_files(tmp_path, {name: "password"})
    (tmp_path / name).chmod(mode)
    check_secret_is_omitted(tmp_path, small_tape, tmp_path / name)


@pytest.mark.parametrize("name, mode", [("token", 0o600), (".env", 0o644), (".ssh/key", 0o600)])
def test_secret_at_a_relative_path_stays_outside_the_snapshot(tmp_path, small_tape, name, mode):
    write_files(tmp_path, {name: "password"})
    (tmp_path / name).chmod(mode)
    check_secret_is_omitted(tmp_path, small_tape, name)


@pytest.mark.parametrize("target, name", [("dotfiles/token", ".netrc"), ("dotfiles", ".aws/token")])
def test_secret_behind_a_hidden_link_stays_outside_the_snapshot(tmp_path, small_tape, target, name):
    write_files(tmp_path, {"dotfiles/token": "password"})
    (tmp_path / name.split("/")[0]).symlink_to(target)
    check_secret_is_omitted(tmp_path, small_tape, tmp_path / name)


def check_secret_is_omitted(directory, tape, path):
    write_files(directory, {"home/a/subject.py": make_script(f"X = len(open('{path}').read())", "X")})
    (directory / "home/a/subject.py").chmod(0o644)
    run = run_spec(directory, tape, SPEC, cwd=directory)
    assert read_signals(run) == {"a": 8} and read_verdicts(run) == IDENTICAL
    assert not [path for path in run.rglob("*") if path.is_file() and b"password" in path.read_bytes()]


@pytest.mark.parametrize("name, mode", [("keys/token", 0o600), (".keys/token", 0o644), ("keys/.token", 0o644)])
def test_distant_secret_stays_outside_the_snapshot(tmp_path, small_tape, name, mode):
    write_files(tmp_path, {name: "password"})
    (tmp_path / name).chmod(mode)
    write_subject(tmp_path, f"X = len(open('{tmp_path / name}').read())", "X")
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 8}
    assert not [path for path in run.rglob("*") if path.is_file() and b"password" in path.read_bytes()]


def test_distant_directory_keeps_the_entries_that_the_constructor_did_not_read(tmp_path, small_tape):
    write_files(tmp_path, {"data/first": "5", "data/second": ""})
    write_subject(tmp_path, "PATHS = sorted((DIRECTORY / '../../data').iterdir())\nX = int(PATHS[0].read_text())",
                  "X + len(PATHS)")
    assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": 7}


@pytest.mark.parametrize("directory", ["data/v1", "data/latest", "home/a/data"])
def test_listing_at_an_absolute_path_gives_the_snapshot(tmp_path, small_tape, directory):
    files = {"first.csv": "2", "second.csv": "2", "notes": "", ".hidden": ""}
    for name in ("data/v1", "home/a/data"):
        write_files(tmp_path / name, files)
    (tmp_path / "data/latest").symlink_to("v1")
    write_subject(tmp_path, f"PATH = pathlib.Path('{tmp_path / directory}')\n"
                  "X = sum(int(path.read_text()) for path in PATH.glob('*.csv'))", "X + len(os.listdir(PATH)) - 1")
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    write_files(tmp_path / directory, {"third.csv": "9"})
    run_program("replay", f"{run}:sim", "--strategy", "a")
    run_backtest(tmp_path, small_tape, expected_status=2)
    shutil.rmtree(tmp_path / "data")
    replay_without_originals(run)


def test_listing_at_an_absolute_path_has_the_file_that_the_process_created(tmp_path, small_tape):
    write_files(tmp_path, {"data/first": "4"})
    write_subject(tmp_path, f"PATH = pathlib.Path('{tmp_path}/data')\nX = int(next(PATH.iterdir()).read_text())",
                  "X + (PATH / 'new').write_text('.') + len(os.listdir(PATH))")
    assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": 7}


def test_counter_outside_the_snapshot_is_a_divergence(tmp_path, small_tape):
    write_files(tmp_path, {"counter": ""})
    write_subject(tmp_path, f"import fcntl\nwith open('{tmp_path}/counter', 'r+') as file:\n"
                  "    fcntl.flock(file, fcntl.LOCK_EX)\n    X = len(file.read()) * file.write('.')", "X")
    assert "strategy" in read_verdicts(run_spec(tmp_path, small_tape, SPEC, expected_status=1))["a"]


LATE_READER = OPTIONAL_READER + """
import lomond, os
class Subject(lomond.Strategy):
    event_count = 0
    def on_book_update(self, context, event):
        self.event_count += 1
        if self.event_count == {read_count}:
            context.record_signal('size', read_lot(os.path.dirname(__file__) + '/lot'))
        if (self.event_count == {kill_count} and open('/proc/self/comm').read() == 'lomond-live\\n'
                and not os.path.exists('{marker}')):
            open('{marker}', 'w').close()
            os.kill(os.getpid(), 9)
        if self.event_count % 1000 == 0:
            context.record_signal('count', self.event_count)
    def on_save(self): return str(self.event_count).encode()
    def on_load(self, state): self.event_count = int(state)
"""


def test_read_of_an_omitted_file_halts_every_path_soon(tmp_path):
    tape = generate_tape(tmp_path / "day.itch", 20_000, 2)
    write_files(tmp_path / "home/a", {"subject.py": LATE_READER.format(read_count=1200, kill_count=0, marker=""),
                                      "lot": "7"})
    run = run_spec(tmp_path, tape, SPEC, expected_status=3)
    [strategy] = read_summary(run)["strategies"]
    assert "which its snapshot lacks" in strategy["live"]["halt"]["reason"]
    assert strategy["sim"]["halt"] == strategy["live"]["halt"] and read_verdicts(run)["a"] == ("incomplete",) * 2
    assert max(row["value"] for row in export_rows(run, "live", "outputs")) <= 2000


def test_checkpoint_does_not_hide_the_read_of_an_omitted_file(tmp_path):
    """No periodic check lies between the read and the kill."""
    tape = generate_tape(tmp_path / "day.itch", 30_000, 2)
    script = LATE_READER.format(read_count=17_000, kill_count=26_000, marker=tmp_path / "killed")
    write_files(tmp_path / "home/a", {"subject.py": script, "lot": "7"})
    run = run_spec(tmp_path, tape, "[cluster]\nslice_messages = 256\ncheckpoint_slices = 1\n" + SPEC, expected_status=3)
    assert (tmp_path / "killed").exists()
    assert "which its snapshot lacks" in str(read_summary(run)["strategies"][0]["live"]["halt"])


def test_refusal_of_seccomp_names_the_remedy(tmp_path, small_tape):
    write_subject(tmp_path, "", "7")
    (tmp_path / "run.toml").write_text(f'tape = "{small_tape}"\n{SPEC}')
    prefix = [shutil.which("strace"), "-f", "-o", os.devnull, "--trace=seccomp", "--inject=seccomp:error=EBUSY"]
    result = run_program("backtest", tmp_path / "run.toml", "--output", tmp_path / "run", prefix=prefix,
                         expected_status=2)
    assert "in a container, use a seccomp profile" in result.stderr
