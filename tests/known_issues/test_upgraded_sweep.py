"""A change of Lomond is not blamed on a strategy."""

import json
import tarfile
from pathlib import Path

from expected_failure import check_setup, expect_failure
from harness import run_program


@expect_failure("no rule version covers the key of draw_random for an environment list")
def test_unchanged_sweep_of_an_earlier_release_is_not_blamed(tmp_path):
    with check_setup():
        with tarfile.open(Path(__file__).parent / "sweep-6815dcc.tar.xz") as archive:
            archive.extractall(tmp_path)  # `old` is that release's backtest of sweep.toml.
        run_program("backtest", tmp_path / "sweep.toml", "--output", tmp_path / "new")
        result = run_program("diff", f"{tmp_path}/old:sim", f"{tmp_path}/new:sim", "--json", expected_status=None)
    assert {row["verdict"] for row in json.loads(result.stdout)["strategies"]} == {"incomplete"}
