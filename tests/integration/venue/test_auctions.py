"""Imbalance, Reg SHO, collar and circuit breaker messages, on-open and on-close orders, and fees in exports."""

import re
import struct

import pytest
from handmade_tape import (SYMBOL_FIELD, encode_cross, encode_frame, encode_hidden_trade, encode_listing, encode_quote,
                           encode_system_event)
from documented_export import read_export_as_documented
from harness import export_rows, export_stream, read_summary, read_verdicts, run_program, run_spec

TAPE = b"".join([
    encode_system_event("03:00:00", "O"), encode_listing("03:10:00"), encode_system_event("04:00:00", "S"),
    encode_frame("V", "07:00:00", struct.pack(">3Q", 3013 * 10**8, 2818 * 10**8, 2592 * 10**8), locate=0),
    encode_frame("Y", "07:01:00", SYMBOL_FIELD + b"0"), encode_quote("09:00:00", 1, 9.99, 10.01),
    encode_frame("I", "09:28:00", struct.pack(">QQc8s3I2s", 0, 0, b"O", SYMBOL_FIELD, 0, 0, 0, b"O ")),
    encode_system_event("09:30:00", "Q"), encode_cross("09:30:01", 60, 10.02, "O"),
    encode_frame("Y", "11:00:00", SYMBOL_FIELD + b"1"), encode_hidden_trade("11:30:00", 500, 10.00),
    encode_frame("W", "12:00:00", b"2", locate=0),
    encode_frame("J", "12:01:00", SYMBOL_FIELD + struct.pack(">4I", 100_000, 105_000, 95_000, 3)),
    encode_cross("12:15:00", 900, 10.00, "H"),
    encode_frame("I", "15:55:00",
                 struct.pack(">QQc8s3I2s", 900, 400, b"S", SYMBOL_FIELD, 99_500, 99_700, 99_900, b"CL")),
    encode_system_event("16:00:00", "M"), encode_cross("16:00:01", 900, 9.97, "C"),
    encode_system_event("20:00:00", "E"),
]).replace(SYMBOL_FIELD, b"NA".ljust(8))

