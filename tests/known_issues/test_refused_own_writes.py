"""A repeated command takes these changes for edits. journal/bugs/strategy-package/edit-of-a-written-file-was-resumed.md
has the rule."""

import os

from expected_failure import check_setup, expect_failure
from harness import generate_tape, run_spec
from python_strategies import write_strategies


@expect_failure("Lomond does not see the writes of a program that a strategy starts")
def test_write_of_a_helper_program_allows_the_command(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"logging_helper": """
            open(__file__ + ".log", "a+").close()
            def on_start(self, context):
                os.system(f"echo started >> {__file__}.log")
            """})
        (tmp_path / "logging_helper.py.log").write_text("created\n")
        arguments = (tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text)
        run_spec(*arguments, command="backtest")
    run_spec(*arguments, command="backtest")


@expect_failure("the build has the cache and not its source")
def test_cache_with_a_new_timestamp_allows_the_command(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"cached": """
            if os.path.getmtime(__file__ + ".cache") < os.path.getmtime(__file__ + ".lot"):
                with open(__file__ + ".cache", "w") as file:
                    print(open(__file__ + ".lot").read(), time.monotonic_ns(), file=file)
            else:
                lot = open(__file__ + ".cache").read().split()[0]
            """})
        for name in ("cached.py.lot", "cached.py.cache"):
            (tmp_path / name).write_text("7")
        os.utime(tmp_path / "cached.py.cache", (0, 0))
        arguments = (tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text)
        run_spec(*arguments, command="backtest")
        os.utime(tmp_path / "cached.py.cache", (0, 0))
    run_spec(*arguments, command="backtest")


@expect_failure("`link` is not wrapped, so the record says that the file was deleted")
def test_file_that_a_link_has_replaced_allows_the_command(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"linking": """
            open(__file__ + ".lot").close()
            def on_start(self, context):
                with open(__file__ + ".next", "w") as file:
                    file.write("8")
                os.unlink(__file__ + ".lot")
                os.link(__file__ + ".next", __file__ + ".lot")
            """})
        (tmp_path / "linking.py.lot").write_text("7")
        arguments = (tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text)
        run_spec(*arguments, command="backtest")
    run_spec(*arguments, command="backtest")
