"""A repeated command tells the data files that its run has written from edits of them."""

import json
import os
import signal
import sqlite3
from contextlib import closing

import pytest
from harness import finish_program, run_program, start_program, wait_until, write_spec
from test_build_overlay import SPEC, run_backtest, write_subject

READ_STATE = "STATE = DIRECTORY / 'state'\nX = STATE.read_text() if STATE.exists() else ''\n"
# In each, write_state leaves "2" in STATE.
WRITERS = {
    "closed": "def write_state(): STATE.write_text('2')",
    "renamed": """def write_state():
    with open(DIRECTORY / 'next', 'w') as file: file.write('2')
    os.replace(DIRECTORY / 'next', STATE)""",
    "renamed_while_open": """import tempfile
def write_state():
    with tempfile.NamedTemporaryFile('w', dir=DIRECTORY, delete=False) as file:
        file.write('2')
        os.replace(file.name, STATE)""",
    "truncated": "def write_state(): STATE.write_text('23'), os.truncate(STATE, 1)",
    "updated_and_replaced": "def write_state(): open(STATE, 'a+').close(), STATE.write_text('2')",
    "child_output": """import subprocess
def write_state():
    with open(STATE, 'w') as file: subprocess.run(['printf', '2'], stdout=file)""",
    "closed_stream": """import ctypes
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
def write_state():
    stream = ctypes.c_void_p(libc.fopen(bytes(STATE), b'w'))
    libc.fputs(b'2', stream), libc.fclose(stream)""",
}
# The changes of these are invisible until the process ends.
INVISIBLE_WRITERS = {
    "left_open": "def write_state(): os.write(os.open(STATE, os.O_WRONLY | os.O_CREAT), b'2')",
    "updated": "def write_state(): os.pwrite(os.open(STATE, os.O_RDWR | os.O_CREAT), b'2', 0)",
    "late_child": """import subprocess
def write_state():
    with open(STATE, 'w') as file:
        child = subprocess.Popen(['cat'], stdin=subprocess.PIPE, stdout=file)
    child.communicate(b'2')""",
    "redirected_output": """def write_state():
    with open(STATE, 'w') as file: os.dup2(file.fileno(), 1)
    os.write(1, b'2')""",
    "open_stream": WRITERS["closed_stream"].replace("fclose", "fflush"),
    "mapping": """import mmap
def write_state():
    with open(STATE, 'w+b') as file:
        file.truncate(1)
        globals()['mapping'] = mmap.mmap(file.fileno(), 1)
    mapping[0] = ord('2')""",
}
HOLD = """
import time
def hold_session():
    if not (DIRECTORY / '.reached').exists():
        os.mkdir(DIRECTORY / '.reached')
        time.sleep(600)
    return 1"""
OPEN_DATABASE = ("import sqlite3\nDATABASE = sqlite3.connect(DIRECTORY / 'lots.db', isolation_level=None)\n"
                 "X = DATABASE.execute('select lot from lots').fetchone()[0]")


def kill_backtest(directory, tape, constructor, expression, files=None):
    """Kills a backtest after on_start has evaluated `expression`. Returns the script's directory."""
    project = write_subject(directory, constructor + HOLD, f"({expression}, hold_session())[1]", files)
    spec, run = write_spec(directory, tape, SPEC)
    process = start_program("backtest", spec, "--output", run)
    wait_until((project / ".reached").exists)
    process.kill()
    finish_program(process, -signal.SIGKILL)
    return project


def repeat_backtest(directory, expected_status):
    """Returns its standard error."""
    return run_program("backtest", directory / "run.toml", "--output", directory / "run",
                       expected_status=expected_status).stderr


def store_lot(directory, lot, journal_mode="delete"):
    (directory / "home/a").mkdir(parents=True, exist_ok=True)
    with closing(sqlite3.connect(directory / "home/a/lots.db")) as database:
        database.executescript(f"pragma journal_mode = {journal_mode}; create table if not exists lots(lot); "
                               f"delete from lots; insert into lots values ({lot});")


@pytest.mark.parametrize("writer", WRITERS)
def test_edit_of_a_written_file_refuses_the_resume(tmp_path, small_tape, writer):
    state = kill_backtest(tmp_path, small_tape, READ_STATE + WRITERS[writer], "write_state()") / "state"
    status = state.stat()
    state.write_text("3")
    os.utime(state, (0, 0))
    assert f"{state} is new, changed" in repeat_backtest(tmp_path, 2)
    state.write_text("2")
    os.utime(state, ns=(status.st_atime_ns, status.st_mtime_ns))
    repeat_backtest(tmp_path, 0)


@pytest.mark.parametrize("writer", ["closed", "renamed"])
def test_only_the_content_of_a_closed_file_counts(tmp_path, small_tape, writer):
    project = write_subject(tmp_path, READ_STATE + WRITERS[writer], "write_state() or 1", {"state": "1"})
    run_backtest(tmp_path, small_tape)
    os.utime(project / "state", (0, 0))
    repeat_backtest(tmp_path, 0)
    (project / "state").write_text("3")
    repeat_backtest(tmp_path, 2)


@pytest.mark.parametrize("writer", INVISIBLE_WRITERS)
def test_invisible_write_before_a_kill_is_no_edit(tmp_path, small_tape, writer):
    project = kill_backtest(tmp_path, small_tape, READ_STATE + INVISIBLE_WRITERS[writer], "write_state()")
    assert (project / "state").read_text() == "2"
    repeat_backtest(tmp_path, 0)


