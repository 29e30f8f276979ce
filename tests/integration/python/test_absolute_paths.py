"""Calls other than `open` and `stat` that name an original path also reach the private copy."""

import gzip
import os
import shutil
import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path

import pytest
from harness import read_verdicts, run_program, run_spec, write_spec
from test_python_modules import read_signals, write_files
from test_strategy_snapshots import IDENTICAL, SPEC, replay_without_originals, run_backtest, write_subject

# Each is the body of a function that leaves 8 in PATH, which has 7.
UPDATES = {
    "suffix": "open(f'{PATH}.new', 'w').write('8'); os.replace(f'{PATH}.new', PATH)",
    "extension": "PATH.with_suffix('.tmp').write_text('8'); PATH.with_suffix('.tmp').replace(PATH)",
    "unique_name": "file, name = tempfile.mkstemp(dir=PATH.parent); os.write(file, b'8'); os.replace(name, PATH)",
    "backup": "backup = PATH.rename(f'{PATH}~'); PATH.write_text(str(int(backup.read_text()) + 1))",
    "shell": "subprocess.run(f'echo 8 > {PATH}.new && mv {PATH}.new {PATH}', shell=True, check=True)",
    "hard_link": "os.link(PATH, f'{PATH}.second'); open(f'{PATH}.second', 'w').write('8')",
    "symbolic_link": "os.symlink(PATH.name, f'{PATH}.link'); open(f'{PATH}.link', 'w').write('8')",
    "attributes": ("PATH.chmod(0o600); os.utime(PATH, (2, 2)); status = PATH.stat(); "
                   "PATH.write_text(str((status.st_mode >> 6 & 7) + int(status.st_mtime)))"),
    "copy": "shutil.copy2(PATH, f'{PATH}.old'); open('local', 'w').write('8'); shutil.copy2('local', PATH)",
}


def write_updater(directory, path, update):
    write_files(path.parent, {path.name: "7"})
    write_subject(directory, f"import tempfile\nPATH = pathlib.Path('{path}')\nassert PATH.read_text() == '7'\n"
                  f"def update_lot(): {update}", "update_lot() or int(PATH.read_text())")


def read_state(directory):
    return {path: (path.read_text(), path.stat().st_ctime_ns) for path in directory.iterdir()}


@pytest.mark.parametrize("name", UPDATES)
def test_update_of_a_file_is_private(tmp_path, small_tape, name):
    write_updater(tmp_path, tmp_path / "data/lot.csv", UPDATES[name])
    state = read_state(tmp_path / "data")
    for _ in range(2):
        run = run_spec(tmp_path, small_tape, SPEC)
        assert read_signals(run) == {"a": 8} and read_verdicts(run) == IDENTICAL
    assert read_state(tmp_path / "data") == state
    shutil.rmtree(tmp_path / "data")
    replay_without_originals(run)
    assert not (tmp_path / "data").exists()


def test_rename_from_another_file_system_is_private(tmp_path, small_tape):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        if directory.stat().st_dev == tmp_path.stat().st_dev:
            pytest.skip("this needs two file systems")
        write_updater(tmp_path, directory / "lot", UPDATES["unique_name"])
        state = read_state(directory)
        run = run_backtest(tmp_path, small_tape, text=SPEC + f'files = ["{directory}/lot"]')
        assert read_signals(run) == {"a": 8} and read_state(directory) == state


# Each gives 7. PATH is data/current/lot, where current is a link to archive/v7.
LINK_READERS = {
    "readlink": "int(os.readlink(PATH.parent)[-1])",
    "resolve": "int(PATH.resolve(strict=True).parent.name[1:])",
    "realpath_of_a_child": "int(subprocess.check_output(['realpath', '-e', PATH]).split(b'/')[-2][1:])",
    "is_symlink": "6 + PATH.parent.is_symlink()",
    "second_link": "int(PATH.with_name('alias').read_text())",
    "parent_of_the_target": "int((PATH.parent / '../v7/lot').read_text())",
    "database": "sqlite3.connect(PATH.with_name('a.db')).execute('select lot from lots').fetchone()[0]",
}


@pytest.mark.parametrize("name", LINK_READERS)
def test_link_keeps_its_archived_target(tmp_path, small_tape, name):
    data = tmp_path / "data"
    for lot, version in ((7, data / "archive/v7"), (8, data / "v8")):
        write_files(version, {"lot": str(lot)})
        (version / "alias").symlink_to("lot")
        with closing(sqlite3.connect(version / "a.db")) as database:
            database.executescript(f"create table lots(lot); insert into lots values ({lot});")
    (data / "current").symlink_to("archive/v7")
    write_subject(tmp_path, f"import sqlite3\nPATH = pathlib.Path('{data}/current/lot')\nPATH.read_text()\n"
                  f"X = {LINK_READERS[name]}", "X")
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    (data / "current").unlink()
    (data / "current").symlink_to("v8")
    run_program("replay", f"{run}:sim", "--strategy", "a")
    run_backtest(tmp_path, small_tape, expected_status=2)
    shutil.rmtree(data)
    replay_without_originals(run)


