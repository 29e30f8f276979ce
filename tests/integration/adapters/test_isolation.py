"""A strategy's failure affects only that strategy, and no other failure is attributed to it."""

import os
import signal

import pytest
from harness import (export_rows, finish_program, generate_tape, get_plugin_path, read_status, read_summary,
                     read_verdicts, run_program, run_spec, start_program, wait_until, write_spec)
from python_strategies import write_strategies

from promises.cluster import is_executing

IDENTICAL = ("identical", "identical")
CORRECT_STRATEGY = '[[strategy]]\nname = "correct"\ntype = "twap"\nsymbols = ["S0001"]\n'
FREQUENT_CHECKPOINTS = "slice_messages = 500\ncheckpoint_slices = 1\n"
each_command = pytest.mark.parametrize("command", ["run", "backtest"])


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 4000, 2)


def run_strategies(directory, tape, command, class_bodies, cluster_keys="", expected_status=3,
                   correct_verdict="identical"):
    """Runs them beside a correct strategy. Returns the halts of their `sim` sessions by name, and standard error."""
    text = f"[cluster]\n{cluster_keys}\n{CORRECT_STRATEGY}{write_strategies(directory, class_bodies)}"
    spec, output_directory = write_spec(directory, tape, text)
    result = run_program(command, spec, "--output", output_directory, expected_status=expected_status)
    halts = {strategy["name"]: strategy["sim"].get("halt") for strategy in read_summary(output_directory)["strategies"]}
    assert halts.pop("correct") is None
    assert command == "backtest" or read_verdicts(output_directory)["correct"] == (correct_verdict, "identical")
    return halts, result.stderr


def test_uninitialized_heap_memory_is_a_divergence(tmp_path, tape):
    sources = ["member", "large_block", "realloc", "aligned_alloc", "reused_block"]
    text = "".join(f'[[strategy]]\nname = "{source}"\nlibrary = "{get_plugin_path("uninitialized_strategy")}"\n'
                   f'parameters = {{ source = "{source}" }}\n' for source in [*sources, "calloc"])
    assert read_verdicts(run_spec(tmp_path, tape, text, expected_status=1)) == \
        {"calloc": IDENTICAL, **dict.fromkeys(sources, ("strategy", "strategy"))}
    assert b"differ" in run_program("replay", f"{tmp_path}/run:sim", "--strategy", "member", expected_status=1).stdout


@each_command
def test_outside_kills_in_one_call_change_no_result(tmp_path, tape, command):
    (tmp_path / "pids").mkdir()
    text = write_strategies(tmp_path, {"waiting": f"""
        def on_start(self, context):
            open(f"{tmp_path}/pids/{{os.getpid()}}", "w").close()
            while not os.path.exists("{tmp_path}/release"):
                time.sleep(0.02)
        """})
    spec, output_directory = write_spec(tmp_path, tape, f'[cluster]\ncallback_timeout = "600s"\n{text}')
    process = start_program(command, spec, "--output", output_directory)
    for signal_number in [signal.SIGKILL, signal.SIGTERM] * 7:
        pid_file = wait_until(lambda: next((tmp_path / "pids").iterdir(), None))
        pid_file.unlink()
        os.kill(int(pid_file.name), signal_number)
    (tmp_path / "release").touch()
    finish_program(process)
    assert "halt" not in read_summary(output_directory)["strategies"][0]["sim"]


def test_durations_of_successive_calls_are_not_added(tmp_path, tape):
    halts, _ = run_strategies(tmp_path, tape, "run", {"slow": """
        def on_start(self, context):
            time.sleep(0.8)
        def on_save(self):
            time.sleep(0.8)
            return b""
        def on_load(self, state):
            pass
        def on_stop(self, context):
            time.sleep(0.8)
        """}, FREQUENT_CHECKPOINTS + 'callback_timeout = "2s"', expected_status=0)
    assert halts == {"slow": None}
    assert "worker_restarts" not in read_summary(tmp_path / "run")["counters"]


def test_failure_outside_a_callback_names_its_call_and_event(tmp_path, tape):
    failures = {"crash": "os.abort()", "hang": "time.sleep(3600)", "exception": "raise ValueError()"}
    bodies = {f"stop_{name}": f"def on_stop(self, context):\n    {code}" for name, code in failures.items()}
    bodies |= {f"save_{name}": f"""
        update_count = 0
        def on_book_update(self, context, event):
            self.update_count += 1
        def on_save(self):
            if self.update_count > 1000:
                {code}
            return b"%d" % self.update_count
        def on_load(self, state):
            self.update_count = int(state)
        """ for name, code in failures.items()}
    halts, _ = run_strategies(tmp_path, tape, "run", bodies, FREQUENT_CHECKPOINTS + 'callback_timeout = "2s"')
    for name, halt in halts.items():
        event_count = len(export_rows(tmp_path / "run", "sim", "inputs", name))
        assert (halt["cause"], halt["event_index"]) == ("strategy_failure", event_count) and event_count > 1000
        assert ("in on_stop" if name.startswith("stop") else f"in on_save before event {event_count}") in halt["reason"]


