"""Limits halt no correct strategy, and no strategy holds or ends the run of the others."""

import pytest
from handmade_tape import encode_deletes, encode_listing, encode_quote, encode_system_event
from harness import (finish_program, generate_tape, get_plugin_path, read_summary, read_verdicts, run_program, run_spec,
                     start_program, wait_until, write_spec)
from python_strategies import write_strategies

START_OF_DAY = encode_system_event("03:00:00", "O") + encode_listing("03:10:00") + encode_system_event("04:00:00", "S")


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 4000, 2)


def test_overdue_timers_on_the_wall_clock_are_no_flood(tmp_path):
    """`live` stalls for 50 s of tape time, in which 500,000 timer events become due."""
    (tmp_path / "day.itch").write_bytes(
        START_OF_DAY + encode_quote("10:00:01", 1, 10, 11) + encode_deletes("10:03:00", 1, 2))
    text = 'clock = "wall"\nwall = { start_time = "10:00", speed = 100 }\n' + write_strategies(tmp_path, {"stalled": """
        timer_count = 0
        def on_book_update(self, context, event):
            if event.order_reference == 1 and self.timer_count == 0:
                context.set_timer(context.get_time(), 100 * lomond.MICROSECOND)
                time.sleep(0.5)
        def on_timer(self, context, timer_id):
            self.timer_count += 1
            if self.timer_count > 410_000:
                context.cancel_timer(timer_id)
        """})
    directory = run_spec(tmp_path, tmp_path / "day.itch", text)
    assert "halt" not in read_summary(directory)["strategies"][0]["live"]


def test_failed_allocation_on_one_path_is_no_divergence(tmp_path, tape):
    """Under `ulimit -v`, each path leaves a strategy another amount of address space."""
    directory = run_spec(tmp_path, tape, write_strategies(tmp_path, {"allocating": """
        def on_trade(self, context, event):
            if open("/proc/self/comm").read() == "lomond-live\\n":
                raise MemoryError()
        """}), expected_status=3)
    assert read_verdicts(directory)["allocating"] == ("incomplete", "incomplete")
    reason = read_summary(directory)["strategies"][0]["live"]["halt"]["reason"]
    assert "could not allocate memory" in reason and "raise MemoryError()" in reason


def test_consequences_of_a_failed_allocation_are_no_divergence(tmp_path, tape):
    """No machine has 2 ** 60 bytes."""
    failures = {"constructor": ("__init__", "bytes(1 << 60)"),
                "crash": ("on_trade", "ctypes.memset(libc.malloc(ctypes.c_size_t(1 << 60)), 0, 1)"),
                "assertion": ("on_trade", "assert libc.calloc(1, ctypes.c_size_t(1 << 60))"),
                "mapping": ("on_start", "mmap.mmap(-1, 1 << 60)")}
    directory = run_spec(tmp_path, tape, write_strategies(tmp_path, {name: f"""
        def {method}(self, *arguments):
            import ctypes, mmap
            libc = ctypes.CDLL(None)
            if open("/proc/self/comm").read() == "lomond-live\\n":
                {statement}
        """ for name, (method, statement) in failures.items()}), expected_status=3)
    assert read_verdicts(directory) == dict.fromkeys(failures, ("incomplete", "incomplete"))
    assert all("alloca" in strategy["live"]["halt"]["reason"] for strategy in read_summary(directory)["strategies"])


def test_probe_for_huge_pages_hides_no_divergence(tmp_path, tape):
    directory = run_spec(tmp_path, tape, write_strategies(tmp_path, {"probing": """
        def on_start(self, context):
            import contextlib, mmap
            with contextlib.suppress(OSError):
                mmap.mmap(-1, 1 << 40, mmap.MAP_PRIVATE | 0x40000)  # MAP_HUGETLB
        def on_trade(self, context, event):
            assert open("/proc/self/comm").read() != "lomond-live\\n"
        """}), expected_status=1)
    assert read_verdicts(directory)["probing"][0] == "strategy"


def test_crash_that_does_not_repeat_is_reported(tmp_path, tape):
    spec, directory = write_spec(tmp_path, tape, write_strategies(tmp_path, {"racing": f"""
        def on_start(self, context):
            if open("/proc/self/comm").read() == "lomond-live\\n" and not os.path.exists("{tmp_path}/crashed"):
                os.mkdir("{tmp_path}/crashed")
                os.abort()
        """}))
    errors = run_program("run", spec, "--output", directory).stderr
    for text in (errors, (directory / "annotations.txt").read_text()):
        assert "live/racing: the worker ended with signal 6" in text


