#!/usr/bin/python3
"""Prints the ranks of strategies with race defects among correct ones of very different sizes, on two nights."""

import argparse
import json
import random
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from night_inputs import PROGRAM

DEFECTS = [("waiting", "ignores_fill"), ("eager", "ignores_fill"), ("waiting", "awaits_cancel"),
           ("waiting", "resends_order"), ("hedging", "repeats_hedge"), ("hedging", "ignores_fill")]
ENVIRONMENT = """[environment.live]
order_delay = { min = "25us", max = "1ms" }
report_delay = { min = "25us", max = "29ms" }
[environment.sim]
order_delay = "1ns"
report_delay = "1ns"
feed_delay = "1ns"
"""
ORDERINGS: dict[str, Callable[[dict[str, Any]], float]] = {
    "peak position difference": lambda row: float(row["peak_position_difference"]),
    "deviation": lambda row: float(row["deviation"]["score"]),
}


def format_spec(seed: int, correct_count: int, has_defects: bool) -> str:
    generator = random.Random(seed)
    correct = [(generator.choice(["waiting", "eager", "hedging"]), "") for _ in range(correct_count)]
    return f'tape = "day.itch"\n{ENVIRONMENT}' + "".join(f"""[[strategy]]
name = "{style}-{defect or "correct"}-{index}"
python = "{Path(__file__).resolve().with_name("racing_strategy.py")}"
symbols = ["S{generator.randint(1, 8):04}"]
parameters.style = "{style}"
parameters.defect = "{defect if has_defects else ""}"
parameters.quantity = {round(10 ** generator.uniform(0.5, 3.3))}
parameters.max_lots = {generator.choice([2, 3, 5, 10])}
""" for index, (style, defect) in enumerate(DEFECTS + correct))


def run_night(directory: Path, name: str, spec: str, tape_seed: int, *options: str) -> list[dict[str, Any]]:
    (directory / "night.toml").write_text(spec)
    (directory / "day.itch").unlink(missing_ok=True)
    for command in (f"tape generate --messages 300000 --instruments 8 --seed {tape_seed} --output day.itch".split(),
                    ["run", "night.toml", "--output", name, *options]):
        subprocess.run([PROGRAM, *command], cwd=directory, stdout=subprocess.DEVNULL, check=True)
    return list(json.loads((directory / name / "summary.json").read_text())["strategies"])


def print_ranks(title: str, rows: list[dict[str, Any]], ordering: str) -> None:
    ranked = sorted(rows, key=ORDERINGS[ordering], reverse=True)
    print(f"{title}, by {ordering}:", ", ".join(
        f"{rank} {row['name']}" for rank, row in enumerate(ranked, 1) if "correct" not in row["name"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--correct", type=int, default=54, help="the number of correct strategies")
    parser.add_argument("--directory", type=Path, help="keep the runs here")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.directory or Path(temporary_directory)
        directory.mkdir(exist_ok=True)
        run_night(directory, "previous", format_spec(arguments.seed, arguments.correct, False), 2 * arguments.seed)
        spec = format_spec(arguments.seed, arguments.correct, True)
        rows = run_night(directory, "alone", spec, 2 * arguments.seed + 1)
        for ordering in ORDERINGS:
            print_ranks("one night", rows, ordering)
        rows = run_night(directory, "following", spec, 2 * arguments.seed + 1, "--previous", "previous")
        print_ranks("after a night without defects", rows, "deviation")


if __name__ == "__main__":
    main()
