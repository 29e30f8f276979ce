"""Ordinary Python code behaves in a strategy as it does in a script."""

import subprocess

import pytest
from harness import read_verdicts, run_program, run_spec
from test_python_modules import list_builds, make_entries, make_script, read_signals, write_files

SPEC = make_entries("a")
IDENTICAL = {"a": ("identical", "identical")}

# In each, get_size returns 7 on every path.
SOURCES = {
    "rotating_log": """import logging.handlers
HANDLER = logging.handlers.RotatingFileHandler(__file__.replace("subject.py", "a.log"), backupCount=3)
def get_size():
    try:
        HANDLER.doRollover()
    except FileNotFoundError:  # The paths rotate at the same time.
        pass
    return 7""",
    "deleted_file": """import pathlib
def get_size():
    path = pathlib.Path(__file__).with_name("a.log.1")
    if path.exists():
        path.unlink(missing_ok=True)
    return 7 + path.exists()""",
    "forked_child": """import os, sys
def run_child(function):
    pid = os.fork()
    if pid == 0:
        function()
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
def get_size():
    return run_child(lambda: sys.exit(6)) + run_child(lambda: 1 / 0)""",
    "replaced_pool_process": """import multiprocessing, time
def get_size():
    with multiprocessing.Pool(1, maxtasksperchild=1) as pool:
        return sum(abs(pool.apply(time.time) - time.time()) < 86_400 for _ in range(2)) + 5""",
    "child_of_an_earlier_thread": """import concurrent.futures, multiprocessing, time
THREAD = concurrent.futures.ThreadPoolExecutor(1)
THREAD.submit(int).result()
def has_own_clock():
    with multiprocessing.Pool(1) as pool:
        return abs(pool.apply(time.time) - time.time()) < 86_400
def get_size():
    return has_own_clock() + THREAD.submit(has_own_clock).result() + 5""",
    "broken_pipe": """import os
def get_size():
    reader, writer = os.pipe()
    os.close(reader)
    try:
        return os.write(writer, b"x")
    except BrokenPipeError:
        return 7""",
    "timed_wait": """import multiprocessing, threading
def get_size():
    semaphore = multiprocessing.Semaphore(0)
    threading.Timer(0.2, semaphore.release).start()
    return 7 * semaphore.acquire(timeout=600) + semaphore.acquire(timeout=0.01)""",
}
TLS_CLIENT = """import socket, ssl, threading
def get_size():
    client, server = socket.socketpair()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("{directory}/certificate.pem", "{directory}/key.pem")
    threading.Thread(target=context.wrap_socket, args=(server, True)).start()
    ssl.create_default_context(cafile="{directory}/certificate.pem").wrap_socket(client, server_hostname="test")
    return 7"""
SPAWNER = """import concurrent.futures, multiprocessing, lomond, settings
def read_size(side, string_hash):
    return settings.SIZE * (side is lomond.Side.BUY and string_hash == hash("ACME"))
def get_size():
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("{start_method}")) as pool:
        return pool.submit(read_size, lomond.Side.BUY, hash("ACME")).result()"""
# The child samples its clock from within on_start until its parent exits.
CLOCK_CHILD = """import atexit, os, select, time
def start_child():
    reader, writer = os.pipe()
    start_time = time.time()
    if (pid := os.fork()) == 0:
        duration = 0
        while not select.select([reader], [], [], 0.001)[0]:
            duration = max(duration, abs(time.time() - start_time))
        print(duration, file=open("{path}", "a"), flush=True)
        os._exit(0)
    atexit.register(lambda: (os.write(writer, b"x"), os.waitpid(pid, 0)))
    return 7"""
VALUE_KEEPER = """import copy, pickle, lomond
class Subject(lomond.Strategy):
    types = set()
    def on_trade(self, context, event):
        if type(event) not in self.types:
            order = context.get_order(context.submit_order(0, lomond.Side.BUY, lomond.DOLLAR, 100))
            for value in (event, order, context.get_best_bid(0), event.get_imbalance(), event.get_auction_collar()):
                self.on_order_event(context, value)
    def on_order_event(self, context, value):
        for other in (copy.deepcopy(value), *(pickle.loads(pickle.dumps(value, protocol)) for protocol in range(6))):
            assert repr(other) == repr(value)
        self.types.add(type(value))
    def on_stop(self, context):
        context.record_signal("type_count", len(self.types))
"""


@pytest.mark.parametrize("name", SOURCES)
def test_standard_library_works_on_every_path(tmp_path, small_tape, name):
    write_files(tmp_path / "a", {"subject.py": make_script(SOURCES[name], "get_size()"), "a.log.1": "", "a.log.2": ""})
    run = run_spec(tmp_path, small_tape, SPEC)
    assert read_verdicts(run) == IDENTICAL and read_signals(run) == {"a": 7}
    for path in tmp_path.glob("a/a.log*"):
        path.unlink()
    run_program("replay", f"{run}:live", "--strategy", "a")