def test_new_entry_of_a_listed_directory_is_private(tmp_path, small_tape):
    write_files(tmp_path, {"data/first": "4"})
    write_subject(tmp_path, f"PATH = pathlib.Path('{tmp_path}/data')\nX = int(next(PATH.iterdir()).read_text())",
                  "(PATH / 'new').mkdir() or X + (PATH / 'new/lot').write_text('.') + len(os.listdir(PATH))")
    for _ in range(2):
        run = run_spec(tmp_path, small_tape, SPEC)
        assert read_signals(run) == {"a": 7} and read_verdicts(run) == IDENTICAL
    assert os.listdir(tmp_path / "data") == ["first"] and len(list(run.glob("work/**/new/lot"))) == 3


def test_existing_file_with_a_longer_name_is_the_original(tmp_path, small_tape):
    write_files(tmp_path, {"data/lot": "3", "data/lot.more": "4"})
    write_subject(tmp_path, f"X = int(open('{tmp_path}/data/lot').read())",
                  f"X + int(open('{tmp_path}/data/lot.more').read())")
    assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": 7}


@pytest.mark.parametrize("name, encode, decoder", [
    ("home/a/lot", lambda path: path.rjust(2**21), "bytes"),
    ("data/lot", lambda path: gzip.compress(path.rjust(1000)), "gzip.decompress"),
    ("home/a/lot", lambda path: gzip.compress(path.rjust(1000)), "gzip.decompress")],
    ids=["large", "compressed", "compressed_near"])
def test_path_in_a_data_file_gives_the_snapshot(tmp_path, small_tape, name, encode, decoder):
    write_files(tmp_path, {name: "7"})
    write_subject(tmp_path, f"import gzip\nX = int(open({decoder}((DIRECTORY / 'index').read_bytes()).strip()).read())",
                  "X", {"index": encode(bytes(tmp_path / name))})
    run = run_backtest(tmp_path, small_tape)
    write_files(tmp_path, {name: "8"})
    run_program("replay", f"{run}:sim", "--strategy", "a")


def test_compressed_path_of_a_declared_file_gives_the_snapshot(tmp_path, small_tape):
    index = gzip.compress(bytes(tmp_path / "home/a/lot").rjust(1000))
    write_subject(tmp_path, "import gzip\nPATH = gzip.decompress((DIRECTORY / 'index').read_bytes()).strip()",
                  "int(open(PATH).read())", {"index": index, "lot": "7"})
    run = run_backtest(tmp_path, small_tape, text=SPEC + 'files = ["home/a/lot"]')
    write_files(tmp_path, {"home/a/lot": "8"})
    run_program("replay", f"{run}:sim", "--strategy", "a")