def test_signal_of_a_scheduler_is_no_crash(tmp_path, tape):
    """Two crashes in one call would halt the session."""
    names = ("SIGXCPU", "SIGUSR1", "SIGUSR2")
    run_spec(tmp_path, tape, write_strategies(tmp_path, {name.lower(): f"""
        def on_start(self, context):
            with open("{tmp_path}/{name}.count", "a") as file:
                count = file.write(".") and file.tell()
            if count <= 2:
                os.kill(os.getpid(), signal.{name})
        """ for name in names}), command="backtest")
    assert [(tmp_path / f"{name}.count").read_text() for name in names] == ["..."] * 3


def test_child_of_a_backtest_cannot_hold_the_journal_lock(tmp_path, tape):
    """flock belongs to the open file description, so a kill during an append would leave the lock to the child."""
    run_spec(tmp_path, tape, write_strategies(tmp_path, {"forking": """
        def count_journal_writers(self):
            paths = [f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")]
            return sum(os.readlink(path).endswith("/segments") and os.lstat(path).st_mode & 0o600 == 0o200
                       for path in paths if os.path.islink(path))
        def on_stop(self, context):
            assert self.count_journal_writers() == 1
            if os.fork() == 0:
                os._exit(self.count_journal_writers())
            assert os.wait()[1] == 0
        """}), command="backtest")


def test_constructor_exception_on_one_path_diverges_despite_a_clock_offset(tmp_path, tape):
    text = 'environment.live.clock_offset = "1ms"\n' + write_strategies(tmp_path, {"throwing": """
        def __init__(self, parameters):
            assert open("/proc/self/comm").read() != "lomond-live\\n"
        """})
    assert read_verdicts(run_spec(tmp_path, tape, text, expected_status=1))["throwing"][0] == "strategy"


def test_crash_in_lomond_during_a_callback_is_no_divergence(tmp_path, tape):
    statements = {"correct": "ctypes.CDLL(None).dup3(2, 999, 0)",
                  "crashing": "ctypes.string_at(1)"}
    text = write_strategies(tmp_path, {name: f"""
        def on_trade(self, context, event):
            import ctypes
            if open("/proc/self/comm").read() == "lomond-live\\n":
                {statement}
        """ for name, statement in statements.items()})
    directory = run_spec(tmp_path, tape, text, planted_bug="invalid_time_address", expected_status=1)
    assert {strategy["name"]: (strategy["sim_vs_live"]["verdict"], strategy["live"]["halt"]["cause"])
            for strategy in read_summary(directory)["strategies"]} == \
        {"correct": ("incomplete", "worker_failure"), "crashing": ("strategy", "strategy_failure")}


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_snapshot_of_a_late_start_does_not_count_as_memory(tmp_path, command):
    quotes = b"".join(encode_quote("09:00:00", reference, 10, 11) for reference in range(1, 1_000_000, 2))
    (tmp_path / "day.itch").write_bytes(START_OF_DAY + quotes + encode_deletes("11:00:00", 1))
    text = write_strategies(tmp_path, {"idle": "def on_market_status(self, context, event):\n    time.sleep(0.2)"})
    run_spec(tmp_path, tmp_path / "day.itch", f'cluster.strategy_memory_mib = 64\n{text}start_time = "10:00"',
             command=command)


@pytest.mark.parametrize("command, path_count", [("run", 3), ("backtest", 1)])
def test_thread_that_reads_a_stream_does_not_delay_the_exit(tmp_path, tape, command, path_count):
    text = (f'[[strategy]]\nlibrary = "{get_plugin_path("stream_reading_strategy")}"\n'
            f'parameters.output_path = "{tmp_path}/output"')
    run_spec(tmp_path, tape, text, command=command)
    assert (tmp_path / "output").read_text() == "stopped\n" * path_count


def test_short_subprocesses_count_toward_the_callback_timeout(tmp_path, tape):
    text = 'cluster.callback_timeout = "1s"\n' + write_strategies(tmp_path, {"retrying": """
        def on_start(self, context):
            while sum(os.times()[:4]) < 3:
                os.system("i=0; while [ $i -lt 3000 ]; do i=$((i + 1)); done")
        """})
    directory = run_spec(tmp_path, tape, text, command="backtest", expected_status=3)
    assert "callback_timeout" in read_summary(directory)["strategies"][0]["sim"]["halt"]["reason"]


