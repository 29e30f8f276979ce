"""Replays expose a dependence on the system clock, and change the result of no other strategy."""

import os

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
    "date_and_wait": ("import threading, time\nSEED = int(time.time() // 86_400)\ntime.sleep(0.01)\n"
                      "threading.Event().wait(0.01)"),
    "date_and_asyncio": "import asyncio, time\nasyncio.run(asyncio.sleep(0.01))\nSEED = int(time.time() // 86_400)",
    "date_and_write": ("import logging, os, time\nos.makedirs('logs', exist_ok=True)\n"
                       "logging.basicConfig(filename='logs/a.log')\n"
                       "logging.error('started')\nopen(__file__ + '.out', 'w').close()\n"
                       "SEED = int(time.time() // 86_400)"),
    "date_and_thread": "import threading, time\nthreading.Thread().start()\nSEED = int(time.time() // 86_400)",
    "date_of_a_thread": ("import concurrent.futures as futures, time\nwith futures.ThreadPoolExecutor() as pool:\n"
                         "    SEED = int(pool.submit(time.time).result() // 86_400)"),
    "date_and_numpy": ("import numpy, time\nnumpy.ones((300, 300)) @ numpy.ones((300, 300))\n"
                       "SEED = int(time.time() // 86_400)"),
    "date_of_the_kernel": "import ctypes\nSEED = ctypes.CDLL(None).syscall(201, 0) // 86_400",
    "second": "import time\nSEED = int(time.time())",
    "second_then_thread": "import threading, time\nSEED = int(time.time())\nthreading.Thread().start()",
    "thread_then_second": "import threading, time\nthreading.Thread().start()\nSEED = int(time.time())",
    "second_of_a_child": "import os, time\nif os.fork() == 0: os._exit(int(time.time()) % 256)\nSEED = os.wait()[1]",
}
# Each would fail with a clock that is ahead.
INDEPENDENT_SOURCES = {
    "exception": "import time\nassert time.time() < {now} + 86_400",
    "crash": "import ctypes, time\nif time.time() > {now} + 86_400: ctypes.string_at(1)",
    "exit": "import os, time\nif time.time() > {now} + 86_400: os._exit(1)",
    "file_time_then_clock": "import os, time\nSEED = int(os.path.getmtime('{tape}') <= time.time())",
    "clock_then_file_time": "import os, time\nSEED = int(0 <= time.time() - os.path.getmtime('{tape}'))",
    "file_age": "import os, time\nSEED = int(time.time() - os.path.getmtime('{tape}') < 86_400)",
    "descriptor_time": "import os, time\nSEED = int(os.fstat(os.open('{tape}', 0)).st_mtime <= time.time())",
    "module_time": "import os, time\nSEED = int(os.stat(__file__).st_mtime <= time.time())",
    "new_file": "import os, tempfile, time\nSEED = abs(time.time() - os.stat(tempfile.mkstemp(dir='{directory}')[1])"
                ".st_mtime) // 86_400",
}
# Each is another reading of the system clock. The numbers are those of clock_gettime, gettimeofday and time.
CLOCK_READINGS = {
    "ftime": "LIBC.ftime(TIME) or TIME[0]",
    "raw_clock_gettime": "LIBC.syscall(228, 0, TIME) or TIME[0]",
    "raw_gettimeofday": "LIBC.syscall(96, TIME, 0) or TIME[0]",
    "raw_time": "LIBC.syscall(201, TIME) and TIME[0]",
    "vdso": "ctypes.CDLL('linux-vdso.so.1')['__vdso_clock_gettime'](0, TIME) or TIME[0]",
    "adjtimex": "0 * LIBC.adjtimex(TIME) or TIME[9]",
    "boot_time": "int(open('/proc/stat').read().split('btime')[1].split()[0]) + time.clock_gettime(7)",
    "child_process": "int(os.popen('date +%s').read())",
    "thread": "futures.ThreadPoolExecutor().submit(lambda: LIBC.syscall(228, 0, TIME) or TIME[0]).result()",
    "child_of_a_thread": "futures.ThreadPoolExecutor().submit(lambda: int(os.popen('date +%s').read())).result()",
    "private_file": "open('new', 'w').close() or os.stat('new').st_mtime",
    "private_descriptor": "os.fstat(os.open('new', os.O_CREAT)).st_ctime",
    "database": "sqlite3.connect('new.db').execute('select unixepoch()').fetchone()[0]",
}


def run_sources(directory, tape, sources, environment="", **options):
    write_files(directory, {f"{name}/subject.py": make_script(f"SEED = 0\n{source}", "SEED")
                            for name, source in sources.items()})
    return run_spec(directory, tape, environment + make_entries(*sources), cwd=directory, **options)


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


def test_all_readings_of_the_clock_agree(tmp_path, small_tape):
    sources = {name: "import concurrent.futures as futures, ctypes, os, sqlite3, time\n"
                     "LIBC, TIME, START = ctypes.CDLL(None), (ctypes.c_long * 32)(), time.time()\n"
                     f"SEED = int(abs(({reading}) - START) < 3600)" for name, reading in CLOCK_READINGS.items()}
    run = run_sources(tmp_path, small_tape, sources)
    assert read_signals(run) == dict.fromkeys(sources, 1) and read_verdicts(run) == dict.fromkeys(sources, IDENTICAL)


def test_thread_reaches_its_deadline_after_the_session(tmp_path, small_tape):
    source = """import threading, time
def write_after_session():
    while True:
        deadline = time.time() + 0.01
        threading.main_thread().join(0.01)
        time.sleep(max(0, deadline - time.time()))
        if not threading.main_thread().is_alive(): return open('flushed', 'w').close()
threading.Thread(target=write_after_session).start()"""
    run = run_sources(tmp_path, small_tape, {"a": source})
    assert read_verdicts(run) == {"a": IDENTICAL} and len(list(run.glob("work/*/a/**/flushed"))) == 3


def test_file_from_the_future_keeps_its_time(tmp_path, small_tape):
    write_files(tmp_path, {"a/model": ""})
    os.utime(tmp_path / "a/model", (2**32, 2**32))
    run = run_sources(tmp_path, small_tape, {"a": "import os\nSEED = int(os.stat(__file__[:-10] + 'model').st_mtime)"})
    assert read_signals(run) == {"a": 2**32} and read_verdicts(run) == {"a": IDENTICAL}