STRATEGY = """
from lomond import *

class Auction(Strategy):
    def on_market_status(self, context, event):
        accessor = {"IMBALANCE": event.get_imbalance, "SHORT_SALE_RESTRICTION": event.get_action,
                    "AUCTION_COLLAR": event.get_auction_collar, "CIRCUIT_BREAKER": event.get_action,
                    "CIRCUIT_BREAKER_LEVELS": event.get_circuit_breaker_levels}.get(event.type.name)
        if accessor:
            context.record_signal(event.type.name, 0)
            print("received", event.get_code(), accessor())
        if event.type == MarketEventType.IMBALANCE:
            context.submit_order(0, Side.BUY, 11 * DOLLAR, 100, ON_OPEN)
            if event.get_imbalance().cross_type == "O":
                context.submit_order(0, Side.SELL, 9 * DOLLAR, 100, ON_CLOSE)
            elif context.get_order(2):
                context.modify_order(2, 9 * DOLLAR, context.get_position(0))
"""
SPEC = """
[environment.live]
order_delay = "1ms"
[[strategy]]
python = "auction.py"
taker_fee = 0.000853
[[strategy]]
name = "late"
python = "auction.py"
start_time = "13:00"
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("auctions")
    (directory / "day.itch").write_bytes(TAPE)
    (directory / "auction.py").write_text(STRATEGY)
    return run_spec(directory, "day.itch", SPEC)


def test_strategy_receives_every_field(run):
    output = run_program("replay", f"{run}:live", "--strategy", "auction").stdout.decode()
    assert re.findall("received (.*)", output) == [
        "V [30130000, 28180000, 25920000]", "Y 0",
        "I Imbalance(cross_type=O, direction=O, imbalance_quantity=0, paired_quantity=0, reference_price=0, "
        "near_price=0, far_price=0, price_variation= )", "Y 1", "W 2",
        "J AuctionCollar(reference_price=100000, upper_price=105000, lower_price=95000, extension_count=3)",
        "I Imbalance(cross_type=C, direction=S, imbalance_quantity=400, paired_quantity=900, reference_price=99900, "
        "near_price=99700, far_price=99500, price_variation=L)"]


def test_late_joiner_receives_the_restrictions_in_force(run):
    assert [(row["type"], row["code"]) for row in export_rows(run, "live", "inputs", "late")
            if row["type"].startswith(("short", "circuit"))] == [
        ("circuit_breaker_levels", None), ("short_sale_restriction", "1"), ("circuit_breaker", "2")]
    assert [row["name"] for row in export_rows(run, "live", "outputs", "late")][:3] == [
        "CIRCUIT_BREAKER_LEVELS", "SHORT_SALE_RESTRICTION", "CIRCUIT_BREAKER"]


def test_feed_export_has_every_field(run):
    rows = {row["type"]: row for row in export_rows(run, "live", "feed")}
    for event_type, expected in {
        "imbalance": dict(side="sell", quantity=400, paired_quantity=900, price=9.99, near_price=9.97, far_price=9.95,
                          code="C", direction="S", price_variation="L"),
        "auction_collar": dict(price=10, upper_price=10.5, lower_price=9.5, extension_count=3),
        "circuit_breaker_levels": dict(price=3013, level_2_price=2818, level_3_price=2592),
    }.items():
        assert {key: rows[event_type][key] for key in expected} == expected


def test_cross_orders_trade_only_in_their_cross_and_pay_the_taker_fee(run):
    assert read_verdicts(run)["auction"] == ("environment", "identical")
    assert [(row["client_order_id"], row["type"], row["quantity"], row["price"], row["code"], row["fee"])
            for row in export_rows(run, "live", "reports", "auction")[3:-1]] == [
        (1, "filled", 60, 10.02, "O", 0.05118), (1, "canceled", 40, 11, "T", None), (3, "rejected", 100, 11, "R", None),
        (2, "replaced", 60, 9, "L", None), (2, "filled", 60, 9.97, "C", 0.05118)]
    assert read_summary(run)["strategies"][0]["live"]["fees"] == 0.1023
    first_order = export_stream(run, "live", "outputs", "auction")[2:51]
    assert (first_order[32:36], first_order[47:48]) == (bytes(4), b"O")


@pytest.mark.parametrize("file_format", ["csv", "jsonl"])
def test_documented_pandas_calls_keep_the_ticker_na(tmp_path, run, file_format):
    path = tmp_path / f"reports.{file_format}"
    path.write_bytes(export_stream(run, "live", "reports", "auction", file_format))
    table = read_export_as_documented(path)
    assert list(table["symbol"].dropna()) == ["NA"] * 7 and table["fee"].sum() == 0.10236


@pytest.mark.parametrize("replace_time", ["09:29:59", "09:30:00", "09:30:00.4"])
def test_replace_of_a_held_order_keeps_its_hold_until_the_cross(tmp_path, replace_time):
    (tmp_path / "day.itch").write_bytes(TAPE)
    (tmp_path / "orders.csv").write_text("time,action,client_order_id,symbol,side,price,quantity,time_in_force\n"
                                         f"09:20:00,submit,1,NA,buy,11,50,day\n{replace_time},modify,1,,,11,60,\n")
    run = run_spec(tmp_path, "day.itch", '[[strategy]]\ntype = "scripted"\nparameters.orders_file = "orders.csv"\n',
                   command="backtest")
    assert [(row["quantity"], row["price"], row["code"]) for row in export_rows(run, "sim", "reports")
            if row["type"] == "filled"] == [(60, 10.02, "O")]


def test_market_orders_trade_first_in_their_cross_and_nowhere_else(tmp_path):
    (tmp_path / "day.itch").write_bytes(TAPE)
    (tmp_path / "orders.csv").write_text("""time,action,client_order_id,symbol,side,price,quantity,time_in_force
        09:20:00,submit,1,NA,sell,0.0001,50,on_open
        09:20:01,submit,2,NA,sell,market,50,on_open
        10:00:00,submit,3,NA,buy,market,50,day
        10:00:01,submit,4,NA,buy,9,50,day
        10:00:02,modify,4,,,market,50,
        15:00:00,submit,5,NA,buy,9,70,on_close
        15:00:01,modify,5,,,market,70,
    """)
    run = run_spec(tmp_path, "day.itch", '[[strategy]]\ntype = "scripted"\nparameters.orders_file = "orders.csv"\n')
    assert [(row["client_order_id"], row["type"], row["quantity"], row["code"])
            for row in export_rows(run, "live", "reports") if row["type"] in ("filled", "rejected", "canceled")] == [
        (2, "filled", 50, "O"), (1, "filled", 10, "O"), (1, "canceled", 40, "T"), (3, "rejected", 50, "X"),
        (4, "canceled", 50, "Z"), (5, "filled", 70, "C")]
