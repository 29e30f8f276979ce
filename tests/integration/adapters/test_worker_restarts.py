"""A restart halts a session only for a failure of its strategy."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from handmade_tape import encode_listing, encode_quote, encode_system_event, encode_trading_action
from harness import (PROGRAM, export_rows, finish_program, read_summary, read_verdicts, run_program, run_spec,
                     start_program, wait_until, write_spec)
from python_strategies import write_strategies

IDENTICAL = ("identical", "identical")
LONG_TIMEOUT = 'cluster.callback_timeout = "600s"\n'


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    """Adds a bid and an offer every 2 ms. The bids have the odd order references up to 299."""
    path = tmp_path_factory.mktemp("tape") / "day.itch"
    path.write_bytes(b"".join([
        encode_system_event("03:00:00", "O"), encode_listing("03:10:00"), encode_trading_action("03:10:00", "T"),
        encode_system_event("04:00:00", "S"), encode_system_event("09:30:00", "Q"),
        *(encode_quote(f"10:00:00.{index:03}", index, 10.00, 10.05) for index in range(1, 300, 2))]))
    return path


def test_second_restart_with_the_feed_ahead_of_the_venue(tmp_path, tape):
    """Each worker is killed twice while its order is unanswered. The references cover each phase of the checkpoints."""
    text = write_strategies(tmp_path, {"killed": f"""
        def __init__(self, parameters):
            self.reference = parameters.get_integer("reference", 0)
        def on_book_update(self, context, event):
            if event.order_reference == self.reference:
                context.submit_order(0, lomond.Side.BUY, 90_000, 100)
                context.set_timer(context.get_time() + 10 * lomond.MILLISECOND)
        def on_timer(self, context, timer_id):
            for kill_index in range(2):
                marker = "{tmp_path}/%s-%d-%d" % (open("/proc/self/comm").read().strip(), self.reference, kill_index)
                if not os.path.exists(marker):
                    os.mkdir(marker)
                    time.sleep(0.5)  # No session waits for the commit of its checkpoint.
                    os.kill(os.getpid(), signal.SIGKILL)
        def on_save(self):
            return b"no state"
        def on_load(self, state):
            pass
        """}) + "parameters.reference = [101, 111, 121, 131]"
    settings = 'environment.report_delay = "30ms"\ncluster = { slice_messages = 10, checkpoint_slices = 4 }\n'
    directory = run_spec(tmp_path, tape, settings + text)
    assert set(read_verdicts(directory).values()) == {IDENTICAL}


def test_interrupt_signal_only_restarts_a_python_worker(tmp_path, tape):
    directory = run_spec(tmp_path, tape, write_strategies(tmp_path, {"interrupted": f"""
        def on_stop(self, context):
            if not os.path.exists("{tmp_path}/interrupted"):
                open("{tmp_path}/interrupted", "w").close()
                os.kill(os.getpid(), signal.SIGINT)
                time.sleep(10)
        """}))
    assert read_verdicts(directory) == {"interrupted": IDENTICAL}


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_missing_python_plugin_leaves_the_session_resumable(tmp_path, tape, command):
    installation = tmp_path / "installation"
    installation.mkdir()
    program, plugin = (shutil.copy(PROGRAM.with_name(name), installation) for name in ("lomond", "liblomond_python.so"))
    spec, directory = write_spec(tmp_path, tape, write_strategies(tmp_path, {"correct": f"""
        def on_stop(self, context):
            if open("/proc/self/comm").read() != "lomond-replay\\n" and not os.path.exists("{tmp_path}/repaired"):
                os.system("rm -f {plugin}")
                for pid in os.popen("cat /proc/%d/task/*/children" % os.getppid()).read().split():
                    if "internal-template" in open("/proc/%s/cmdline" % pid).read():  # It has loaded the plugin.
                        os.kill(int(pid), signal.SIGKILL)
                os.kill(os.getpid(), signal.SIGKILL)
        """}))
    arguments = [program, command, spec, "--output", directory]
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.returncode == 3 and "liblomond_python.so" in result.stdout + result.stderr
    shutil.copy(PROGRAM.with_name("liblomond_python.so"), plugin)
    (tmp_path / "repaired").touch()
    subprocess.run(arguments, check=True)


def test_resume_in_which_a_strategy_does_not_load_is_refused(tmp_path, tape):
    spec, directory = write_spec(tmp_path, tape, LONG_TIMEOUT + write_strategies(tmp_path, {
        "other": "pass", "waiting": f"""
        def __init__(self, parameters):
            assert not os.path.exists("{tmp_path}/outage")
        def on_stop(self, context):
            open("{tmp_path}/reached", "w").close()
            while not os.path.exists("{tmp_path}/release"):
                time.sleep(0.02)
        """}))
    arguments = ["run", spec, "--output", directory]
    process = start_program(*arguments)
    wait_until((tmp_path / "reached").exists)
    process.terminate()
    finish_program(process, 3)
    (tmp_path / "outage").touch()
    assert "was not resumed" in run_program(*arguments, expected_status=2).stderr
    (tmp_path / "outage").rename(tmp_path / "release")
    run_program(*arguments)


def test_stalled_template_is_replaced(tmp_path, tape):
    """strace delays the template's next fork by 50 s. The template must be killed before that fork returns."""
    spec, directory = write_spec(tmp_path, tape, LONG_TIMEOUT + write_strategies(tmp_path, {"killed": f"""
        def on_start(self, context):
            if open("/proc/self/comm").read() == "lomond-live\\n" and not os.path.exists("{tmp_path}/traced"):
                os.symlink("/proc/%d" % os.getppid(), "{tmp_path}/host")
                while not os.path.exists("{tmp_path}/traced"):
                    time.sleep(0.02)
                os.kill(os.getpid(), signal.SIGKILL)
        """}))
    process = start_program("run", spec, "--output", directory)
    wait_until((tmp_path / "host").exists)
    [template_pid] = [pid for path in tmp_path.glob("host/task/*/children") for pid in path.read_text().split()
                      if "internal-template" in Path(f"/proc/{pid}/cmdline").read_text()]
    with subprocess.Popen(["strace", "--trace=clone,wait4", "--inject=clone:delay_enter=50s", "-p", template_pid],
                          stderr=subprocess.PIPE, text=True) as tracer:
        first_line = tracer.stderr.readline()
        (tmp_path / "traced").touch()
        finish_program(process)
        tracer.kill()
        assert "attached" in first_line and "wait4" not in tracer.stderr.read()


