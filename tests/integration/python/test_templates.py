"""Python strategies share the import of their installed libraries, and nothing else."""

import os

import pytest
from harness import export_rows, read_summary, read_verdicts, run_spec
from test_python_modules import make_entries, make_script, read_signals, write_files

IDENTICAL = ("identical", "identical")


@pytest.fixture(autouse=True)
def packages(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/site-packages")


def run_scripts(directory, tape, library, scripts, **options):
    write_files(directory, {"site-packages/desk.py": library,
                            **{f"{name}/subject.py": make_script(*script) for name, script in scripts.items()}})
    return run_spec(directory, tape, make_entries(*scripts), **options)


def test_library_is_imported_once_for_each_path(tmp_path, small_tape):
    library = f"with open('{tmp_path}/imports', 'a') as file: print(file=file)\nSIZES = []"
    scripts = {f"s{size}": (f"import os, desk\ndesk.SIZES.append({size})", "sum(desk.SIZES)") for size in range(4)}
    run = run_scripts(tmp_path, small_tape, library, scripts)
    assert read_signals(run) == {f"s{size}": size for size in range(4)}
    assert set(read_verdicts(run).values()) == {IDENTICAL}
    assert len((tmp_path / "imports").read_text()) == len(scripts) + 3  # Each script has one check.


def test_predictors_share_the_import(tmp_path, small_tape):
    """A predictor that imported the library would be denied its write."""
    write_files(tmp_path, {"site-packages/desk.py": f"with open('{tmp_path}/imports', 'a') as file: print(file=file)",
                           "a/subject.py": make_script("import desk, numpy", "int(numpy.ones(7).sum())")})
    run = run_spec(tmp_path, small_tape, "cluster.predictor = true\n" + make_entries("a"))
    assert read_signals(run) == {"a": 7} and read_verdicts(run) == {"a": IDENTICAL}
    counters = read_summary(run)["counters"]
    assert counters["started_predictors"] == 2 and "denied_predictors" not in counters
    assert len((tmp_path / "imports").read_text()) == 1 + 3


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_processes_of_a_sweep_fork_from_templates(tmp_path, small_tape, command):
    write_files(tmp_path, {"site-packages/desk.py": f"with open('{tmp_path}/imports', 'a') as file: print(file=file)",
                           "a/subject.py": make_script("import desk, sizes", "sizes.X"), "a/sizes.py": "X = 7"})
    run = run_spec(tmp_path, small_tape, make_entries("a") + f"seeds = {list(range(30))}", command=command,
                   prefix=["taskset", "-c", min(os.sched_getaffinity(0))])
    assert list(read_signals(run).values()) == [7] * 30 and len(list(run.glob("builds/*"))) == 1
    assert len((tmp_path / "imports").read_text()) < 30


@pytest.mark.parametrize("expression", ["random.getrandbits(50)", "int(numpy.random.randint(2**50))"])
def test_each_process_has_its_own_random_numbers(tmp_path, small_tape, expression):
    scripts = dict.fromkeys("ab", ("import random, numpy.random", expression))
    run = run_scripts(tmp_path, small_tape, "", scripts, expected_status=1)
    assert set(read_verdicts(run).values()) == {("strategy", "strategy")}
    assert len({row["value"] for path in ("sim", "live") for row in export_rows(run, path, "outputs")}) == 4


LIBRARIES = {
    "seeded": ("import random, numpy.random\nrandom.seed(1)\nnumpy.random.seed(1)",
               "import desk, random, numpy", "7 + (random.random() + numpy.random.random() != 0.5513862488149752)"),
    "thread": ("import concurrent.futures\nPOOL = concurrent.futures.ThreadPoolExecutor(1)\nPOOL.submit(int).result()",
               "import desk", "desk.POOL.submit(int, '7').result()"),
    "open_file": ("FILE = open(__file__)  # 7", "import desk", "int(desk.FILE.read()[-1])"),
    "environment": ("import os\nX = int(os.environ['SIZE'])", "import os\nos.environ['SIZE'] = '7'\nimport desk",
                    "desk.X"),
    "working_directory": ("", "import desk, os", "7 * os.path.samefile(os.environ['PWD'], '.')"),
    "module_of_the_user": ("try: from sizes import X\nexcept ImportError: X = 1", "import desk", "desk.X"),
    "thread_pool_of_numpy": ("", "import numpy", "int((numpy.ones((700, 700)) @ numpy.ones((700, 700)))[0, 0]) // 100"),
}


@pytest.mark.parametrize("name", LIBRARIES)
def test_library_behaves_as_in_a_script(tmp_path, small_tape, name):
    library, *script = LIBRARIES[name]
    write_files(tmp_path, {"a/sizes.py": "X = 7"})
    run = run_scripts(tmp_path, small_tape, library, {"a": script})
    assert read_signals(run) == {"a": 7} and read_verdicts(run) == {"a": IDENTICAL}
