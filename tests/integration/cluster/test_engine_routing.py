"""Match requests that are invalid, or whose engine does not answer."""

import pytest
from harness import NOISY_ENVIRONMENT, digest_exports, generate_tape, read_summary, read_verdicts, run_spec

SPEC = NOISY_ENVIRONMENT + """
[cluster]
engines = 3
gateways = 1
slice_messages = 1000
checkpoint_slices = 4
feed = "unicast"
[[strategy]]
type = "market_maker"
symbols = ["S0001", "S0002", "S0003", "S0004", "S0005", "S0006"]
[[strategy]]
type = "momentum"
symbols = ["S0002", "S0003"]
"""
PAUSE = """
[[faults.event]]
action = "pause"
node = "engine-0"
time = "00:00:01"
duration = "600s"
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", 80_000, 6)


def test_other_engines_match_for_a_paused_one(tmp_path, tape, expected_digests):
    output_directory = run_spec(tmp_path, tape, SPEC + PAUSE)
    assert read_summary(output_directory)["counters"]["failover_match_requests"] > 0
    assert digest_exports(output_directory) == expected_digests


def test_invalid_request_halts_only_its_session(tmp_path, tape):
    output_directory = run_spec(tmp_path, tape, SPEC, planted_bug="invalid_match_request", expected_status=None)
    [halt] = filter(None, (strategy["live"].get("halt") for strategy in read_summary(output_directory)["strategies"]))
    assert halt["cause"] == "venue" and "applied_event_count=4294967295" in halt["reason"]
    assert list(read_verdicts(output_directory).values()).count(("identical", "identical")) == 1