# Buys 100 shares at each of five offers. Once the first `live` worker has 300, it is killed, and all workers buy 200.
CHANGING_BUYER = """
    def on_start(self, context):
        while open("/proc/self/comm").read() != "lomond-live\\n" and os.path.exists("{directory}/armed"):
            time.sleep(0.02)
    def on_book_update(self, context, event):
        if event.order_reference % 60 == 0:
            context.submit_order(0, lomond.Side.BUY, event.price, 200 if os.path.exists("{directory}/killed") else 100)
    def on_order_filled(self, context, event):
        if context.get_position(0) == 300 and os.path.exists("{directory}/armed"):
            os.rename("{directory}/armed", "{directory}/killed")
            {before_kill}
            os.kill(os.getpid(), signal.SIGKILL)
    """
KILL_HOST = "os.kill(os.getppid(), signal.SIGKILL)"
KILL_LAUNCHER = """os.kill(int(open(f"/proc/{os.getppid()}/stat").read().rpartition(")")[2].split()[1]), signal.SIGKILL)
            time.sleep(60)"""


def run_changing_buyer(directory, tape, earlier_settings, before_kill="pass"):
    """Returns the quantities of the fills that `live` exports."""
    text = write_strategies(directory, {"buyer": CHANGING_BUYER.format(directory=directory, before_kill=before_kill)})
    earlier_run = run_spec(directory, tape, text + earlier_settings, name="earlier", command="backtest")
    (directory / "armed").touch()
    arguments = (directory, tape, LONG_TIMEOUT + text, "--predict-from", earlier_run)
    if before_kill == KILL_LAUNCHER:
        run_spec(*arguments, expected_status=-signal.SIGKILL)
    run = run_spec(*arguments, expected_status=1)
    assert read_summary(run)["counters"]["predicted_steps"] > 0
    assert read_summary(run)["strategies"][0]["live"]["halt"]["cause"] == "nondeterminism"
    return [row["quantity"] for row in export_rows(run, "live", "reports") if row["type"] == "filled"]


def test_restart_that_contradicts_a_prediction_of_the_same_session_halts(tmp_path, tape):
    assert 200 not in run_changing_buyer(tmp_path, tape, "", KILL_HOST)


def test_prediction_of_another_session_commits_orders_before_their_fills(tmp_path, tape):
    assert run_changing_buyer(tmp_path, tape, 'symbols = ["ACME"]')[:2] == [100, 100]


def test_halt_after_a_predicted_restart_exports_the_fills_of_the_failed_worker(tmp_path, tape):
    quantities = run_changing_buyer(tmp_path, tape, "")
    assert quantities[:2] == [100, 100] and 200 not in quantities


def test_halt_after_a_predicted_restart_exports_the_fills_of_the_failed_host(tmp_path, tape):
    assert run_changing_buyer(tmp_path, tape, "", KILL_HOST)[:2] == [100, 100]


@pytest.mark.xfail(strict=True, reason="the staged record is in the memory of the machine's supervisor")
def test_halt_after_a_predicted_restart_exports_the_fills_of_the_failed_machine(tmp_path, tape):
    assert run_changing_buyer(tmp_path, tape, "", KILL_LAUNCHER)[:2] == [100, 100]


def test_staging_changes_no_peak(tmp_path, tape):
    text = write_strategies(tmp_path, {"buyer": CHANGING_BUYER.format(directory=tmp_path, before_kill="pass")})
    run_spec(tmp_path, tape, "cluster.predictor = true\nlimits.max_peak_open_orders = 1\n" + text)


def test_restart_that_changes_only_predicted_timers_halts(tmp_path, tape):
    text = write_strategies(tmp_path, {"waiter": f"""
        def on_book_update(self, context, event):
            if event.order_reference % 60 == 0:
                context.set_timer(context.get_time() + (200 if os.path.exists("{tmp_path}/killed") else 100))
        def on_timer(self, context, timer_id):
            is_live = open("/proc/self/comm").read() == "lomond-live\\n"
            if timer_id == 3 and is_live and os.path.exists("{tmp_path}/armed"):
                os.rename("{tmp_path}/armed", "{tmp_path}/killed")
                os.kill(os.getpid(), signal.SIGKILL)
        """})
    earlier_run = run_spec(tmp_path, tape, text, name="earlier", command="backtest")
    (tmp_path / "armed").touch()
    run = run_spec(tmp_path, tape, text, "--predict-from", earlier_run, expected_status=1)
    assert read_summary(run)["strategies"][0]["live"]["halt"]["cause"] == "nondeterminism"
