"""Runs the built program as a user does."""

import hashlib
import json
import os
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = Path(os.environ.get("LOMOND_BUILD_DIRECTORY", ROOT / "build")).resolve()
PROGRAM = BUILD_DIRECTORY / "lomond"
PROGRAM_WITH_BUGS = BUILD_DIRECTORY / "lomond_with_bugs"
TIMEOUT_SECONDS = 600

NOISY_ENVIRONMENT = """
[environment]
order_delay = { min = "25us", max = "1ms" }
report_delay = { min = "25us", max = "29ms" }
feed_loss = 0.001
recovery_delay = { min = "200us", max = "2ms" }
"""


def get_plugin_path(name):
    return BUILD_DIRECTORY / "tests" / f"lib{name}.so"


def start_program(*arguments, planted_bug=None, prefix=(), **options):
    program = PROGRAM_WITH_BUGS if planted_bug else PROGRAM
    environment = {**os.environ, "LOMOND_PLANTED_BUG": planted_bug or ""}
    command = [str(part) for part in (*prefix, program, *arguments)]
    return subprocess.Popen(
        command, **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": environment, **options})


def finish_program(process, expected_status=0):
    """Waits for the process. An expected_status of None accepts any."""
    try:
        output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    finally:
        process.kill()
    assert expected_status in (None, process.returncode), (process.returncode, errors[-3000:], output[-3000:])
    return subprocess.CompletedProcess(process.args, process.returncode, output, errors.decode())


def run_program(*arguments, expected_status=0, **options):
    return finish_program(start_program(*arguments, **options), expected_status)


def generate_tape(path, message_count, instrument_count, seed=1, duration="10s"):
    run_program("tape", "generate", "--messages", message_count, "--instruments", instrument_count, "--seed", seed,
                "--duration", duration, "--output", path)
    return path


def write_spec(directory, tape, text, name="run"):
    """Returns the spec's path and an output directory for it."""
    path = directory / f"{name}.toml"
    path.write_text(f'tape = "{tape}"\n{text}')
    return path, directory / name


def run_spec(directory, tape, text, *arguments, name="run", command="run", **options):
    """Returns the output directory."""
    spec, output_directory = write_spec(directory, tape, text, name)
    run_program(command, spec, "--output", output_directory, *arguments, **options)
    return output_directory


def read_summary(output_directory):
    return json.loads((output_directory / "summary.json").read_text())


def read_verdicts(output_directory):
    return {strategy["name"]: (strategy["sim_vs_live"]["verdict"], strategy["live_vs_replay"]["verdict"])
            for strategy in read_summary(output_directory)["strategies"]}


def read_status(output_directory):
    """Returns None until the run has started."""
    result = run_program("status", output_directory, "--json", expected_status=None)
    return json.loads(result.stdout) if result.returncode == 0 else None


def export_stream(output_directory, path, stream, strategy=None, file_format="raw", **options):
    selection = ["--strategy", strategy] if strategy else []
    return run_program("export", f"{output_directory}:{path}", "--stream", stream, "--format", file_format,
                       *selection, **options).stdout


def export_rows(output_directory, path, stream, strategy=None):
    return [json.loads(line) for line in export_stream(output_directory, path, stream, strategy, "jsonl").splitlines()]


def digest_exports(output_directory, path="live", **options):
    """Returns digests of the feed and of every strategy's reports and outputs."""
    exports = {stream: export_stream(output_directory, path, stream, None, file_format, **options)
               for stream, file_format in (("feed", "raw"), ("reports", "jsonl"), ("outputs", "jsonl"))}
    assert all(exports.values())
    return {stream: hashlib.sha256(content).hexdigest() for stream, content in exports.items()}


def wait_until(get_result):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := get_result()):
        assert time.monotonic() < deadline, "the condition was not met before the timeout"
        time.sleep(0.02)
    return result


def wait_for_progress(output_directory, progress):
    def read_advanced_status():
        status = read_status(output_directory)
        return status if status and status["nodes"] and status["progress"] >= progress else None

    return wait_until(read_advanced_status)
