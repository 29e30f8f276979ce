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
    """A process that wrote the file itself would read its own write, so the first one replaces the directory."""
    script = make_script(f"""import os
def get_size():
    os.system('cd {tmp_path} && mkdir once && mv data old && mv update data')
    return int(open('{tmp_path}/data/lot').read())""", "get_size()")
    write_files(tmp_path, {"data/lot": "7", "update/lot": "8", "home/a/subject.py": script})
    run = run_spec(tmp_path, small_tape, SPEC + 'files = ["data/lot"]')
    assert not (tmp_path / "update").exists() and read_verdicts(run) == IDENTICAL
    assert [row["value"] for row in export_rows(run, "live", "outputs")] == [7]


def test_process_reads_what_it_has_written_to_an_absolute_path(tmp_path, small_tape):
    project = write_subject(tmp_path, f"PATH = pathlib.Path('{tmp_path}/home/a/lot')\nPATH.read_text()",
                            "PATH.write_text('8') * int(PATH.read_text())", {"lot": "7"})
    assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": 8} and (project / "lot").read_text() == "8"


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