@each_command
def test_constructor_and_destructor_have_the_timeout(tmp_path, tape, command):
    halts, errors = run_strategies(tmp_path, tape, command, {
        "constructor": "def __init__(self, parameters):\n    time.sleep(3600)",
        "destructor": "def __del__(self):\n    time.sleep(3600)"}, 'callback_timeout = "2s"')
    reason = "the strategy exceeded cluster.callback_timeout = 2s, in the "
    assert halts == {"constructor": {"cause": "strategy_failure", "event_index": 0, "reason": reason + "constructor",
                                     "preceding_events": []},
                     "destructor": None}
    assert f"warning: sim/destructor: {reason}destructor" in errors


def test_failing_destructor_changes_no_reconciliation(tmp_path, tape):
    halts, _ = run_strategies(tmp_path, tape, "run", {"crashing": "def __del__(self):\n    os.abort()"},
                              '[environment.sim]\nfeed_delay = "1ms"', expected_status=0, correct_verdict="environment")
    assert halts == {"crashing": None} and read_verdicts(tmp_path / "run")["crashing"] == ("environment", "identical")
    backtest = run_spec(tmp_path, tape, '[environment]\nfeed_delay = "2ms"\n[[strategy]]\npython = "crashing.py"',
                        name="backtest", command="backtest")
    result = run_program("diff", f"{backtest}:sim", f"{tmp_path}/run:live", "--strategy", "crashing", expected_status=1)
    assert b"crashing: environment" in result.stdout


def test_crashing_constructor_hides_no_later_input_error(tmp_path, tape):
    text = write_strategies(tmp_path, {"crashing": "def __init__(self, parameters):\n    os.abort()"})
    spec, output_directory = write_spec(tmp_path, tape, text + CORRECT_STRATEGY + "parameters = { quantiy = 1 }")
    assert "quantiy" in run_program("run", spec, "--output", output_directory, expected_status=2).stderr


REARMING_STRATEGY = """
    def on_start(self, context):
        self.timer_count = 0
        context.set_timer(0)
    def on_timer(self, context, timer_id):
        self.timer_count += 1
        if self.timer_count < {}:
            context.set_timer({})
    """


@each_command
def test_timer_that_rearms_at_the_current_time_halts_at_a_fixed_event(tmp_path, tape, command):
    halts, _ = run_strategies(tmp_path, tape, command,
                              {"rearming": REARMING_STRATEGY.format(10**9, "context.get_time()")})
    assert halts["rearming"]["event_index"] == 2001 and "rearmed a timer" in halts["rearming"]["reason"]


def test_only_timer_chains_without_progress_are_floods(tmp_path, tape):
    halts, _ = run_strategies(tmp_path, tape, "backtest", {
        "nanosecond": REARMING_STRATEGY.format(10**9, "context.get_time() + 1"),
        "past": REARMING_STRATEGY.format(10**9, "-1"),
        "finite": REARMING_STRATEGY.format(2000, "context.get_time()"),
        "overdue": REARMING_STRATEGY.format(60_000, "(self.timer_count - 60_000) * lomond.SECOND")})
    # The report of the start of the day is among the events of the longer chain.
    assert {name: halt and halt["event_index"] for name, halt in halts.items()} == \
        {"nanosecond": 50_002, "past": 2001, "finite": None, "overdue": None}


def test_timer_delay_does_not_hide_a_rearming_timer(tmp_path, tape):
    halts, _ = run_strategies(tmp_path, tape, "backtest",
                              {"rearming": REARMING_STRATEGY.format(10**9, "context.get_time()")},
                              '[environment]\ntimer_delay = "50us"')
    assert halts["rearming"]["event_index"] == 50_002