def test_worker_that_waits_for_its_predictor_holds_no_other_host(tmp_path, tape):
    text = ('[cluster]\nhosts = 2\nslice_messages = 100\npredictor = true\ncallback_timeout = "1h"\n'
            '[[strategy]]\nname = "correct"\ntype = "twap"\n') + write_strategies(tmp_path, {"hung": f"""
        def on_trade(self, context, event):
            while not os.path.exists("{tmp_path}/release"):
                time.sleep(0.05)
        """})
    spec, directory = write_spec(tmp_path, tape, text)
    process = start_program("run", spec, "--output", directory)
    try:
        wait_until(lambda: any('"correct"' in path.read_text() for path in directory.glob("verdicts.jsonl")))
    finally:
        (tmp_path / "release").touch()
        finish_program(process)


def test_long_feed_delay_does_not_fill_the_ring(tmp_path):
    """The limit on file sizes reduces the ring from 4 GiB to 96 MiB."""
    large_tape = generate_tape(tmp_path / "day.itch", 600_000, 40)
    text = ('cluster.slice_messages = 16384\n[[strategy]]\nname = "wide"\ntype = "observer"\n'
            '[[strategy]]\nname = "delayed"\ntype = "twap"\nsymbols = ["S0040"]\nenvironment.feed_delay = "30s"')
    directory = run_spec(tmp_path, large_tape, text, prefix=("prlimit", f"--fsize={96 << 20}"))
    assert set(read_verdicts(directory).values()) == {("identical", "identical")}


def test_strategy_that_leaks_descriptors_is_halted_alone(tmp_path, tape):
    """The worker then can open no further stream."""
    text = "cluster = { slice_messages = 500, checkpoint_slices = 1 }\n" + write_strategies(tmp_path, {
        "correct": "pass", "leaking": """
        def on_start(self, context):
            import contextlib, resource
            resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
            with contextlib.suppress(OSError):
                while True:
                    os.dup(0)
        def on_save(self):
            return b"no state"
        def on_load(self, state):
            pass
        """})
    spec, directory = write_spec(tmp_path, tape, text)
    assert "destructor" not in run_program("run", spec, "--output", directory, expected_status=3).stderr
    assert read_summary(directory)["strategies"][1]["live"]["halt"]["cause"] == "worker_failure"
    assert read_verdicts(directory)["correct"] == ("identical", "identical")


CLOSE_RANGE = "os.closerange(3, 256)"
CLOSE_SOCKETS = """[os.close(descriptor) for descriptor in range(3, 256)
                    if os.path.realpath(f"/proc/self/fd/{descriptor}").endswith("]")]"""


@pytest.mark.parametrize("callback, statement", [
    ("on_start", CLOSE_RANGE), ("on_order_filled", CLOSE_RANGE), ("on_order_filled", CLOSE_SOCKETS)],
    ids=["range_at_start", "range", "single"])
def test_strategy_that_closes_and_reuses_descriptors_is_halted_alone(tmp_path, tape, callback, statement):
    """Lomond's code then gets EINVAL, or waits for a file instead of its socket."""
    text = ('cluster = { slice_messages = 500, callback_timeout = "2s" }\n'
            '[[strategy]]\nname = "correct"\ntype = "twap"\n') + write_strategies(tmp_path, {"closing": f"""
        def on_trade(self, context, event):
            if not context.get_open_orders(event.instrument_id):
                context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price + 10_000, 1)
        def {callback}(self, context, *event):
            {statement}
            for _ in range(40):
                os.open(os.devnull, os.O_RDWR)
        """})
    directory = run_spec(tmp_path, tape, text, expected_status=3)
    summary = read_summary(directory)
    [halt] = [strategy["live"]["halt"] for strategy in summary["strategies"] if strategy["name"] == "closing"]
    assert halt["cause"] == "worker_failure" and "stop_reason" not in summary["run"]
    assert read_verdicts(directory)["correct"] == ("identical", "identical")


@pytest.mark.parametrize("max_open_files, expected_status", [(512, 0), (256, 2)])
def test_run_fits_the_limit_on_open_files_or_is_refused(tmp_path, tape, max_open_files, expected_status):
    """One `replay` host would need about 600."""
    spec, output_directory = write_spec(tmp_path, tape, f"""
        environment.live.report_delay = "1ms"
        strategy = [{{ type = "twap", symbols = ["S0001"], seeds = {list(range(24))} }}]""")
    launcher = start_program("run", spec, "--output", output_directory,
                             prefix=("prlimit", f"--nofile={max_open_files}"))
    assert ("raise `ulimit -Hn`" in finish_program(launcher, expected_status).stderr) == (expected_status == 2)
    assert not any("Too many open files" in path.read_text() for path in output_directory.glob("logs/*.log"))
