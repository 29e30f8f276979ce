"""A cluster that runs a scenario, at a pace that the test controls."""

import subprocess
from pathlib import Path

from promises.cluster import PLUGIN, PROGRAM, Cluster
from promises.itch_tape import Tape
from promises.recording import NO_LIMIT
from promises.scenario import MARKET_SECONDS, Scenario


def generate_tape(path: Path, seed: int) -> Tape:
    subprocess.run([PROGRAM, "tape", "generate", "--messages=24000", "--instruments=12", f"--seed={seed}",
                    f"--duration={MARKET_SECONDS}s", "--output", path], check=True, capture_output=True)
    return Tape(path)


class RecordedRun(Cluster):
    """Strategies block at their first book update until advance_to or finish_run is called."""

    def __init__(self, directory: Path, tape: Tape, scenario: Scenario, planted_bug: str = "",
                 program: Path = PROGRAM) -> None:
        if scenario.prediction_directory:
            self.launcher_arguments = ["--predict-from", scenario.prediction_directory]
        super().__init__(directory, scenario.format_spec(tape.path, PLUGIN), planted_bug, program)
        self.tape = tape
        self.scenario = scenario

    def finish_run(self) -> int:
        """Opens the gate once every scheduled fault has fired, and returns the exit status."""
        if fault_count := len(self.scenario.events) + self.scenario.random_event_count:
            self.advance_to(0.99)
            self.wait_until(lambda: self.read_counters()["faults_injected"] == fault_count)
        self.gate.set_limit(NO_LIMIT)
        return self.wait_for_exit()

    def advance_to(self, progress: float, margin: float = 0) -> None:
        """Returns when a live strategy passes this share of the tape. Strategies block at progress + margin."""
        self.gate.set_limit(self.tape.get_time(progress + margin))
        self.wait_until(lambda: self.gate.get_live_time() > self.tape.get_time(progress))