def test_renamed_cache_directory_is_no_edit(tmp_path, small_tape):
    constructor = READ_STATE.replace("'state'", "'cache/day/state'") + """def write_state():
    os.makedirs(DIRECTORY / 'next/day')
    (DIRECTORY / 'next/day/state').write_text('2')
    os.rename(DIRECTORY / 'next', DIRECTORY / 'cache')"""
    project = write_subject(tmp_path, constructor, "write_state() or 1")
    run_backtest(tmp_path, small_tape)
    repeat_backtest(tmp_path, 0)
    (project / "cache/day/state").write_text("33")
    repeat_backtest(tmp_path, 2)


def test_edit_of_a_cache_that_the_constructor_wrote_refuses_the_command(tmp_path, small_tape, monkeypatch):
    constructor = ("CACHE = DIRECTORY / 'cache'\nif 'REFRESH' in os.environ: CACHE.write_text('7')\n"
                   "else: X = CACHE.read_text()")
    cache = write_subject(tmp_path, constructor, "1", {"cache": "1"}) / "cache"
    monkeypatch.setenv("REFRESH", "1")
    run_backtest(tmp_path, small_tape)
    monkeypatch.delenv("REFRESH")
    repeat_backtest(tmp_path, 0)
    cache.write_text("8")
    repeat_backtest(tmp_path, 2)


def test_edit_of_the_source_of_a_written_cache_refuses_the_command(tmp_path, small_tape):
    constructor = ("CACHE, SOURCE = DIRECTORY / 'cache', DIRECTORY / 'lot'\n"
                   "if CACHE.stat().st_mtime >= SOURCE.stat().st_mtime: X = CACHE.read_text()\n"
                   "else: X = SOURCE.read_text(); CACHE.write_text(X)")
    project = write_subject(tmp_path, constructor, "CACHE.write_text(X)", {"lot": "7", "cache": "1"})
    os.utime(project / "cache", (0, 0))
    run_backtest(tmp_path, small_tape)
    (project / "lot").write_text("8")
    os.utime(project / "cache", (0, 0))
    repeat_backtest(tmp_path, 2)


def test_cache_that_derives_from_the_runs_own_file_is_no_edit(tmp_path, small_tape):
    constructor = READ_STATE + """CACHE = DIRECTORY / 'cache'
if X and CACHE.read_text() != X * 2: open('/dev/urandom').close(), CACHE.write_text(X * 2)
CACHE.read_text()"""
    write_subject(tmp_path, constructor, "CACHE.write_text('1') + STATE.write_text('5')", {"cache": "0"})
    run_backtest(tmp_path, small_tape)
    for _ in range(2):
        repeat_backtest(tmp_path, 0)


def test_write_to_an_open_file_calls_no_hook(tmp_path, small_tape):
    """A signal handler may write while it has interrupted malloc. The hook would rewrite the list."""
    constructor = READ_STATE + f"""def write_state():
    descriptor = os.open(STATE, os.O_WRONLY | os.O_CREAT)
    records = pathlib.Path('{tmp_path}/run/unpacked/written-paths')
    earlier_records = records.read_bytes()
    os.write(descriptor, b'2')
    assert records.read_bytes() == earlier_records"""
    write_subject(tmp_path, constructor, "write_state() or 1")
    run_backtest(tmp_path, small_tape)


def test_list_of_an_earlier_release_allows_the_command(tmp_path, small_tape):
    project = write_subject(tmp_path, READ_STATE, "STATE.write_text('2')")
    (run_backtest(tmp_path, small_tape) / "unpacked/written-paths").write_text(f"{project}/state\0")
    repeat_backtest(tmp_path, 0)


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
def test_edit_of_a_queried_database_refuses_the_resume(tmp_path, small_tape, journal_mode):
    store_lot(tmp_path, 7, journal_mode)
    database = kill_backtest(tmp_path, small_tape, OPEN_DATABASE + "\nDATABASE.close()", "X") / "lots.db"
    content = database.read_bytes()
    store_lot(tmp_path, 8, journal_mode)
    assert f"{database}, which the constructor reads, has changed" in repeat_backtest(tmp_path, 2)
    database.write_bytes(content)
    repeat_backtest(tmp_path, 0)


def test_edit_of_a_queried_database_is_no_nondeterminism(tmp_path, small_tape):
    write_subject(tmp_path, OPEN_DATABASE + "\nDATABASE.close()", "X")
    runs = []
    for lot in (7, 8):
        store_lot(tmp_path, lot)
        runs.append(run_backtest(tmp_path, small_tape, "run" if lot == 7 else "later"))
    assert b"lots.db, which" in run_program("replay", f"{runs[0]}:sim", "--strategy", "a", expected_status=1).stdout
    repeat_backtest(tmp_path, 2)
    output = run_program("diff", f"{runs[0]}:sim", f"{runs[1]}:sim", "--json", expected_status=None).stdout
    assert [strategy["verdict"] for strategy in json.loads(output)["strategies"]] != ["identical"]


def test_database_that_a_callback_writes_is_external_state(tmp_path, small_tape):
    store_lot(tmp_path, 7)
    kill_backtest(tmp_path, small_tape, OPEN_DATABASE, "DATABASE.execute('insert into lots values (9)')")
    store_lot(tmp_path, 7)
    repeat_backtest(tmp_path, 0)


def test_write_keeps_the_strategys_lock(tmp_path, small_tape):
    constructor = READ_STATE + """import fcntl
def write_state():
    descriptor = os.open(STATE, os.O_RDWR | os.O_CREAT)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b'2')
    assert 'lock:' in open(f'/proc/self/fdinfo/{descriptor}').read()"""
    write_subject(tmp_path, constructor, "write_state() or 1")
    run_backtest(tmp_path, small_tape)
