"""A Python strategy behaves like a script."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, read_summary, run_spec

STRATEGY = """
import multiprocessing
import lomond

def run_child():
    pass

class Spawner(lomond.Strategy):
    def on_start(self, context):
        child = multiprocessing.get_context("{start_method}").Process(target=run_child)
        child.start()
        child.join()
        if child.exitcode != 0:
            raise RuntimeError(f"the child has exitcode={{child.exitcode}}")
"""


@expect_failure("a spawned interpreter cannot import the strategy's module, __strategy__")
def test_spawned_process_runs_a_function_of_the_strategy(tmp_path):
    def find_halt(start_method):
        (tmp_path / "spawner.py").write_text(STRATEGY.format(start_method=start_method))
        output_directory = run_spec(tmp_path, tape, '[[strategy]]\npython = "spawner.py"\n', name=start_method,
                                    command="backtest", expected_status=None)
        return read_summary(output_directory)["strategies"][0]["sim"].get("halt")

    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 1000, 1)
        assert find_halt("fork") is None
        halt = find_halt("spawn")
        assert halt is None or "the child has exitcode=1" in halt["reason"]
    assert halt is None
