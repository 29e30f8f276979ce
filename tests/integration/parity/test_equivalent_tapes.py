"""Two tapes can differ only in messages that a strategy does not receive."""

import json
import struct

import pytest
from harness import NOISY_ENVIRONMENT, export_rows, generate_tape, run_program, run_spec
from nasdaq_client import add_length_prefix, split_frames
from python_strategies import write_strategies

SYMBOLS = 'symbols = ["S0002"]\n'


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """All tapes have timestamps in whole milliseconds, so that many messages share one."""
    directory = tmp_path_factory.mktemp("ordinals")
    messages = [message[:5] + (int.from_bytes(message[5:11], "big") // 10**6 * 10**6).to_bytes(6, "big") + message[11:]
                for message in split_frames(generate_tape(directory / "day.itch", 20_000, 3).read_bytes())]
    [locate] = [message[1:3] for message in messages if message[:1] == b"R" and b"S0002" in message]
    selected = [message for message in messages if message[:1] in b"SR" or message[1:3] == locate]
    last_add = max(index for index, message in enumerate(selected) if message[:1] == b"A")
    changed = list(selected)
    changed[last_add] = selected[last_add][:20] + struct.pack(">I", 77_777) + selected[last_add][24:]
    text = (f'{NOISY_ENVIRONMENT}[[strategy]]\nname = "quoter"\ntype = "market_maker"\n{SYMBOLS}'
            'environment.sim.report_delay = "25us"\n' + write_strategies(directory, {"key-reader": """
        def on_book_update(self, context, event):
            context.record_signal("ordinal", event.key % 65536)
        """}) + SYMBOLS)
    result = {}
    for name, tape in (("whole", messages), ("selected", selected), ("changed", changed)):
        (directory / f"{name}.itch").write_bytes(b"".join(map(add_length_prefix, tape)))
        result[name] = run_spec(directory, f"{name}.itch", text, name=name)
    return result


def compare_sessions(left, right, strategy):
    output = run_program("diff", left, right, "--strategy", strategy, "--json", expected_status=None).stdout
    return json.loads(output)["strategies"][0]


def test_other_ordinals_are_no_divergence(runs):
    whole, selected = runs["whole"], runs["selected"]
    assert any(row["type"] == "filled" for row in export_rows(whole, "live", "reports", "quoter"))
    comparison = compare_sessions(f"{whole}:live", f"{selected}:live", "quoter")
    assert comparison["verdict"] == "identical" and "except for the ordinals" in comparison["explanation"]
    assert compare_sessions(f"{whole}:sim", f"{selected}:live", "quoter")["verdict"] == "environment"


@pytest.mark.parametrize("path", ["sim", "live"])
def test_changed_message_is_found_behind_other_ordinals(runs, path):
    comparison = compare_sessions(f"{runs['whole']}:{path}", f"{runs['changed']}:live", "quoter")
    assert (comparison["verdict"], comparison["first_divergence"]["right"]["quantity"]) == ("venue", 77_777)


def test_strategy_that_reads_ordinals_is_not_called_nondeterministic(runs):
    comparison = compare_sessions(f"{runs['whole']}:live", f"{runs['selected']}:live", "key-reader")
    assert comparison["verdict"] == "incomplete" and "reads the keys of events" in comparison["explanation"]