@each_command
def test_output_and_exception_text_are_bounded(tmp_path, tape, command):
    halts, errors = run_strategies(tmp_path, tape, command, {
        "printing": """
            def on_stop(self, context):
                for _ in range(2000):
                    print("x" * 10_000)
                context.write_log("last line")
            """,
        "raising": 'def on_start(self, context):\n    raise ValueError("first" + "\\u20ac" * 10**6 + "last")'})
    logs = errors + "".join(path.read_text() for path in (tmp_path / "run").glob("logs/*"))
    path_count = 3 if command == "run" else 1
    assert 8 << 20 < len(logs) / path_count < 9 << 20 and logs.count("last line") == path_count
    assert "warning: sim/printing: the strategy's output exceeded cluster.strategy_log_mib = 8" in errors
    reason = halts["raising"]["reason"]
    assert halts["printing"] is None and len(reason.encode()) < 17_000
    assert "first\u20ac" in reason and "\u20ac [" in reason and "bytes omitted] \u20ac" in reason and "last" in reason


@each_command
def test_memory_is_bounded(tmp_path, tape, command):
    halts, _ = run_strategies(tmp_path, tape, command, {"allocating": """
        def on_stop(self, context):
            blocks = []
            for _ in range(100):
                blocks.append(b"x" * 10**7)
                time.sleep(0.02)
        """}, "strategy_memory_mib = 100")
    assert halts["allocating"]["reason"] == "the strategy exceeded cluster.strategy_memory_mib = 100, in on_stop"
    assert halts["allocating"]["event_index"] > 1000


def test_books_of_a_backtest_do_not_count_toward_the_memory_limit(tmp_path):
    large_tape = generate_tape(tmp_path / "large.itch", 1_500_000, 500)
    text = '[[strategy]]\ntype = "observer"\n[cluster]\nstrategy_memory_mib = 64\nslice_messages = 1000000\n'
    output_directory = run_spec(tmp_path, large_tape, text, command="backtest")
    assert read_summary(output_directory)["strategies"][0]["sim"].get("halt") is None


@pytest.mark.parametrize("killed_process", ["os.getpid()", "os.getppid()"], ids=["worker", "host"])
def test_counters_include_the_work_before_a_restart(tmp_path, tape, killed_process):
    # Each path commits 500 timers and uses 0.5 s of CPU, which the process after the kill does not repeat.
    run_strategies(tmp_path, tape, "run", {"restarted": REARMING_STRATEGY.format(500, "self.timer_count * 10**6") + f"""
    def on_stop(self, context):
        marker = "{tmp_path}/" + open("/proc/self/comm").read().strip()
        if not os.path.exists(marker):
            open(marker, "w").close()
            end_time = time.process_time() + 0.5
            while time.process_time() < end_time:
                pass
            with open(marker, "w") as file:
                file.write(str(int(end_time * 1000)))
            time.sleep(1)
            os.kill({killed_process}, signal.SIGKILL)
            time.sleep(60)
    """}, expected_status=0)
    status = read_status(tmp_path / "run")
    assert status["counters"]["node_restarts"] + status["counters"].get("worker_restarts", 0) == 3
    for path in ("sim", "live"):
        session = status["sessions"][f"{path}/restarted"]
        assert 500 <= session["dependent_commits"] < 600
        assert session[f"cpu_ms.{path}_worker"] >= int((tmp_path / f"lomond-{path}").read_text())
    for name in ("dependent_commits", "venue_exchanges", "cpu_ms.live_worker"):
        assert status["counters"][name] == sum(session.get(name, 0) for session in status["sessions"].values())


@pytest.mark.parametrize("value", ["words[1]", "0"], ids=["copy", "zero"])
def test_stray_write_of_a_plausible_slice_index_halts_the_strategy(tmp_path, tape, value):
    """The page starts with SharedPage::kCanary. Word 1 is WorkerPage::low, and word 3 is WorkerPage::predictor_low."""
    halts, _ = run_strategies(tmp_path, tape, "run", {"writing": f"""
        def on_start(self, context):
            import ctypes
            for line in open("/proc/self/maps").readlines():
                if " rw-s " in line and "memfd:lomond" in line:
                    words = (ctypes.c_uint64 * 4).from_address(int(line.partition("-")[0], 16))
                    if words[0] == 0x9B1F62D47A0CE385:
                        words[3] = {value}
        """}, "slice_messages = 50")
    assert halts["writing"]["cause"] == "strategy_failure" and "overwrote memory" in halts["writing"]["reason"]


OVERWRITING_STRATEGY = """
    def on_trade(self, context, event):
        import ctypes
        for line in open("/proc/self/maps").readlines():
            if " rw-s " in line and "memfd:" in line:
                start, end = (int(address, 16) for address in line.split()[0].split("-"))
                ctypes.memset(start, {}, end - start)
        {}
    """


