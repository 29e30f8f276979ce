"""Files that a strategy opens by an absolute path, and that stay outside its snapshot."""

import sqlite3
from contextlib import closing

import pytest
from expected_failure import check_setup, expect_failure
from harness import generate_tape, run_program, run_spec
from python_strategies import write_strategies

READER = """
    lot = __import__("sqlite3").connect("file:{path}?mode={mode}", uri=True).execute("select * from lots").fetchone()[0]
    def on_start(self, context): context.record_signal("lot", self.lot)
"""


@expect_failure("a distant file, and one that the constructor opens for writing, are external state")
@pytest.mark.parametrize("name, mode", [("lots.db", "ro"), ("home/project/lots.db", "rw")], ids=["distant", "writable"])
def test_edit_at_an_absolute_path_does_not_reach_a_replay(tmp_path, name, mode):
    project = tmp_path / "home/project"
    project.mkdir(parents=True)
    with check_setup(), closing(sqlite3.connect(tmp_path / name)) as database:
        database.executescript("create table lots(lot); insert into lots values (7);")
        text = write_strategies(project, {"reader": READER.format(path=tmp_path / name, mode=mode)})
        run = run_spec(project, generate_tape(tmp_path / "day.itch", 1000, 1), text, command="backtest")
        run_program("replay", f"{run}:sim", "--strategy", "reader")
        database.executescript("update lots set lot = 8;")
    run_program("replay", f"{run}:sim", "--strategy", "reader")
