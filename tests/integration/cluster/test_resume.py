"""Repeating a command on its output directory, and the directory's lock."""

import fcntl
import os
import shutil
import signal

import pytest
from harness import (PROGRAM, digest_exports, finish_program, generate_tape, get_plugin_path, read_status,
                     read_verdicts, run_program, run_spec, start_program, wait_for_progress, wait_until, write_spec)

from promises.stream_formats import TAPE_HASH_TAG, read_run_record

# The holder waits inside a callback.
SPEC = '[[strategy]]\ntype = "twap"\n[cluster]\nslice_messages = 50\ncallback_timeout = "10min"\n'
HOLDER = f'[[strategy]]\nname = "holder"\nlibrary = "{get_plugin_path("failing_strategy")}"\n'
EXPECTED_VERDICTS = dict.fromkeys(("holder", "twap"), ("identical", "identical"))
PYTHON_STRATEGY = "import lomond\nimport settings\n\n\nclass Idle(lomond.Strategy):\n    pass\n"


@pytest.fixture
def tape(tmp_path):
    return generate_tape(tmp_path / "day.itch", 10_000, 2)


def make_command(directory, tape, text):
    spec, output_directory = write_spec(directory, tape, text)
    return "run", spec, "--output", output_directory


def make_held_command(directory, tape):
    return make_command(directory, tape, f'{HOLDER}parameters.hold_file = "{directory}/hold"\n{SPEC}')


def start_held_run(directory, tape, **options):
    """Returns the launcher and its command. The run cannot end while the file `hold` exists."""
    (directory / "hold").touch()
    command = make_held_command(directory, tape)
    launcher = start_program(*command, **options)
    wait_for_progress(command[-1], 1e-6)  # Progress counts file bytes, and the large tape is mostly padding.
    return launcher, command


def resume_held_run(directory, tape, *arguments):
    command = make_held_command(directory, tape)
    launcher = start_program(*command, *arguments)
    wait_until(lambda: read_status(command[-1])["state"] == "running" or launcher.poll() is not None)
    (directory / "hold").unlink()
    assert "Resuming" in finish_program(launcher).stderr


def kill_launcher(launcher):
    launcher.kill()
    finish_program(launcher, -signal.SIGKILL)


def flip_bit(path, offset):
    """Keeps the file's size and modification time. A negative offset counts from the end."""
    status = path.stat()
    with path.open("r+b") as file:
        position = offset % status.st_size
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 1]), position)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_repeated_command_says_that_nothing_ran_and_refuses_any_edit(tmp_path, tape):
    (tmp_path / "idle.py").write_text(PYTHON_STRATEGY)
    (tmp_path / "settings.py").write_text("QUANTITY = 100\n")
    command = make_command(tmp_path, tape, '[[strategy]]\npython = "idle.py"\n')
    first_output = run_program(*command).stdout
    status = read_status(command[-1])
    notice, repeated_output = run_program(*command).stdout.split(b"\n", 1)
    assert notice.startswith(b"Nothing ran") and repeated_output == first_output
    assert read_status(command[-1]) == status

    for name, line in (("settings.py", "QUANTITY = 700"), ("idle.py", "LIMIT = 1"), ("run.toml", "taker_fee = 0.001")):
        original = (tmp_path / name).read_text()
        (tmp_path / name).write_text(f"{original}{line}\n")
        result = run_program(*command, expected_status=2)
        assert "different spec or strategy build" in result.stderr and not result.stdout
        (tmp_path / name).write_text(original)


def make_large_tape(tape):
    """Returns a zstd tape that ends with a sparse skippable frame, so that it is hashed in the background."""
    path = generate_tape(tape.with_suffix(".itch.zst"), 10_000, 2)
    frame_size = 257 << 20
    with path.open("ab") as file:
        file.write(b"\x50\x2a\x4d\x18" + frame_size.to_bytes(4, "little"))
        file.truncate(file.tell() + frame_size)
    return path


@pytest.mark.parametrize("is_large", [False, True])
def test_tape_is_identified_by_its_content(tmp_path, tape, is_large):
    tape = make_large_tape(tape) if is_large else tape
    # In the small tape, this is the tracking number of the last message.
    edited_offset = -(3 << 20) if is_large else -8
    launcher, command = start_held_run(tmp_path, tape)
    wait_until(lambda: TAPE_HASH_TAG in read_run_record(command[-1]))
    kill_launcher(launcher)

    flip_bit(tape, edited_offset)
    assert "different tape" in run_program(*command, expected_status=2).stderr
    flip_bit(tape, edited_offset)
    moved_tape = shutil.move(tape, tmp_path / f"moved-{tape.name}")
    os.utime(moved_tape, (0, 0))
    resume_held_run(tmp_path, moved_tape)
    assert read_verdicts(command[-1]) == EXPECTED_VERDICTS


def test_another_build_with_the_same_rules_resumes_only_on_request(tmp_path, tape):
    other_program = shutil.copy(PROGRAM, tmp_path)
    with open(other_program, "ab") as file:
        file.write(b"\0")
    launcher, command = start_held_run(tmp_path, tape, executable=other_program)
    kill_launcher(launcher)

    assert "--allow-different-build" in run_program(*command, expected_status=2).stderr
    resume_held_run(tmp_path, tape, "--allow-different-build")
    run_program("verify", command[-1])
    assert read_verdicts(command[-1]) == EXPECTED_VERDICTS
    reference = run_spec(tmp_path, tape, HOLDER + SPEC, name="reference", command="backtest")
    assert digest_exports(command[-1]) == digest_exports(reference, "sim")


def test_tape_that_changes_during_the_run_gives_no_verdict(tmp_path, tape):
    launcher, command = start_held_run(tmp_path, tape)
    flip_bit(tape, -8)
    (tmp_path / "hold").unlink()
    assert str(tape) in finish_program(launcher, expected_status=2).stderr
    assert not (command[-1] / "summary.json").exists()


def test_lock_is_a_record_lock_on_a_regular_file(tmp_path, tape):
    """NFS shares only such locks among its clients."""
    launcher, command = start_held_run(tmp_path, tape)
    with (command[-1] / "lock").open("r+b") as file:
        with pytest.raises(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert b"running" in run_program("runs", tmp_path, "--delete-older-than", 0).stdout
        kill_launcher(launcher)
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert b"deleted" not in run_program("runs", tmp_path, "--delete-older-than", 0).stdout
        assert "another run" in run_program(*command, expected_status=2).stderr
    run_program("runs", tmp_path, "--delete-older-than", 0)
    assert not command[-1].exists()


def test_replica_waits_for_another_writer_of_its_directory(tmp_path, tape):
    launcher, command = start_held_run(tmp_path, tape)
    replica = command[-1] / "journal/journal-0"
    with (replica / "lock").open("ab") as lock:
        with pytest.raises(BlockingIOError):
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        kill_launcher(launcher)
        fcntl.lockf(lock, fcntl.LOCK_EX)
        expected_segments = (replica / "segments").read_bytes()
        launcher = start_program(*command)
        wait_until(lambda: "waiting for another process" in (command[-1] / "logs/journal-0.log").read_text())
        assert (replica / "segments").read_bytes() == expected_segments
    (tmp_path / "hold").unlink()
    finish_program(launcher)
    assert read_verdicts(command[-1]) == EXPECTED_VERDICTS
