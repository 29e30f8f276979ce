"""What a run's directory says after an incomplete tape, a stop, a repeated command or a wrong restore."""

import shutil
import signal
import struct

import pytest
from harness import (digest_exports, finish_program, generate_tape, read_summary, read_verdicts, run_program, run_spec,
                     start_program, wait_until, write_spec)

TWAP = '[[strategy]]\ntype = "twap"\n'
HOLDER = """import os, time, lomond
class Holder(lomond.Strategy):
    def on_stop(self, context):
        while os.path.exists({hold_file!r}):
            time.sleep(0.02)
"""


@pytest.fixture
def tape(tmp_path):
    return generate_tape(tmp_path / "day.itch", 3_000, 2)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file() and path.name != "status.bin"}


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_finished_run_keeps_its_files_and_its_result(tmp_path, tape, command):
    text = TWAP + "limits.min_order_messages = 999_999\n"
    run = run_spec(tmp_path, tape, text, command=command, expected_status=1)
    shutil.rmtree(run / "journal")
    (run / "status.bin").write_bytes(b"")
    expected_files = read_files(run)
    run_spec(tmp_path, tape, text + "# A comment.\n", command=command, expected_status=1)
    run_spec(tmp_path, tape, TWAP, command=command, expected_status=2)
    assert read_files(run) == expected_files


@pytest.mark.parametrize("command", ["run", "backtest"])
def test_result_says_where_an_incomplete_tape_ends(tmp_path, tape, command):
    content, offset = tape.read_bytes(), 0
    for _ in range(2_000):
        timestamp = int.from_bytes(content[offset + 7:offset + 13], "big")
        offset += 2 + struct.unpack_from(">H", content, offset)[0]
    for name, size in (("complete", len(content)), ("truncated", offset)):
        tape.write_bytes(content[:size])
        spec, run = write_spec(tmp_path, tape, TWAP, name)
        # A parent that ignores SIGCHLD passes that on.
        output = run_program(command, spec, "--output", run, prefix=["env", "--ignore-signal=CHLD"]).stdout
        description = read_summary(run)["run"]
        assert description["is_tape_complete"] == (b"The tape ends at 09:30" not in output) == (name == "complete")
    assert description["tape_end_time"] == timestamp


def test_stopped_run_reports_what_has_finished_and_serves_as_the_previous_run(tmp_path, tape):
    hold_file = tmp_path / "hold"
    hold_file.touch()
    (tmp_path / "holder.py").write_text(HOLDER.format(hold_file=str(hold_file)))
    text = f'[cluster]\ncallback_timeout = "1h"\n{TWAP}[[strategy]]\npython = "holder.py"\n'
    spec, run = write_spec(tmp_path, tape, text)
    run_program("run", spec, "--output", run, "--timeout", "1ms", expected_status=3)
    assert read_summary(run)["result"] == "incomplete"

    launcher = start_program("run", spec, "--output", run)
    wait_until(lambda: (run / "verdicts.jsonl").read_text() or launcher.poll())
    launcher.send_signal(signal.SIGINT)
    finish_program(launcher, 3)
    assert read_verdicts(run) == {"twap": ("identical",) * 2, "holder": ("incomplete",) * 2}
    assert "interrupted" in read_summary(run)["run"]["stop_reason"] and (run / "report.html").exists()

    hold_file.unlink()
    for name in ("after-interrupt", "after-kill"):
        strategies = read_summary(run_spec(tmp_path, tape, text, "--previous", run, name=name))["strategies"]
        assert [strategy.get("change") for strategy in strategies] == ["unchanged", None]
        (run / "summary.json").unlink(missing_ok=True)
    run_program("run", spec, "--output", run, "--timeout", "1h")
    assert read_summary(run)["result"] == "passed" and "stop_reason" not in read_summary(run)["run"]


def test_directory_of_another_run_or_group_supplies_no_record(tmp_path, tape):
    text = f'[cluster]\njournal_groups = 2\n{TWAP}'
    run = run_spec(tmp_path, tape, text)
    other_run = run_spec(tmp_path, generate_tape(tmp_path / "other.itch", 3_000, 2, seed=2), text, name="other")
    expected_digests = digest_exports(run)
    shutil.copytree(other_run / "journal/journal-0", run / "journal/journal-7")
    run_program("verify", run)

    replica = run / "journal/journal-0"
    for source, omitted_files in ((other_run / "journal/journal-0", ""), (run / "journal/journal-3", ""),
                                  (other_run / "journal/journal-0", "identity-*")):
        shutil.rmtree(replica)
        shutil.copytree(source, replica, ignore=shutil.ignore_patterns(omitted_files))
        assert digest_exports(run) == expected_digests
        assert b"journal-0 belongs to" in run_program("verify", run, expected_status=1).stdout
