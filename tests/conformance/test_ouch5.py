"""Order entry in OUCH 5.0."""

import re
import shlex
import struct

import pytest
from harness import ROOT, export_rows, export_stream, read_summary, run_program
from nasdaq_client import split_frames
from ouch5_messages import (EXPIRE_TIME, FIRM, MAX_FLOOR, MINIMUM_QUANTITY, POST_ONLY, PRICE_TYPE, USER_REFERENCE_INDEX,
                            decode_report, encode_cancel, encode_enter, encode_modify, encode_replace)
from served_venue import ASK, PASSIVE_PRICE, ServedVenue

USER_COUNT = 24
ACCOUNT_QUERY = b"Q\0\0"


def format_sessions(count):
    return "".join(f'[[session]]\nusername = "User{index}"\nprotocol = "ouch5"\n' for index in range(count))


@pytest.fixture(scope="module")
def venue(tmp_path_factory):
    with ServedVenue(tmp_path_factory.mktemp("venue"), format_sessions(USER_COUNT)) as venue:
        yield venue


def exchange_messages(client, report_count, *messages):
    client.send_messages(*messages)
    return [decode_report(client.read_message()) for _ in range(report_count)]


def test_order_is_accepted_filled_replaced_modified_and_canceled(client):
    accepted, filled, _, replaced, modified, canceled = exchange_messages(
        client, 6, encode_enter(5, ASK, label="first", options={FIRM: b"DESK"}),
        encode_enter(6, PASSIVE_PRICE, label="second"), encode_replace(6, 9, PASSIVE_PRICE + 100, 300, "third"),
        encode_modify(9, 200), encode_cancel(9))
    assert accepted[2:] == (5, "B", 100, "CALM", ASK, "5", "Y", 1, "A", "N", "N", "L", "first", {FIRM: b"DESK"})
    assert filled[2:] == (5, 100, ASK, "R", 1, {})
    assert replaced[2:] == (6, 9, "B", 300, "CALM", PASSIVE_PRICE + 100, "5", "Y", 3, "A", "N", "N", "L", "third", {})
    assert (modified[2:], canceled[2:]) == ((9, "B", 200, {}), (9, 200, "U", {}))


def test_documented_example_trades_and_exports_its_fill(tmp_path):
    page = (ROOT / "docs/reference/protocols.md").read_text()
    tables = re.search(r"```toml\ntape = .*?\n(.*?)```", page, re.DOTALL)[1]
    export_command = re.search("^lomond (export runs/venue.*)", page, re.MULTILINE)[1]
    (tmp_path / "desk1.txt").write_text("secret\n")
    with ServedVenue(tmp_path, tables) as venue:
        client = venue.open_connection("DESK1").log_in("DESK1", "secret")
        assert [report.type for report in exchange_messages(client, 3, encode_enter(1, ASK))] == ["S", "A", "E"]
        venue.interrupt_venue()
    arguments = [word.replace("runs/venue", str(venue.output_directory)) for word in shlex.split(export_command)]
    assert [row.split(b",")[1] for row in run_program(*arguments).stdout.splitlines()] == [
        b"type", b"system", b"accepted", b"filled"]


def test_post_only_and_expire_time_take_effect(client):
    options = {POST_ONLY: b"P", EXPIRE_TIME: struct.pack(">I", 1)}
    reports = exchange_messages(client, 4, *(encode_enter(number, price, time_in_force="6", options=options)
                                             for number, price in ((1, ASK), (2, PASSIVE_PRICE))))
    assert [(report.display, report.time_in_force, report.options) for report in reports[::2]] == [
        ("Y", "6", options)] * 2
    assert [report.reason for report in reports[1::2]] == ["G", "T"]
    assert reports[3].timestamp - reports[2].timestamp == 10**9


@pytest.mark.parametrize("terms, expected_reason", [
    ({"options": {MINIMUM_QUANTITY: struct.pack(">I", 50)}}, 0x0D),
    ({"options": {MAX_FLOOR: struct.pack(">I", 50)}}, 0x0F),
    ({"options": {PRICE_TYPE: b"M"}}, 0x0F),
    ({"options": {200: b"1"}}, 0x0F),
    ({"time_in_force": "6"}, 0x0F),
    ({"display": "N"}, 0x03),
    ({"sweep": "Y"}, 0x08),
    ({"cross_type": "H"}, 0x14),
    ({"symbol": "NONE"}, 0x17),
    ({"price": 2**32 + PASSIVE_PRICE}, 0x1D),
])
def test_unmodelled_or_invalid_order_is_rejected(client, terms, expected_reason):
    defaults = {MINIMUM_QUANTITY: bytes(4), PRICE_TYPE: b"L", POST_ONLY: b"N"}
    rejected, accepted = exchange_messages(client, 2, encode_enter(1, **{"price": PASSIVE_PRICE, **terms}, label="bad"),
                                           encode_enter(2, PASSIVE_PRICE, options=defaults))
    assert (rejected.type, rejected.reason, rejected.label, accepted.type) == ("J", expected_reason, "bad", "A")


def test_numbers_increase_within_each_index(client):
    index = {USER_REFERENCE_INDEX: b"\x07"}
    reports = exchange_messages(
        client, 5, *(encode_enter(number, PASSIVE_PRICE) for number in (8, 8, 7)),
        encode_enter(3, PASSIVE_PRICE, options=index), encode_cancel(3), encode_cancel(3, options=index),
        ACCOUNT_QUERY, b"Q\0\3\2\x1c\7")
    assert [(report.type, report[2], report.options) for report in reports] == [
        ("A", 8, {}), ("A", 3, index), ("C", 3, index), ("Q", 9, {}), ("Q", 4, index)]


@pytest.mark.parametrize("message, expected_text", [
    (encode_enter(1, ASK)[:-1], b"has 46 bytes"),
    (encode_enter(1, ASK)[:-2] + b"\0\2\5\2", b"option of length 5"),
    (encode_enter(1, ASK, options={FIRM: b"AB"}), b"option 2 has 2 bytes"),
    (b"C" + bytes(18), b"unsupported inbound OUCH 5.0 message"),
])
def test_malformed_message_closes_the_connection_with_its_reason(client, message, expected_text):
    client.send_messages(message)
    assert expected_text in client.read_until_closed()[-1]


def test_restarted_gateway_repeats_the_messages_and_the_audit_passes(tmp_path):
    with ServedVenue(tmp_path, format_sessions(1)) as venue:
        client = venue.start_session("User0")
        orders = [encode_enter(4, ASK, label="taker", options={FIRM: b"DESK"}),
                  encode_enter(5, PASSIVE_PRICE), encode_replace(5, 6, PASSIVE_PRICE, 300, "maker")]
        exchange_messages(client, 6, ACCOUNT_QUERY, *orders, ACCOUNT_QUERY)
        venue.kill_nodes("gateway")
        second_client = venue.log_in("User0")
        assert [second_client.read_message() for _ in client.messages] == client.messages
        assert exchange_messages(second_client, 1, encode_enter(2, ASK), ACCOUNT_QUERY)[0].next_number == 7
        venue.interrupt_venue()
    run = venue.output_directory
    assert split_frames(export_stream(run, "live", "outputs")) == orders
    assert split_frames(export_stream(run, "live", "reports")) == [
        message for message in client.messages if message[:1] != b"Q"]
    assert [row["client_token"] for row in export_rows(run, "live", "outputs")] == ["4", "5", "6"]
    assert "all 5 reports" in read_summary(run)["strategies"][0]["live_vs_audit"]["explanation"]
