"""A run's results survive a power loss, and a repeated command gives the right ones."""

import re
import signal

import pytest
from harness import (finish_program, generate_tape, read_summary, read_verdicts, run_program, run_spec, start_program,
                     wait_until, write_spec)

TWAP = '[[strategy]]\ntype = "twap"\nsymbols = ["S0002"]\n'
WAITER = """import os, lomond
class Waiter(lomond.Strategy):
    def on_stop(self, context):
        os.system("touch {0}/reached; until test -e {0}/released; do sleep 0.05; done")
"""
WAITER_SPEC = 'cluster.callback_timeout = "1h"\n[[strategy]]\npython = "waiter.py"\n'


@pytest.fixture
def tape(tmp_path):
    return generate_tape(tmp_path / "day.itch", 3_000, 2)


@pytest.fixture
def stopped_run(tmp_path, tape):
    """Returns the arguments that resume it. The last is its directory."""
    (tmp_path / "waiter.py").write_text(WAITER.format(tmp_path))
    spec, run = write_spec(tmp_path, tape, WAITER_SPEC)
    launcher = start_program("run", spec, "--output", run)
    wait_until((tmp_path / "reached").exists)
    launcher.send_signal(signal.SIGTERM)
    finish_program(launcher, 3)
    (tmp_path / "released").touch()
    return "run", spec, "--output", run


def test_every_result_is_flushed_before_the_summary_appears(tmp_path, tape):
    """Follows the launcher's main thread, which writes these files."""
    trace = tmp_path / "trace"
    run_spec(tmp_path, tape, TWAP, prefix=["strace", "-y", "-o", trace, "-e", "trace=openat,fsync,rename"])
    calls = trace.read_text().partition('summary.json")')[0]
    flushed = re.findall(r'/([\w.]+)\.tmp", [\w|]*O_SYNC', calls) + re.findall(r"fsync\(.*/([\w.]+)>", calls)
    assert {"spec.toml", "verdicts.jsonl", "report.html", "table.txt", "summary.json"} <= set(flushed)


@pytest.mark.parametrize("damage", [lambda content: bytes(len(content)), lambda content: content[:20]],
                         ids=["zeroed", "truncated"])
def test_damaged_status_does_not_block_a_resume(stopped_run, damage):
    status_file = stopped_run[-1] / "status.bin"
    status_file.write_bytes(damage(status_file.read_bytes()))
    run_program(*stopped_run)
    assert list(read_verdicts(stopped_run[-1]).values()) == [("identical", "identical")]


def test_totals_of_an_unevaluated_strategy_are_unknown(stopped_run):
    [strategy] = read_summary(stopped_run[-1])["strategies"]
    assert {strategy["peak_position_difference"], *strategy["sim"].values(), *strategy["live"].values()} == {None}


def test_repeated_command_keeps_an_incomplete_result_that_no_verdict_shows(tmp_path, tape):
    """The check before a run reads only 256 MiB of the tape, so it misses that the tape ends before start_time."""
    unknown_frame = b"\xff\xffz".ljust(65_537, b"\0")
    content = tape.read_bytes()
    with tape.open("wb") as file:
        file.writelines([content[:-14], *[unknown_frame] * 4_300, content[-14:]])
    text = TWAP + TWAP + 'name = "late"\nstart_time = "23:59"\n'
    for _ in range(2):
        run = run_spec(tmp_path, tape, text, command="backtest", expected_status=3)
    tape.unlink()
    assert all("halt" not in strategy["sim"] for strategy in read_summary(run)["strategies"])
    assert run_program("runs", tmp_path).stdout.split()[-1] == b"incomplete"


@pytest.mark.parametrize("command, replicas", [("run", "journal-[345]"), ("backtest", "local")])
def test_result_from_an_unreadable_journal_is_not_final(tmp_path, tape, command, replicas):
    text = ("limits.min_order_messages = 999_999\ncluster = { journal_groups = 2, hosts = 2 }\n"
            + TWAP + "seeds = [1, 2, 3, 4]\n")
    run = run_spec(tmp_path, tape, text, command=command, expected_status=1)
    expected = read_summary(run)["strategies"]
    (run / "summary.json").unlink()
    hidden = [replica.rename(tmp_path / replica.name) for replica in list((run / "journal").glob(replicas))]
    run_spec(tmp_path, tape, text, command=command, expected_status=1 if command == "run" else 3)
    (run / "journal").rename(tmp_path / "journal")
    run_spec(tmp_path, tape, text, command=command, expected_status=None)
    assert command == "backtest" or read_summary(run)["result"] == "failed"
    (tmp_path / "journal").rename(run / "journal")
    for replica in hidden:
        replica.rename(run / "journal" / replica.name)
    summary = read_summary(run_spec(tmp_path, tape, text, command=command, expected_status=1))
    assert summary["strategies"] == expected and summary["run"]["is_final"]


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_resume_that_stops_at_once_keeps_the_earlier_verdicts(tmp_path, tape, stop_signal):
    (tmp_path / "waiter.py").write_text(WAITER.format(tmp_path))
    spec, run = write_spec(tmp_path, tape, WAITER_SPEC + '[[strategy]]\ntype = "clock_reader"\n')
    lines = run / "verdicts.jsonl"
    launcher = start_program("run", spec, "--output", run)
    wait_until(lambda: lines.exists() and lines.read_text().endswith("\n"))
    launcher.send_signal(stop_signal)
    finish_program(launcher, 3 if stop_signal == signal.SIGTERM else -stop_signal)
    expected_lines = lines.read_text()
    run_program("run", spec, "--output", run, "--timeout", "1ns", expected_status=3)
    assert (read_summary(run)["result"], lines.read_text()) == ("failed", expected_lines)
