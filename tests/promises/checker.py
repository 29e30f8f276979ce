"""Holds a run's recording against the promises P1 to P5 of docs/reference/guarantees.md. It shares no code with the
product."""

import json
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from itertools import chain, zip_longest

from promises import order_checks
from promises.recorded_run import RecordedRun
from promises.durability_checks import check_saved_inputs
from promises.itch_tape import Tape
from promises.recording import (ROW_FORMAT, Feed, Report, Row, Signal, Stop, Timer, merge_incarnations, parse_rows,
                                read_incarnations)
from promises.scenario import Strategy

REPORT_TYPE_NAMES = ["accepted", "rejected", "replaced", "filled", "canceled", "system"]
PATHS = ["sim", "live", "replay"]


def find_first_difference(left: Sequence[object], right: Sequence[object]) -> int:
    return next(index for index, pair in enumerate(zip_longest(left, right)) if pair[0] != pair[1])


def compare_sequences(description: str, actual: Sequence[object], expected: Sequence[object]) -> Iterator[str]:
    if actual != expected:
        index = find_first_difference(actual, expected)
        yield f"{description} at index={index}: {actual[index:index + 1]}, expected {expected[index:index + 1]}"


def remove_signals(rows: Iterable[Row]) -> list[Row]:
    """A signal is the recording strategy's deliberate difference between paths."""
    return [row for row in rows if not isinstance(row, Signal)]


def compute_event_index(rows: list[Row], tape: Tape, strategy: Strategy) -> int:
    """Returns the index of the last input in `rows`. Feed events without a callback count too."""
    last_snapshot_key = strategy.start_time << 16 | 0xFFFF
    last_key = max((max(row.key, last_snapshot_key) for row in rows if isinstance(row, Feed)), default=-1)
    feed_count = sum(event.key <= last_key for event in tape.select_inputs(strategy.symbols, strategy.start_time))
    return feed_count + sum(isinstance(row, (Report, Timer)) for row in rows) - 1


