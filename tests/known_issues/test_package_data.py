"""A run continues only with the installed packages with which it started."""

from expected_failure import check_setup, expect_failure
from harness import generate_tape, run_spec

SPEC = '[[strategy]]\npython = "sized.py"\n'


@expect_failure("a package's hash covers only its code")
def test_changed_package_data_refuses_the_command(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")
    package = tmp_path / "site-packages/desk"
    package.mkdir(parents=True)
    (package / "__init__.py").write_text("LOT = open(__path__[0] + '/lot.txt').read()")
    (package / "lot.txt").write_text("100")
    (tmp_path / "sized.py").write_text("import desk, lomond\nclass Sized(lomond.Strategy): pass")
    with check_setup():
        tape = generate_tape(tmp_path / "day.itch", 1000, 1)
        run_spec(tmp_path, tape, SPEC, command="backtest")
    (package / "lot.txt").write_text("200")
    run_spec(tmp_path, tape, SPEC, command="backtest", expected_status=2)
