"""Replays expose a dependence on the system clock, and change the result of no other strategy."""

import pytest
from harness import get_plugin_path, read_verdicts, run_spec
from test_python_modules import make_entries, make_script, read_signals, write_files

IDENTICAL = ("identical", "identical")
SLOW_LIVE_PATH = '[environment.live]\norder_delay = "5ms"\n'
DEPENDENT_SOURCES = {
    "date": "import datetime\nSEED = datetime.date.today().toordinal()",
    "date_and_logging": "import logging, random, time\nprint('started')\nSEED = int(time.time() // 86_400)",
    "date_and_data": "import time\nopen('/etc/passwd').read()\nSEED = int(time.time() // 86_400)",
    "date_and_openssl": "import hashlib, time\nSEED = int(time.time() // 86_400)",
    "second": "import time\nSEED = int(time.time())",
    "second_then_thread": "import threading, time\nSEED = int(time.time())\nthreading.Thread().start()",
    "thread_then_second": "import threading, time\nthreading.Thread().start()\nSEED = int(time.time())",
    "second_of_a_child": "import os, time\nif os.fork() == 0: os._exit(int(time.time()) % 256)\nSEED = os.wait()[1]",
}
# Each would fail with a clock that is behind.
INDEPENDENT_SOURCES = {
    "exception": "import os, time\nassert time.time() > os.stat(os.__file__).st_mtime and time.time() > {now}",
    "crash": "import ctypes, time\nif time.time() < {now}: ctypes.string_at(1)",
    "exit": "import os, time\nif time.time() < {now}: os._exit(1)",
    "file_time_then_clock": "import os, time\nSEED = int(os.path.getmtime('{tape}') <= time.time())",
    "clock_then_file_time": "import os, time\nSEED = int(0 <= time.time() - os.path.getmtime('{tape}'))",
    "new_file": "import os, tempfile, time\nSEED = abs(time.time() - os.stat(tempfile.mkstemp(dir='{directory}')[1])"
                ".st_mtime) // 86_400",
}


def run_sources(directory, tape, sources, environment="", **options):
    write_files(directory, {f"{name}/subject.py": make_script(f"SEED = 0\n{source}", "SEED")
                            for name, source in sources.items()})
    return run_spec(directory, tape, environment + make_entries(*sources), **options)


def test_wait_with_a_deadline_keeps_its_duration(tmp_path, small_tape):
    methods = ("future", "condition", "timerfd", "futex")
    run = run_spec(tmp_path, small_tape, SLOW_LIVE_PATH + "".join(
        f'[[strategy]]\nname = "{method}"\nlibrary = "{get_plugin_path("deadline_strategy")}"\n'
        f'parameters.method = "{method}"\n' for method in methods))
    assert read_signals(run) == dict.fromkeys(methods, 1)
    assert all("strategy" not in pair and pair[1] == "identical" for pair in read_verdicts(run).values())


@pytest.mark.parametrize("environment", ["", SLOW_LIVE_PATH], ids=["equal_paths", "slow_live_path"])
def test_seed_from_the_time_is_a_divergence(tmp_path, small_tape, environment):
    verdicts = read_verdicts(run_sources(tmp_path, small_tape, DEPENDENT_SOURCES, environment, expected_status=1))
    assert [name for name, pair in verdicts.items() if "strategy" in pair] == list(DEPENDENT_SOURCES)


def test_failure_under_the_shifted_clock_is_no_divergence(tmp_path, small_tape):
    now = int(small_tape.stat().st_mtime) - 1
    sources = {name: source.format(now=now, directory=tmp_path, tape=small_tape)
               for name, source in INDEPENDENT_SOURCES.items()}
    assert read_verdicts(run_sources(tmp_path, small_tape, sources)) == dict.fromkeys(sources, IDENTICAL)