class Checker:
    """Reads the recording when it is constructed. Each check returns descriptions of violations."""

    def __init__(self, run: RecordedRun) -> None:
        self._run = run
        self.incarnations = read_incarnations(run.recording_directory)
        self._contents = {stream: merge_incarnations(files) for stream, files in self.incarnations.items()}
        parse_once = cache(parse_rows)
        self.sessions = {stream: parse_once(content) for stream, content in self._contents.items()}

    def check_interrupted_run(self, copy_count: int = 2) -> list[str]:
        """Requires that no replica is executing."""
        run = self._run
        return [*self._check_incarnations(),
                *check_saved_inputs(self.sessions, run.journal_directory, run.tape, run.scenario, copy_count)]

    def check_sessions(self) -> list[str]:
        """The checks of a finished run that use no output of a `lomond` command."""
        return [*self.check_interrupted_run(),
                *chain.from_iterable(map(self._check_strategy, self._run.scenario.strategies))]

    def check_finished_run(self, *references: "Checker") -> list[str]:
        """`references` are runs of the same tape and seed without faults, in virtual time."""
        return self.check_sessions() or [*self._check_commands(), *self._check_verdicts(), *self._check_portfolio(),
                                         *chain.from_iterable(map(self._compare_runs, references))]

    def _check_incarnations(self) -> Iterator[str]:
        for stream, incarnations in self.incarnations.items():
            for incarnation in incarnations:
                expected = self._contents[stream][incarnation.offset:incarnation.offset + len(incarnation.content)]
                if incarnation.content != expected:
                    description = (f"P2: {incarnation.file_name}, which starts at row "
                                   f"{incarnation.offset // ROW_FORMAT.size}, contradicts its predecessors")
                    yield from compare_sequences(description, parse_rows(incarnation.content), parse_rows(expected))

    def _check_strategy(self, strategy: Strategy) -> Iterator[str]:
        equal_paths = [("replay", "live")]
        is_reconciled = strategy.has_own_sim_environment or self._run.scenario.clock == "wall"
        equal_paths.append(("replay-sim", "sim") if is_reconciled else ("sim", "live"))
        for paths in equal_paths:
            left, right = (remove_signals(self.sessions.get(f"{path}/{strategy.name}", [])) for path in paths)
            yield from compare_sequences(f"P1: {strategy.name} differs between {paths}", left, right)

        tape = self._run.tape
        expected_feed = tape.select_callbacks(strategy.symbols, strategy.start_time)
        for stream in (f"sim/{strategy.name}", f"live/{strategy.name}"):
            rows = self.sessions.get(stream, [])
            feed = [row[1:] for row in rows if isinstance(row, Feed)]
            yield from compare_sequences(f"P3: the feed of {stream} differs from the tape", feed, expected_feed)
            if not rows or not isinstance(rows[-1], Stop):
                yield f"P3: {stream} ended before on_stop"
                continue
            checks = [order_checks.check_order_states(rows), order_checks.check_fills(rows, tape),
                      order_checks.check_market_hours(rows, tape), order_checks.check_cross_queues(rows, tape),
                      order_checks.check_timers(rows),
                      order_checks.check_answer_order(rows)]
            if strategy.parameters.get("use_replace") is False:
                checks.append(order_checks.check_throttle(rows, strategy, tape))
            yield from (f"{violation} ({stream})" for check in checks for violation in check)

    def _check_commands(self) -> Iterator[str]:
        run = self._run
        if (verification := run.run_command("verify", run.output_directory)).returncode != 0:
            yield f"P2: lomond verify failed: {(verification.stdout + verification.stderr).decode()}"
        if run.export_stream("live", "feed", "raw") != b"".join(run.tape.frames):
            yield "P1: the exported feed differs from the tape"
        exported_rows = [json.loads(line) for line in run.export_stream("live", "reports", "jsonl").splitlines()]
        for strategy in self._run.scenario.strategies:
            reports = (row for row in self.sessions[f"live/{strategy.name}"] if isinstance(row, Report))
            yield from compare_sequences(
                f"P3: the exported reports of {strategy.name} differ from those delivered",
                [(row["sequence"], row["type"], row["exchange_timestamp"], row["delivery_timestamp"])
                 for row in exported_rows if row["strategy"] == strategy.name],
                [(sequence, REPORT_TYPE_NAMES[report.report_type], report.exchange_time, report.time)
                 for sequence, report in enumerate(reports, 1)])

    def _check_verdicts(self) -> Iterator[str]:
        summary = json.loads((self._run.output_directory / "summary.json").read_text())
        results = {result["name"]: result for result in summary["strategies"]}
        for strategy in self._run.scenario.strategies:
            for name, other_path in (("sim_vs_live", "sim"), ("live_vs_replay", "replay")):
                comparison = results[strategy.name][name]
                actual = comparison["verdict"], (comparison.get("first_divergence") or {}).get("event_index")
                if actual != (expected := self._derive_verdict(strategy, other_path)):
                    yield f"P4: {name} of {strategy.name} has verdict and event_index {actual}, expected {expected}"

    def _check_portfolio(self) -> Iterator[str]:
        """The launcher computes the summary's totals during the run, from records that a rebuild can replace."""
        directory = self._run.output_directory
        totals = json.loads((directory / "summary.json").read_text())["portfolio"]
        expected = json.loads(self._run.run_command("portfolio", f"{directory}:live", "--json").stdout)
        if not totals or totals != {key: expected[key] for key in totals}:
            yield f"P1: the summary's portfolio {totals} differs from that of the stored run"

    def _derive_verdict(self, strategy: Strategy, other_path: str) -> tuple[str, int | None]:
        live_rows, other_rows = (self.sessions[f"{path}/{strategy.name}"] for path in ("live", other_path))
        if live_rows == other_rows:
            return "identical", None
        signal_indices = [index for index, row in enumerate(live_rows) if isinstance(row, Signal)]
        row_index = signal_indices[0] if signal_indices else find_first_difference(live_rows, other_rows)
        event_index = compute_event_index(live_rows[:row_index + 1], self._run.tape, strategy)
        return "strategy" if signal_indices else "environment", event_index

    def _compare_runs(self, reference: "Checker") -> Iterator[str]:
        for path in PATHS if self._run.scenario.clock == "virtual" else ["sim"]:
            for stream in (f"{path}/{strategy.name}" for strategy in self._run.scenario.strategies):
                yield from compare_sequences(f"P1: {stream} differs from the run without faults",
                                             self.sessions[stream], reference.sessions[stream])
            for stream in ("inputs", "outputs"):
                content = self._run.export_stream(path, stream, "raw")
                if not content or content != reference._run.export_stream(path, stream, "raw"):
                    yield f"P1: the exported {stream} of {path} differ from those of the run without faults"