@each_command
def test_overwritten_shared_memory_halts_only_that_strategy(tmp_path, tape, command):
    endings = {"crash": "os.abort()", "exit": "os._exit(0)", "hang": "time.sleep(3600)"}
    bodies = {f"{name}_{value}": OVERWRITING_STRATEGY.format(value, ending)
              for name, ending in endings.items() for value in (0, 1, 255)}
    halts, _ = run_strategies(tmp_path, tape, command, bodies)
    assert all(halt["cause"] == "strategy_failure" and "overwrote memory" in halt["reason"] for halt in halts.values())
    if command == "run":
        status = read_status(tmp_path / "run")
        assert status["counters"]["node_restarts"] == 0 and max(status["counters"].values()) < 1 << 50
        assert status["sessions"]["live/correct"]["dependent_commits"] > 0


def test_stray_write_to_the_descriptor_of_the_journal_fails(tmp_path, tape):
    halts, _ = run_strategies(tmp_path, tape, "backtest", {"writing": """
        def on_start(self, context):
            for descriptor in range(3, 64):
                path = f"/proc/self/fd/{descriptor}"
                if os.path.realpath(path).endswith("/segments") and os.lstat(path).st_mode & 0o200:
                    os.write(descriptor, b"09:30:01 order 12 filled at 113.10")
        """})
    assert "OSError" in halts["writing"]["reason"]


@each_command
@pytest.mark.parametrize("is_killed", [False, True])
def test_descendants_end_with_the_run(tmp_path, tape, command, is_killed):
    text = write_strategies(tmp_path, {"parent": f"""
        def __init__(self, parameters):
            os.system("setsid env -i sleep 900 >/dev/null 2>&1 & echo $! >>{tmp_path}/pids")
        def on_start(self, context):
            open("{tmp_path}/started", "w").close()
            time.sleep({900 * is_killed})
        """})
    spec, output_directory = write_spec(tmp_path, tape, text)
    process = start_program(command, spec, "--output", output_directory)
    if is_killed:
        wait_until((tmp_path / "started").exists)
        process.kill()
    finish_program(process, -signal.SIGKILL if is_killed else 0)
    pids = (tmp_path / "pids").read_text().split()
    assert len(pids) >= 2
    wait_until(lambda: not any(map(is_executing, pids)))


def test_busy_threads_share_the_weight_of_one(tmp_path, tape):
    text = write_strategies(tmp_path, {"threaded": """
        def on_start(self, context):
            import hashlib, threading
            threads = [threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha1", b"", b"", 10**9), daemon=True)
                       for _ in range(8)]
            for thread in threads:
                thread.start()
            while sum(1.25 ** -os.getpriority(os.PRIO_PROCESS, thread.native_id) for thread in threads) > \\
                    max(1.25 ** -os.nice(0), 8.001 * 1.25 ** -19):
                time.sleep(0.05)
            os._exit(7)
        """})
    output_directory = run_spec(tmp_path, tape, text, command="backtest", expected_status=3,
                                prefix=("taskset", "-c", min(os.sched_getaffinity(0))))
    assert "exit status 7" in read_summary(output_directory)["strategies"][0]["sim"]["halt"]["reason"]


def test_workers_share_addresses_only_within_a_path(tmp_path, tape):
    body = f"""
        def on_start(self, context):
            path = open("/proc/self/cmdline").read().split("\\0")[2].split("/")[0]
            open("{tmp_path}/" + path + ".addresses", "a").write(open("/proc/self/maps").read(12) + " ")
        """
    run_strategies(tmp_path, tape, "run", {"first": body, "second": body}, "hosts = 1", expected_status=0)
    addresses = [set((tmp_path / f"{path}.addresses").read_text().split()) for path in ("sim", "live", "replay")]
    assert list(map(len, addresses)) == [1, 1, 1] and len(set.union(*addresses)) == 3


def test_killed_template_is_replaced(tmp_path, tape):
    run_strategies(tmp_path, tape, "run", {"killing": f"""
        def on_start(self, context):
            import glob
            if open("/proc/self/comm").read() == "lomond-live\\n" and not os.path.exists("{tmp_path}/killed"):
                open("{tmp_path}/killed", "w").close()
                siblings = " ".join(open(path).read() for path in glob.glob(f"/proc/{{os.getppid()}}/task/*/children"))
                pids = [pid for pid in siblings.split() if "-template" in open(f"/proc/{{pid}}/cmdline").read()]
                assert len(pids) == 2  # One is for Python.
                for pid in pids:
                    os.kill(int(pid), signal.SIGKILL)
                os.kill(os.getpid(), signal.SIGKILL)
        """}, expected_status=0)
    counters = read_status(tmp_path / "run")["counters"]
    assert (counters["node_restarts"], counters["worker_restarts"]) == (0, 1)
