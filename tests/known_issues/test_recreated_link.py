"""S14: an edit of a data file that the constructor reads refuses the repeated command."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, run_spec
from python_strategies import write_strategies


@expect_failure("the trace has only the path of the link, which counts as the constructor's output")
def test_edit_behind_a_recreated_link_refuses_the_command(tmp_path):
    with check_setup():
        text = write_strategies(tmp_path, {"linking": """
            os.unlink(__file__ + ".current")
            os.symlink(__file__ + ".lot", __file__ + ".current")
            lot = open(__file__ + ".current").read()
            """})
        (tmp_path / "linking.py.lot").write_text("7")
        (tmp_path / "linking.py.current").symlink_to("linking.py.lot")
        arguments = (tmp_path, generate_tape(tmp_path / "day.itch", 300, 1), text)
        run_spec(*arguments, command="backtest")
        (tmp_path / "linking.py.lot").write_text("8")
    run_spec(*arguments, command="backtest", expected_status=2)
