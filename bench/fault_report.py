#!/usr/bin/python3
"""Prints what the faults of a finished run have cost: its incidents, recomputations and stalls."""

import argparse
import json
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from night_inputs import PROGRAM

# It covers the detection of a fault, its end and the moves that follow.
WINDOW_SECONDS = 12


def read_status(program: Path, run_directory: Path) -> Any:
    result = subprocess.run([program, "status", run_directory, "--json"], capture_output=True)
    return json.loads(result.stdout) if result.returncode == 0 else None


def wait_for_progress(program: Path, night: "subprocess.Popen[bytes]", night_directory: Path, share: float) -> Path:
    """Returns the latest run in night.py's --directory, once its `live` path has passed this share of the tape."""
    while night.poll() is None:
        time.sleep(0.1)
        runs = sorted(night_directory.glob("run-*/run.bin"), key=lambda path: path.stat().st_mtime)
        status = read_status(program, runs[-1].parent) if runs else None
        if status and status["state"] == "running" and status["progress"] >= share:
            return runs[-1].parent
    sys.exit(f"night.py ended with status {night.returncode} before a fault at {share:.0%} of the tape")


def format_quantiles(values: list[int]) -> str:
    values = sorted(values) or [0]
    return ", ".join(f"{name} {values[int(share * (len(values) - 1))]}"
                     for name, share in (("median", 0.5), ("p90", 0.9), ("max", 1)))


def print_fault_report(program: Path, run_directory: Path) -> None:
    annotation_file = run_directory / "annotations.txt"
    lines = annotation_file.read_text().splitlines() if annotation_file.exists() else []
    kinds = Counter(re.sub(r"\d+(\.\d+)*", "N", line.split(maxsplit=1)[1]) for line in lines)
    print(*(f"{count} x {kind}" for kind, count in kinds.most_common()), sep="\n")
    print(*(line for line in lines if "three copies" in line), sep="\n")
    if not (run_directory / "summary.json").exists():
        return
    strategies = json.loads((run_directory / "summary.json").read_text())["strategies"]
    print(sum(row["recomputed_from_event"] is not None for row in strategies), "strategies were recomputed")
    sessions = read_status(program, run_directory)["sessions"]
    for path in ("live", "sim"):
        for label, has_restarted in (("kept running", False), ("restarted", True)):
            stalls = [counters.get("longest_stall_ms", 0) for stream, counters in sessions.items()
                      if stream.startswith(path) and ("sessions_recovered" in counters) == has_restarted]
            print(f"longest stall in ms of the {len(stalls)} {path} sessions that {label}: {format_quantiles(stalls)}")


def print_fault_stalls(program: Path, run_directory: Path, fault_time: float, victims: list[str]) -> None:
    """Compares the stalls on other machines after the fault with those of an equally long time before it."""
    periods: dict[str, list[int]] = {"before": [], "after": []}
    for stall in read_status(program, run_directory)["long_stalls"]:
        start_offset = stall["start_unix_ms"] / 1e3 - fault_time
        end_offset = start_offset + stall["duration_ms"] / 1e3
        if stall["machine"] not in victims and start_offset < WINDOW_SECONDS and end_offset > -WINDOW_SECONDS:
            periods["before" if end_offset < 0 else "after"].append(stall["duration_ms"])
    for label, durations in periods.items():
        longest = f"the longest took {max(durations)} ms" if durations else "none exceeded 0.6 s"
        print(f"stalls on other machines {label} the fault: {sum(value > 1000 for value in durations)} above 1 s,",
              longest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--fault", nargs=2, action="append", default=[], metavar=("UNIX_TIME", "MACHINE"),
                        help="print the stalls around a fault of this machine")
    arguments = parser.parse_args()
    print_fault_report(arguments.program, arguments.run_directory)
    for fault_time, machine in arguments.fault:
        print_fault_stalls(arguments.program, arguments.run_directory, float(fault_time), [machine])


if __name__ == "__main__":
    main()
