"""A run gives results only for the bytes that its tape_hash names."""

import gzip
import os

import pytest
from handmade_tape import encode_frame, encode_listing, encode_system_event
from harness import finish_program, generate_tape, run_program, start_program, wait_until, write_spec

LARGE_TAPE_SIZE = 257 << 20  # The launcher hashes it in the background.
# The sequencer reads only five slices a second while this strategy waits.
HOLDER = """import os, time, lomond
def wait_for_release(stage):
    open(f"{directory}/{{stage}}.reached", "w").close()
    while not os.path.exists(f"{directory}/{{stage}}.released"):
        time.sleep(0.02)
class Holder(lomond.Strategy):
    def on_market_status(self, context, event):
        wait_for_release("start")
    def on_stop(self, context):
        wait_for_release("stop")
"""
HOLDER_SPEC = """[cluster]
slice_messages = 12
window_slices = 16
callback_timeout = "10min"
[[strategy]]
python = "holder.py"
"""
OBSERVER_SPEC = '[[strategy]]\ntype = "observer"\n'


def encode_padding(size, seconds=0):
    return encode_frame("Z", f"10:00:{seconds}", bytes(size - 13))


TAPE_START = encode_listing("09:00:00") + encode_system_event("09:30:00", "Q")
# Each read of the sequencer ends between two messages.
TAPE = b"".join([TAPE_START, encode_padding(4096 - len(TAPE_START)),
                 *(encode_padding(4096, seconds) for seconds in range(2000))])


def start_held_run(directory, tape):
    """Returns the launcher and its command."""
    (directory / "holder.py").write_text(HOLDER.format(directory=directory))
    spec, output_directory = write_spec(directory, tape, HOLDER_SPEC)
    command = "run", spec, "--output", output_directory
    launcher = start_program(*command)
    wait_until(lambda: (directory / "start.reached").exists() or launcher.poll() is not None)
    return launcher, command


@pytest.mark.parametrize("changed_content", [TAPE[:-1] + b"x", TAPE[:-4096]], ids=["edited", "truncated"])
def test_tape_that_is_changed_and_restored_gives_no_verdict(tmp_path, changed_content):
    tape = tmp_path / "day.itch"
    tape.write_bytes(TAPE)
    launcher, command = start_held_run(tmp_path, tape)
    for stage, content in (("start", changed_content), ("stop", TAPE)):
        wait_until(lambda: (tmp_path / f"{stage}.reached").exists() or launcher.poll() is not None)
        with tape.open("r+b") as file:
            file.write(content)
            file.truncate()
        (tmp_path / f"{stage}.released").touch()
    assert "changed during the run" in finish_program(launcher, expected_status=2).stderr
    assert not (command[-1] / "summary.json").exists() and not (command[-1] / "verdicts.jsonl").read_text()


def test_sequencer_with_another_large_tape_gives_no_verdict(network):
    tape, stale_tape = (generate_tape(network.directory / f"day-{seed}.itch.zst", 1_000, 2, seed) for seed in (1, 2))
    for path in (tape, stale_tape):
        with path.open("ab") as file:
            file.write(b"\x50\x2a\x4d\x18" + LARGE_TAPE_SIZE.to_bytes(4, "little"))  # A skippable frame.
        os.truncate(path, path.stat().st_size + LARGE_TAPE_SIZE)
    for number in (1, 2, 3):
        network.wrappers[number] = ["unshare", "--mount", "sh", "-ec", f'mount --bind {stale_tape} {tape}; exec "$@"',
                                    "sh"]
    network.start_machines(3, 'feed = "unicast"\n[[machine]]\nname = "machine[1-3]"\naddress = "192.0.2.[1-3]"\n')
    spec, output_directory = write_spec(network.directory, tape, OBSERVER_SPEC)
    for _ in range(2):
        result = run_program("run", spec, "--output", output_directory, "--cluster", network.cluster_file,
                             expected_status=2)
        assert "sequencer" in result.stderr and str(tape) in result.stderr
        assert not (output_directory / "summary.json").exists()
        assert not (output_directory / "verdicts.jsonl").read_text()
    assert b"read a tape with hash" in run_program("verify", output_directory, expected_status=1).stdout
    for arguments in (("diff", f"{output_directory}:sim", f"{output_directory}:live"),
                      ("export", f"{output_directory}:live", "--stream", "feed", "--format", "csv"),
                      ("bundle", output_directory, "--strategy", "observer", "--output", network.directory / "bundle")):
        result = run_program(*arguments, expected_status=3)
        assert "read a tape with hash" in result.stdout.decode() + result.stderr


def test_run_resumes_on_a_tape_with_another_extension(tmp_path):
    tape = tmp_path / "day.itch.gz"
    tape.write_bytes(gzip.compress(TAPE[:100 << 10], compresslevel=0))
    launcher, command = start_held_run(tmp_path, tape)
    launcher.terminate()
    finish_program(launcher, expected_status=3)
    for stage in ("start", "stop"):
        (tmp_path / f"{stage}.released").touch()
    run_program(*command, "--tape", tape.rename(tmp_path / "day.1"))


@pytest.mark.parametrize("command", ["backtest", "run"])
def test_checksum_is_verified_after_the_end_time(tmp_path, command):
    content = bytearray(gzip.compress(TAPE, compresslevel=0))
    content[content.index(b"ACME") + 10] ^= 1
    tape = tmp_path / "day.itch.gz"
    tape.write_bytes(content)
    text = f'clock = "wall"\n[wall]\nstart_time = "09:30"\nend_time = "09:30:01"\n{OBSERVER_SPEC}'
    spec, output_directory = write_spec(tmp_path, tape, text)
    assert "gzip data is damaged" in run_program(command, spec, "--output", output_directory, expected_status=2).stderr
