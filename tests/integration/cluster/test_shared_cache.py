"""The launcher learns which files the workers of other machines have written."""

from harness import generate_tape, run_spec

SCRIPT = """import pathlib, lomond
CACHE = pathlib.Path(__file__).with_suffix(".cache")
TOTAL = CACHE.read_text() if CACHE.exists() else "7"
class Cached(lomond.Strategy):
    def on_start(self, context): CACHE.write_text("7")
"""
MACHINES = """feed = "unicast"
[[machine]]
name = "machine[1-3]"
address = "192.0.2.[1-3]"
roles = ["journal", "sequencer", "coordinator", "engine", "gateway", "host"]
"""


def test_cache_on_a_shared_file_system_allows_the_command(tmp_path, network):
    network.start_machines(3, MACHINES)
    (tmp_path / "cached.py").write_text(SCRIPT)
    tape = generate_tape(tmp_path / "day.itch", 300, 1)
    arguments = (tmp_path, tape, '[[strategy]]\npython = "cached.py"\n', "--cluster", network.cluster_file)
    run_spec(*arguments)
    assert (tmp_path / "cached.cache").exists()
    run_spec(*arguments)
    (tmp_path / "cached.cache").write_text("8")
    run_spec(*arguments, expected_status=2)
