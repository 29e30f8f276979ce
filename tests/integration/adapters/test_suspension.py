"""Repeated failures of the machine or of Lomond seal no session, hold no other strategy, and end the run."""

import pytest
from harness import digest_exports, generate_tape, read_summary, read_verdicts, run_program, run_spec
from python_strategies import write_strategies

OBSERVER = '[[strategy]]\nname = "correct"\ntype = "observer"\n'
SMALL_SLICES = "cluster = { slice_messages = 100, window_slices = 2, checkpoint_slices = 4 }\n"
WALL_CLOCK = 'clock = "wall"\nwall = { start_time = "09:30:00", end_time = "09:30:10", speed = 10 }\n'
# It stands in for a machine that kills the process for lack of memory, at a slightly different event each time.
KILLED_TRADER = """
    trade_count = 0
    def on_trade(self, context, event):
        if not context.get_open_orders(event.instrument_id):
            context.submit_order(event.instrument_id, lomond.Side.BUY, event.ask_price + 10_000, 1)
        self.trade_count += 1
        if self.trade_count == 20 + os.getpid() % 2 and not os.path.exists("{directory}/repaired"):
            if "{path}" in open("/proc/self/comm").read():
                os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 3000, 1)


def write_killed_trader(directory, path):
    return write_strategies(directory, {"trader": KILLED_TRADER.format(directory=directory, path=path)})


def read_strategies(output_directory):
    return {strategy["name"]: strategy for strategy in read_summary(output_directory)["strategies"]}


def check_suspension(output_directory, expected_reason):
    run = read_summary(output_directory)["run"]
    assert not run["is_final"] and "/trader is suspended" in run["stop_reason"]
    assert expected_reason in run["stop_reason"]


@pytest.mark.parametrize("path", ["live", "replay"])
def test_killed_session_resumes_with_the_results_of_an_undisturbed_run(tmp_path, tape, path):
    text = SMALL_SLICES + OBSERVER + write_killed_trader(tmp_path, path)
    directory = run_spec(tmp_path, tape, text, expected_status=3)
    check_suspension(directory, "32 times without progress")
    assert read_verdicts(directory)["correct"] == ("identical", "identical")
    (tmp_path / "repaired").touch()
    assert read_verdicts(run_spec(tmp_path, tape, text))["trader"] == ("identical", "identical")
    assert digest_exports(directory) == digest_exports(run_spec(tmp_path, tape, text, name="undisturbed"))


def test_killed_session_resumes_on_the_wall_clock(tmp_path, tape):
    text = WALL_CLOCK + SMALL_SLICES + OBSERVER + write_killed_trader(tmp_path, "live")
    directory = run_spec(tmp_path, tape, text, expected_status=3)
    check_suspension(directory, "32 times without progress")
    assert read_verdicts(directory)["correct"] == ("environment", "identical")
    (tmp_path / "repaired").touch()
    assert read_verdicts(run_spec(tmp_path, tape, text))["trader"] == ("environment", "identical")
    run_program("verify", directory)


def test_killed_backtest_is_repeated(tmp_path, tape):
    text = OBSERVER + write_killed_trader(tmp_path, path="")
    directory = run_spec(tmp_path, tape, text, command="backtest", expected_status=3)
    check_suspension(directory, "32 times without progress")
    first_strategies = read_strategies(directory)
    (tmp_path / "repaired").touch()
    strategies = read_strategies(run_spec(tmp_path, tape, text, command="backtest"))
    assert strategies["correct"] == first_strategies["correct"] and strategies["trader"]["sim"]["fills"] > 20


def test_failed_internal_check_seals_no_halt(tmp_path, tape):
    text = SMALL_SLICES + OBSERVER + '[[strategy]]\nname = "trader"\ntype = "market_maker"\n'
    directory = run_spec(tmp_path, tape, text, planted_bug="fail_internal_check", expected_status=3)
    check_suspension(directory, "internal error")
    assert read_verdicts(directory)["correct"] == ("identical", "identical")
    assert read_verdicts(run_spec(tmp_path, tape, text, planted_bug="none"))["trader"] == ("identical", "identical")


def replace_vmstat(path):
    """Returns the prefix of a command that finds `path` at /proc/vmstat."""
    return "unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /proc/vmstat && exec "$@"', path


def test_host_that_is_killed_for_memory_does_not_restart_without_end(tmp_path, tape, user_namespaces):
    """A file replaces the kernel's count of such kills."""
    statistics = tmp_path / "vmstat"
    statistics.write_text("oom_kill 0\n")
    text = write_strategies(tmp_path, {"trader": f"""
        def on_start(self, context):
            if "sim" in open("/proc/self/comm").read():
                count = int(open("{statistics}").read().split()[1])
                with open("{statistics}", "r+") as file:
                    file.write("oom_kill %d" % (count + 1))
                os.kill(os.getppid(), signal.SIGKILL)
                time.sleep(60)
        """})
    run = read_summary(run_spec(tmp_path, tape, text, prefix=replace_vmstat(statistics), expected_status=3))["run"]
    assert not run["is_final"] and "without free memory" in run["stop_reason"]


def test_memory_kill_of_another_process_is_no_failure_of_a_node(tmp_path, tape, user_namespaces):
    """Five times, the strategy raises the count, waits for two reads (IN_CLOSE_NOWRITE), and kills its host."""
    statistics = tmp_path / "vmstat"
    statistics.write_text("oom_kill 0\n")
    text = write_strategies(tmp_path, {"trader": f"""
        def on_start(self, context):
            import ctypes, select
            if "sim" in open("/proc/self/comm").read() and (count := int(open("{statistics}").read().split()[1])) < 5:
                with open("{statistics}", "r+") as file:
                    file.write("oom_kill %d" % (count + 1))
                libc = ctypes.CDLL(None)
                events = libc.inotify_init()
                libc.inotify_add_watch(events, b"{statistics}", 0x10)
                for _ in range(2):
                    if select.select([events], [], [], 3)[0]:
                        os.read(events, 4096)
                os.kill(os.getppid(), signal.SIGKILL)
                time.sleep(60)
        """})
    directory = run_spec(tmp_path, tape, text, prefix=replace_vmstat(statistics))
    assert read_summary(directory)["counters"]["node_restarts"] >= 5


def test_suspension_does_not_prevent_later_batches(tmp_path, tape):
    text = SMALL_SLICES.replace("{", "{ batch_size = 1,") + write_killed_trader(tmp_path, "live") + OBSERVER
    directory = run_spec(tmp_path, tape, text, expected_status=3)
    check_suspension(directory, "32 times without progress")
    assert read_verdicts(directory)["correct"] == ("identical", "identical")
    (tmp_path / "repaired").touch()
    assert read_verdicts(run_spec(tmp_path, tape, text))["trader"] == ("identical", "identical")
