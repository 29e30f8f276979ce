"""What a strategy gets from the listings of its tape and of its snapshot."""

import pytest
from handmade_tape import SYMBOL, encode_frame, encode_listing, encode_quote, encode_system_event, encode_trading_action
from harness import export_rows, run_program, run_spec, write_spec


@pytest.fixture
def tape(tmp_path):
    path = tmp_path / "day.itch"
    path.write_bytes(b"".join([
        encode_listing("09:00:00"), encode_frame("R", "09:00:00", b"SECOND".ljust(28)),
        encode_system_event("09:00:00", "S"), encode_trading_action("09:00:00", "T"),
        encode_system_event("09:30:00", "Q"), encode_quote("10:00:00", 1, 10, 10.01),
        encode_frame("R", "10:02:00", b"LATE".ljust(28), locate=2), encode_system_event("10:03:00", "C")]))
    return path


@pytest.mark.parametrize("symbol", ["SECOND", "LATE"])
def test_symbol_that_the_feed_never_lists_is_refused(tmp_path, tape, symbol):
    text = f'clock = "wall"\n[wall]\nend_time = "10:01"\n[[strategy]]\ntype = "twap"\nsymbols = ["{symbol}"]\n'
    spec, output_directory = write_spec(tmp_path, tape, text)
    result = run_program("backtest", spec, "--output", output_directory, expected_status=2)
    assert f"does not list the symbol '{symbol}'" in result.stderr


@pytest.mark.parametrize("strategy_type", ["twap", "market_maker", "basket"])
def test_bundled_strategy_trades_on_the_quote_of_its_snapshot(tmp_path, tape, strategy_type):
    text = f'[[strategy]]\ntype = "{strategy_type}"\nsymbols = ["{SYMBOL}"]\nstart_time = "10:01"\n'
    run = run_spec(tmp_path, tape, text, command="backtest")
    assert any(row.get("price") for row in export_rows(run, "sim", "outputs"))