def test_path_from_an_installed_package_is_private(tmp_path, small_tape, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    write_files(tmp_path, {"site-packages/desk.py": f"PATH = '{tmp_path}/home/a/lot'"})
    project = write_subject(tmp_path, "import desk\nX = int(open(desk.PATH).read())",
                            "X * open(desk.PATH, 'w').write('8')", {"lot": "7"})
    for _ in range(2):
        run = run_spec(tmp_path, small_tape, SPEC)
        assert read_signals(run) == {"a": 7} and read_verdicts(run) == IDENTICAL
    assert (project / "lot").read_text() == "7"


@pytest.mark.parametrize("call", ["subprocess.call(['{}/tool'])", "os.system('{}/current')"])
@pytest.mark.parametrize("directory", ["home/a", "bin"])
def test_changed_program_at_an_absolute_path_is_named(tmp_path, small_tape, directory, call):
    tool = tmp_path / directory / "tool"
    write_subject(tmp_path, f"X = 7 + {call.format(tool.parent)}", "X")
    tool.parent.mkdir(exist_ok=True)
    tool.with_name("current").symlink_to("tool")
    shutil.copy("/bin/true", tool)
    run = run_backtest(tmp_path, small_tape)
    assert read_signals(run) == {"a": 7}
    for change in (lambda: shutil.copy("/bin/false", tool), tool.unlink):
        change()
        result = run_program("replay", f"{run}:sim", "--strategy", "a", expected_status=3)
        assert f"the strategy executes {tool.parent}/" in result.stderr
    shutil.copy("/bin/true", tool)
    run_program("replay", f"{run}:sim", "--strategy", "a")


@pytest.mark.parametrize("command", ["backtest", "run"])
def test_change_of_a_program_during_a_run_seals_nothing(tmp_path, small_tape, command):
    tool = tmp_path / "tool"
    shutil.copy("/bin/true", tool)
    (tmp_path / "editor").hardlink_to(tool)  # The strategy's write to the program's own path would be private.
    write_subject(tmp_path, f"""os.system('{tool}')
def get_size():
    # The write fails while another path's process executes the program.
    os.system('cd {tmp_path} && flock lock sh -c "mkdir once && until cp /bin/false editor; do :; done"')
    return 7 + os.system('{tool}')""", "get_size()")
    spec, run = write_spec(tmp_path, small_tape, SPEC)
    result = run_program(command, spec, "--output", run, expected_status=3)
    assert f"exit status 3: the strategy executes {tool} by its absolute path" in result.stderr
    shutil.copy("/bin/true", tool)
    assert read_signals(run_spec(tmp_path, small_tape, SPEC, command=command)) == {"a": 7}


def test_executed_script_has_the_commands_of_the_snapshot(tmp_path, small_tape):
    write_files(tmp_path, {"bin/tool": "#!/bin/sh\necho 7"})
    (tmp_path / "bin/tool").chmod(0o755)
    write_subject(tmp_path, f"X = int(subprocess.check_output(['{tmp_path}/bin/tool']))", "X")
    run = run_backtest(tmp_path, small_tape)
    write_files(tmp_path, {"bin/tool": "#!/bin/sh\necho 88"})
    run_program("replay", f"{run}:sim", "--strategy", "a")
    write_files(tmp_path, {"bin/tool": "#!/bin/cat\necho 7"})
    result = run_program("replay", f"{run}:sim", "--strategy", "a", expected_status=3)
    assert f"the strategy executes {tmp_path}/bin/tool " in result.stderr


def test_build_of_version_7_redirects_its_data_files(tmp_path, small_tape):
    """That version does not record whether the strategy uses original paths."""
    write_files(tmp_path, {"data/lot": "7"})
    write_subject(tmp_path, f"X = int(open('{tmp_path}/data/lot').read())", "X")
    run = run_backtest(tmp_path, small_tape)
    [build] = (run / "builds").iterdir()
    header, _, entries = build.read_bytes().partition(b"\n")
    assert header == b"lomond build, version 8" and b"uses_original_paths 0\n\n" in entries
    build.write_bytes(b"lomond build, version 7\n" + entries.replace(b"uses_original_paths 0\n\n", b""))
    write_files(tmp_path, {"data/lot": "8"})
    run_program("replay", f"{run}:sim", "--strategy", "a")


def test_strategies_that_share_a_build_get_the_snapshot_if_one_uses_an_original_path(tmp_path, small_tape):
    index = gzip.compress(bytes(tmp_path / "home/a/lot").rjust(1000))
    write_files(tmp_path / "home/a", {"index": index, "lot": "7", "subject.py": """import gzip, pathlib, lomond
DIRECTORY = pathlib.Path(__file__).parent
PATH = gzip.decompress((DIRECTORY / 'index').read_bytes()).strip()
class Subject(lomond.Strategy):
    def __init__(self, parameters):
        self.size = int(open(PATH if parameters.get_boolean('is_absolute', False) else DIRECTORY / 'lot').read())
    def on_start(self, context): context.record_signal('size', self.size)
"""})
    text = "".join(f'[[strategy]]\nname = "{name}"\npython = "home/a/subject.py"\nparameters.is_absolute = {value}\n'
                   for name, value in (("a", "false"), ("b", "true")))
    run = run_backtest(tmp_path, small_tape, text=text)
    assert len(list((run / "builds").iterdir())) == 1
    write_files(tmp_path, {"home/a/lot": "8"})
    run_program("replay", f"{run}:sim", "--strategy", "b")


@pytest.mark.parametrize("path, filter_count", [("DIRECTORY / 'lot'", 0), ("pathlib.Path('{}/home/a/lot')", 1)])
def test_only_an_absolute_path_needs_a_listener(tmp_path, small_tape, path, filter_count):
    count_filters = "int(open('/proc/self/status').read().split('Seccomp_filters:')[1].split()[0])"
    inherited_count = int(Path("/proc/self/status").read_text().split("Seccomp_filters:")[1].split()[0])
    write_subject(tmp_path, f"({path.format(tmp_path)}).read_text()", count_filters, {"lot": "7"})
    assert read_signals(run_backtest(tmp_path, small_tape)) == {"a": inherited_count + filter_count}
