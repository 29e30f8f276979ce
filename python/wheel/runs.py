"""Backtests a strategy and reads runs, from a notebook or a unit test."""

import importlib
import inspect
import io
import json
import os
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

StrPath = str | os.PathLike[str]


class CommandError(RuntimeError):
    """The program has refused its input or has failed. The message is its output."""


def _run_program(*arguments: StrPath, accepted_statuses: tuple[int, ...] = (0,)) -> bytes:
    result = subprocess.run([Path(sysconfig.get_path("scripts"), "lomond"), *arguments], capture_output=True)
    if result.returncode not in accepted_statuses:
        raise CommandError((result.stderr + result.stdout).decode(errors="replace").strip())
    return result.stdout


def _format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{_format_toml(key)} = {_format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ", ".join(map(_format_toml, value)) + "]"
    if isinstance(value, os.PathLike):
        value = os.path.abspath(value)
    # A scalar of numpy becomes one of Python.
    return json.dumps(getattr(value, "item", lambda: value)(), ensure_ascii=False, allow_nan=False)


def _parse_data_frame(json_lines: bytes, batch_size: int = 1 << 20) -> Any:
    """Converts about `batch_size` bytes at a time, because a row as a dictionary takes ten times the memory."""
    pandas = importlib.import_module("pandas")
    content = io.BytesIO(json_lines)
    frames = [pandas.DataFrame(json.loads(b"[" + b",".join(lines) + b"]"))
              for lines in iter(lambda: content.readlines(batch_size), [])]
    # A column of numbers has the type `object` in a batch that has only its nulls.
    return pandas.concat(frames or [pandas.DataFrame()], ignore_index=True).infer_objects()


class Run:
    """The output directory of a run or backtest."""

    def __init__(self, directory: StrPath) -> None:
        self.directory = Path(directory).absolute()
        self._temporary_directory: object = None

    def read_summary(self) -> Any:
        return json.loads((self.directory / "summary.json").read_text())

    def read_stream(self, stream: str, path: str = "sim", strategy: str | None = None) -> Any:
        """Returns feed, reports, inputs or outputs as a pandas data frame, with the columns of `lomond export`."""
        selection = [] if strategy is None else ["--strategy", strategy]
        return _parse_data_frame(
            _run_program("export", f"{self.directory}:{path}", "--stream", stream, "--format", "jsonl", *selection))


def run_backtest(strategy: StrPath | type, tape: StrPath, output_directory: StrPath | None = None,
                 **settings: object) -> Run:
    """Runs a script, or the script that defines a class, in this interpreter's environment.

    `settings` are the other keys of its [[strategy]] entry; give a path among them as a pathlib.Path. Without an
    output_directory, the run lasts as long as the result. A failed check or limit shows in the summary. Invalid input
    or a halted strategy raises CommandError.
    """
    if isinstance(strategy, type):
        script_path = getattr(inspect.getmodule(strategy), "__file__", None)
        if script_path is None:
            raise TypeError(f"{strategy.__name__} has no file; in a notebook, write its cell with %%writefile")
        strategy = str(script_path)
    temporary_directory = tempfile.TemporaryDirectory(prefix="lomond-")
    entry = {"python": Path(strategy), "python_executable": sys.executable, **settings}
    spec_path = Path(temporary_directory.name, "run.toml")
    spec_path.write_text(f"tape = {_format_toml(Path(tape))}\nstrategy = [{_format_toml(entry)}]\n", "utf-8")
    run = Run(Path(temporary_directory.name, "run") if output_directory is None else output_directory)
    run._temporary_directory = temporary_directory
    _run_program("backtest", spec_path, "--output", run.directory, accepted_statuses=(0, 1))
    return run
