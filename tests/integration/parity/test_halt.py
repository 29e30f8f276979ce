"""What the commands say about a halted session."""

import struct

import pytest
from harness import export_rows, export_stream, generate_tape, read_summary, run_spec

# It throws with order 1 filled, order 2 replaced, order 3 awaiting the answer to a replace, and order 4 unanswered.
STRATEGY = """
from lomond import DOLLAR, SECOND, Side, Strategy

class Halting(Strategy):
    def __init__(self, parameters):
        self.has_submitted = False

    def on_book_update(self, context, event):
        is_market_open = context.get_time() > 34_201 * SECOND
        if is_market_open and 0 < event.bid_price < event.ask_price and not self.has_submitted:
            self.has_submitted = True
            context.submit_order(0, Side.BUY, 2 * event.ask_price, 1)
            context.submit_order(0, Side.BUY, 100, 200)
            context.submit_order(0, Side.SELL, 9000 * DOLLAR, 300)

    def on_order_accepted(self, context, event):
        if event.client_order_id == 3:
            context.modify_order(2, 200, 250)

    def on_order_updated(self, context, event):
        context.modify_order(3, 9000 * DOLLAR, 350)
        context.submit_order(0, Side.BUY, 100, 400)
        context.set_timer(context.get_time() + 1)

    def on_timer(self, context, timer_id):
        raise RuntimeError("halt")
"""
SPEC = """
[[strategy]]
python = "halting.py"
symbols = ["S0001"]
[[strategy]]
type = "market_maker"
symbols = ["S0002"]
[cluster]
slice_messages = 250
"""


@pytest.fixture
def tape(tmp_path):
    (tmp_path / "halting.py").write_text(STRATEGY)
    return generate_tape(tmp_path / "day.itch", 5000, 2)


def test_halt_gives_each_open_order_a_final_state(tmp_path, tape):
    run = run_spec(tmp_path, tape, SPEC, expected_status=3)
    rows = export_rows(run, "live", "reports", "halting")
    assert [(row["type"], row["client_order_id"], row["token"], row["quantity"], row["code"]) for row in rows[-4:]] == [
        ("replaced", 2, 4, 250, "L"), ("canceled", 2, 4, 250, "h"), ("canceled", 3, 3, 300, "h"),
        ("rejected", 4, 6, 400, "h")]
    assert [row["sequence"] for row in rows] == list(range(1, len(rows) + 1))
    assert rows == export_rows(run, "sim", "reports", "halting") == export_rows(run, "replay", "reports", "halting")
    assert export_stream(run, "live", "reports", "halting").endswith(
        struct.pack(">HcQ14sc", 24, b"J", rows[-4]["delivery_timestamp"], b"%014d" % 6, b"h"))
    assert "h" not in {row["code"] for row in export_rows(run, "live", "inputs", "halting")}
    assert [strategy["live"].get("orders_ended_by_halt") for strategy in read_summary(run)["strategies"]] == [3, None]


def test_backtest_refuses_an_inconsistent_message_that_no_strategy_reads(tmp_path, tape):
    # S0001 has no reader after the halt.
    content = tape.read_bytes()
    locate = content[content.index(b"S0001   ") - 10:][:2]
    tape.write_bytes(content + struct.pack(">Hc2s8xQ", 19, b"D", locate, 2**63))
    run = run_spec(tmp_path, tape, SPEC, command="backtest", expected_status=2)
    assert not (run / "summary.json").exists()
