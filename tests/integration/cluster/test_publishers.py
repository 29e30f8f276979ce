"""Feed distribution through publishers, and the books that `sim` shares with the replays."""

import pytest
from harness import NOISY_ENVIRONMENT, digest_exports, generate_tape, read_status, read_summary, read_verdicts, run_spec

SLICE_COUNT = 60
SETTINGS = NOISY_ENVIRONMENT + '[cluster]\nfeed = "unicast"\nslice_messages = 1000\ncheckpoint_slices = 4\n'
QUOTER = '[[strategy]]\nname = "quoter"\ntype = "market_maker"\nsymbols = ["S0001", "S0002"]\n'
OTHER_STRATEGIES = """
[[strategy]]
type = "momentum"
[[strategy]]
type = "twap"
symbols = ["S0003"]
start_time = "09:30:02.5001"
"""


@pytest.fixture(scope="module")
def tape(tmp_path_factory):
    return generate_tape(tmp_path_factory.mktemp("tape") / "day.itch", SLICE_COUNT * 1000, 10)


def test_publisher_faults_and_packet_loss_change_no_byte(tmp_path, tape):
    text = f"{SETTINGS}hosts = 3\n{QUOTER}{OTHER_STRATEGIES}"
    expected_digests = digest_exports(run_spec(tmp_path, tape, text, name="expected", command="backtest"), "sim")
    faults = [("kill", "publisher-0"), ("pause", "publisher-1"), ("reset", "publisher-2"), ("kill", "host-3"),
              ("partition", "publisher-0"), ("kill", "publisher-1"), ("kill", "host-7")]
    text += "[faults]\npacket_loss = 0.2\npacket_reordering = 0.1\n" + "".join(
        f'[[faults.event]]\naction = "{action}"\nnode = "{node}"\nprogress = {index / 10}\nduration = "1500ms"\n'
        for index, (action, node) in enumerate(faults, 1))
    run = run_spec(tmp_path, tape, text)
    assert set(read_verdicts(run).values()) == {("identical", "identical")}
    assert digest_exports(run, "live") == expected_digests
    counters = read_summary(run)["counters"]
    assert counters["gap_requests"] > 100 and counters["feed_bytes_forwarded"] > 0
    assert {node["name"] for node in read_status(run)["nodes"] if node["restarts"]} >= {"publisher-0", "host-3"}


@pytest.mark.parametrize("bug", ["alter_unchecked_chunk", "alter_live_books"])
def test_defect_of_the_live_feed_reaches_no_other_path(tmp_path, tape, bug):
    run = run_spec(tmp_path, tape, SETTINGS + QUOTER, planted_bug=bug, expected_status=1)
    assert read_verdicts(run) == {"quoter": ("adapter", "adapter")}
    backtest = run_spec(tmp_path, tape, SETTINGS + QUOTER, name="expected", command="backtest")
    assert digest_exports(run, "sim") == digest_exports(backtest, "sim")
    assert read_summary(run)["counters"]["slices_shared"] > 0
