"""`lomond tape generate` and `lomond tape info`, checked against an independent parser."""

import collections
import gzip
import hashlib
import json
import os
import resource
import signal
import subprocess
from pathlib import Path

import pytest
from harness import PROGRAM


def run_tape_command(*arguments, expected_status=0, **options):
    result = subprocess.run([PROGRAM, "tape", *map(str, arguments)], capture_output=True, timeout=300, **options)
    assert result.returncode == expected_status, result.stderr
    return result


def generate_tape(path, *arguments):
    return run_tape_command("generate", "--messages", 50_000, "--instruments", 120, "--output", path, *arguments)


def read_summary(path, **options):
    return json.loads(run_tape_command("info", path, "--json", **options).stdout)


def split_messages(content):
    offset = 0
    while offset < len(content):
        end = offset + 2 + int.from_bytes(content[offset:offset + 2], "big")
        yield content[offset + 2:end]
        offset = end


def compute_summary(content):
    messages = list(split_messages(content))
    timestamps = [int.from_bytes(message[5:11], "big") for message in messages]
    counts = collections.Counter(message[1:3] for message in messages)
    symbols = [
        {"symbol": message[11:19].decode().rstrip(), "message_count": counts[message[1:3]]}
        for message in messages
        if message[:1] == b"R"
    ]

    def find_peak(interval_ns):
        [(index, count)] = collections.Counter(timestamp // interval_ns for timestamp in timestamps).most_common(1)
        return {"timestamp": index * interval_ns, "message_count": count}

    return {
        "message_count": len(messages),
        "byte_count": len(content),
        "first_timestamp": timestamps[0],
        "last_timestamp": timestamps[-1],
        "raised_timestamp_count": 0,
        "max_timestamp_regression": 0,
        "peak_second": find_peak(10**9),
        "peak_millisecond": find_peak(10**6),
        "system_events": {chr(message[11]): time for message, time in zip(messages, timestamps) if message[:1] == b"S"},
        "message_counts": collections.Counter(chr(message[0]) for message in messages),
        "symbols": sorted(symbols, key=lambda entry: (-entry["message_count"], entry["symbol"])),
    }


@pytest.fixture(scope="module")
def tape_content():
    return generate_tape("/dev/stdout").stdout


def test_generated_bytes_are_equal_on_every_platform(tape_content):
    assert hashlib.sha256(tape_content).hexdigest()[:16] == "8962a1ab799371f6"


@pytest.mark.parametrize("extension, magic_bytes", [("", b"\0\x0cS"), (".gz", b"\x1f\x8b"), (".zst", b"\x28\xb5")])
def test_info_agrees_with_independent_parser(tmp_path, tape_content, extension, magic_bytes):
    path = tmp_path / f"day.itch{extension}"
    generate_tape(path, "--threads", 3)
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes().startswith(magic_bytes)
    expected = compute_summary(tape_content)
    assert (expected["message_count"], len(expected["symbols"])) == (50_000, 120)
    assert read_summary(path) == expected
    assert read_summary("/dev/stdin", input=path.read_bytes()) == expected


def test_gzip_output_is_standard(tmp_path, tape_content):
    generate_tape(tmp_path / "day.gz")
    assert gzip.decompress((tmp_path / "day.gz").read_bytes()) == tape_content


def test_long_window_zstd_and_zero_padded_gzip_are_read(tape_content):
    long_window = subprocess.check_output(["zstd", "--long=31", "--single-thread"], input=tape_content)
    for content in (long_window, gzip.compress(tape_content) + bytes(1), gzip.compress(tape_content) + bytes(300_000)):
        assert read_summary("/dev/stdin", input=content) == compute_summary(tape_content)


def test_zeros_between_gzip_members_are_damage(tape_content):
    content = gzip.compress(tape_content[:14]) + bytes(512) + gzip.compress(tape_content[14:])
    assert b"data follows zero pad" in run_tape_command("info", "/dev/stdin", input=content, expected_status=2).stderr


def test_text_summary_reports_incomplete_day(tape_content):
    assert b"Complete day      yes" in run_tape_command("info", "/dev/stdin", input=tape_content).stdout
    assert b"system event C is missing" in run_tape_command("info", "/dev/stdin", input=tape_content[:-14]).stdout


@pytest.mark.skipif("LOMOND_REAL_TAPES" not in os.environ, reason="LOMOND_REAL_TAPES is not set")
def test_info_reads_real_tapes():
    paths = sorted(Path(os.environ["LOMOND_REAL_TAPES"]).glob("*.gz"))
    assert paths
    for path in paths:
        assert read_summary(path) == compute_summary(gzip.decompress(path.read_bytes()))


def test_truncated_tape_error_names_file_and_position(tmp_path, tape_content):
    path = tmp_path / "truncated.itch"
    path.write_bytes(tape_content[:-1])
    result = run_tape_command("info", path, expected_status=2)
    assert f"{path}: byte offset {len(tape_content) - 14}, message index 49999:" in result.stderr.decode()
    assert result.stdout == b""


@pytest.mark.parametrize("name, expected", [("missing/day.itch", b"No such file"), (".", b"Is a directory")])
def test_unusable_path_is_invalid_input(tmp_path, name, expected):
    for arguments in (["info"], ["generate", "--messages", 1000, "--output"]):
        assert expected in run_tape_command(*arguments, tmp_path / name, expected_status=2).stderr


@pytest.mark.parametrize(
    "option, value, expected",
    [
        ("--instruments", 500, b"must be from 1700"),
        ("--instruments", 70_000, b"from 1 to 65535"),
        ("--duration", "30", b"--duration"),
        ("--top-share", "50", b"at most 1"),
        ("--news", "S0001", b"SYMBOL=FRACTION"),
        ("--news", "S0003=0.5", b"S0001 to S0002"),
        ("--news", "S0001=30", b"at most 1"),
        ("--live-orders", 900, b"at most 250"),
    ],
)
def test_invalid_option_writes_no_file(tmp_path, option, value, expected):
    arguments = ["generate", "--messages", 1000, "--output", tmp_path / "day.itch", option, value]
    assert expected in run_tape_command(*arguments, expected_status=2).stderr
    assert not list(tmp_path.iterdir())


def test_failed_write_leaves_no_partial_tape(tmp_path):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))

    arguments = ["generate", "--messages", 50_000, "--output", tmp_path / "day.itch"]
    assert b"File too large" in run_tape_command(*arguments, expected_status=3, preexec_fn=limit_file_size).stderr
    assert not list(tmp_path.iterdir())