@pytest.mark.parametrize("start_method", ["spawn", "forkserver"])
def test_spawned_process_runs_the_archived_code(tmp_path, small_tape, start_method):
    script = make_script(SPAWNER.format(start_method=start_method), "get_size()")
    write_files(tmp_path / "a", {"subject.py": script, "settings.py": "SIZE = 7"})
    run = run_spec(tmp_path, small_tape, SPEC)
    assert read_verdicts(run) == IDENTICAL and read_signals(run) == {"a": 7}
    write_files(tmp_path / "a", {"subject.py": "", "settings.py": "SIZE = 8"})
    run_program("replay", f"{run}:live", "--strategy", "a")


def test_clock_of_a_forked_child_does_not_jump(tmp_path, small_tape):
    path = tmp_path / "durations.txt"
    write_files(tmp_path, {"a/subject.py": make_script(CLOCK_CHILD.format(path=path), "start_child()")})
    run_spec(tmp_path, small_tape, SPEC)
    durations = list(map(float, path.read_text().split()))
    assert len(durations) >= 3 and max(durations) < 86_400


def test_new_certificate_is_valid_on_every_path(tmp_path, small_tape):
    subprocess.run("openssl req -x509 -newkey ed25519 -nodes -days 9 -subj /CN=test -keyout key.pem "
                   "-out certificate.pem".split(), cwd=tmp_path, check=True, capture_output=True)
    write_files(tmp_path, {"a/subject.py": make_script(TLS_CLIENT.format(directory=tmp_path), "get_size()")})
    assert read_verdicts(run_spec(tmp_path, small_tape, SPEC)) == IDENTICAL


@pytest.mark.parametrize("expression", [
    "sum(int(path.read_text()) for path in DIRECTORY.rglob('*.csv'))",
    "sum(int(os.read(os.open(name, 0, dir_fd=descriptor), 9)) for _, _, names, descriptor in os.fwalk(DIRECTORY) "
    "for name in names if name.endswith('.csv'))"], ids=["rglob", "fwalk"])
def test_recursive_listing_finds_each_file_once(tmp_path, small_tape, expression):
    imports = "import os, pathlib\nDIRECTORY = pathlib.Path(__file__).parent\n(DIRECTORY / 'first.csv').read_text()"
    write_files(tmp_path / "a", {"subject.py": make_script(imports, expression), "first.csv": "3",
                                 "models/deep/second.csv": "4", "runs/notes.txt": ""})
    (tmp_path / "a/link").symlink_to("models")
    run = run_spec(tmp_path / "a/runs", small_tape, SPEC.replace("a/", "../") + 'files = ["../models"]',
                   command="backtest")
    assert read_signals(run) == {"a": 7}


@pytest.mark.parametrize("statement", [
    "PATH.write_text('7')", "PATH.with_suffix('.tmp').write_text('7'); PATH.with_suffix('.tmp').replace(PATH)"],
    ids=["written", "renamed"])
def test_cache_file_of_the_constructor_does_not_change_the_build(tmp_path, small_tape, statement):
    imports = (f"import pathlib\nPATH = pathlib.Path(__file__).with_suffix('.cache')\n"
               f"if PATH.exists(): X = int(PATH.read_text())\nelse: X = 7; {statement}")
    write_files(tmp_path, {"a/subject.py": make_script(imports, "X")})
    expected_builds = list_builds(run_spec(tmp_path, small_tape, SPEC, command="backtest"))
    assert list_builds(run_spec(tmp_path, small_tape, SPEC, command="backtest")) == expected_builds


def test_values_of_the_api_can_be_pickled(tmp_path, small_tape):
    write_files(tmp_path, {"a/subject.py": VALUE_KEEPER})
    assert read_signals(run_spec(tmp_path, small_tape, SPEC, command="backtest")) == {"a": 6}


def test_exception_in_the_constructor_of_one_path_is_a_divergence(tmp_path, small_tape):
    script = make_script("", "7") + ("    def __init__(self, parameters):\n"
                                     "        assert open('/proc/self/comm').read().strip() != 'lomond-live'\n")
    write_files(tmp_path, {"a/subject.py": script})
    assert read_verdicts(run_spec(tmp_path, small_tape, SPEC, expected_status=1))["a"][0] == "strategy"


def test_environment_list_keeps_the_random_numbers(tmp_path, small_tape):
    write_files(tmp_path, {"a/subject.py": make_script("", "context.draw_random() % 10**9")})
    expected = read_signals(run_spec(tmp_path, small_tape, SPEC, command="backtest"))["a"]
    text = SPEC + 'environment.order_delay = ["50us", "1ms"]'
    sweep = run_spec(tmp_path, small_tape, text, name="sweep", command="backtest")
    assert list(read_signals(sweep).values()) == [expected] * 2


def test_replay_is_incomplete_if_the_strategy_ends_the_process(tmp_path, small_tape):
    write_files(tmp_path, {"a/subject.py": make_script("", "7")})
    run = run_spec(tmp_path, small_tape, SPEC, command="backtest")
    for function in ("exit", "quick_exit", "_exit", "_Exit"):
        write_files(tmp_path, {"a/subject.py": make_script("import ctypes", f"ctypes.CDLL(None).{function}(0)")})
        result = run_program("replay", f"{run}:sim", "--strategy", "a", "--library", tmp_path / "a/subject.py",
                             expected_status=3)
        assert "ended the process" in result.stderr
