"""SoupBinTCP sessions and OUCH orders."""

import json
import subprocess
from pathlib import Path

import pytest
from nasdaq_client import SYSTEM_HOURS, decode_report, encode_cancel, encode_enter, encode_modify, encode_replace
from served_venue import ASK, BID, MIDPOINT, PASSIVE_PRICE

SPEC_TEXT = "gateways = 2\n[venue]\nmax_position = 950_000\n"


def expect_reports(client, *expected_reports):
    for expected, report in zip(expected_reports, client.read_reports(len(expected_reports))):
        assert {name: getattr(report, name, None) for name in expected} == expected, report


def expect_no_report(client):
    token = f"marker {len(client.messages)}"
    client.send_messages(encode_enter(token, PASSIVE_PRICE))
    expect_reports(client, dict(type="A", token=token))


def test_accepts_both_enter_order_lengths_and_echoes_their_fields(client):
    client.send_messages(
        encode_enter("zebra 1", ASK + 100, 300, firm="ACME", capacity="R"),
        encode_enter("Zebra 1", BID, side="T", time_in_force=0, capacity="?", customer_type=""),
    )
    expect_reports(
        client,
        dict(
            type="A",
            token="zebra 1",
            side="B",
            shares=300,
            symbol="CALM",
            price=ASK + 100,
            firm="ACME",
            capacity="R",
            time_in_force=SYSTEM_HOURS,
            display="Y",
            state="L",
        ),
        dict(type="E", token="zebra 1", shares=300, price=ASK, liquidity="R"),
        dict(type="A", token="Zebra 1", side="T", firm="", capacity="O"),
        dict(type="E", token="Zebra 1", shares=100, price=BID),
    )


def test_ignores_used_tokens_and_cancels_without_effect(client):
    messages = [encode_enter("filled", ASK), encode_enter("rejected", ASK, symbol="NONE")]
    client.send_messages(*messages, *messages)
    expect_reports(client, dict(type="A"), dict(type="E"), dict(type="J", token="rejected", reason="S"))
    client.send_messages(
        *messages,
        encode_enter("rejected", ASK),
        encode_cancel("filled"),
        encode_cancel("unknown"),
        encode_replace("filled", "late", BID, 200),
        encode_replace("unknown", "other", BID, 200),
    )
    expect_no_report(client)


def test_replace_chain_counts_earlier_fills(client):
    client.send_messages(encode_enter("first", ASK, 900_100, firm="ACME"))
    expect_reports(client, dict(type="A"), dict(type="E", shares=900_000))
    client.send_messages(
        encode_replace("first", "second", BID, 900_500),
        encode_replace("second", "first", BID, 900_900),
        encode_replace("second", "third", PASSIVE_PRICE, 900_400),
        encode_cancel("first"),
        encode_cancel("third", 900_100),
        encode_cancel("third"),
    )
    expect_reports(
        client,
        dict(type="U", token="second", previous_token="first", shares=500, price=BID, firm="ACME"),
        dict(type="U", token="third", previous_token="second", shares=400, symbol="CALM", capacity="A"),
        dict(type="C", token="third", shares=300, reason="U"),
        dict(type="C", token="third", shares=100, reason="U"),
    )


def test_invalid_replace_cancels_the_order_and_leaves_its_token_unused(client):
    client.send_messages(encode_enter("old", PASSIVE_PRICE), encode_replace("old", "new", 0, 100))
    expect_reports(client, dict(type="A"), dict(type="C", token="old", shares=100))
    client.send_messages(encode_enter("new", PASSIVE_PRICE))
    expect_reports(client, dict(type="A", token="new"))


def test_rejects_unsupported_options(client):
    cases = [
        ("N", dict(minimum_quantity=100)),
        ("R", dict(cross_type="O")),
        ("d", dict(sweep="Y")),
        ("O", dict(customer_type="R")),
        ("D", dict(display="N")),
        ("X", dict(price=0x7FFFFFFF)),
        ("Z", dict(shares=1_000_000)),
    ]
    client.send_messages(*(encode_enter(reason, **{"price": BID, **options}) for reason, options in cases))
    expect_reports(client, *(dict(type="J", token=reason, reason=reason) for reason, _ in cases))


def test_modify_states_the_resulting_order(client):
    client.send_messages(encode_enter("sell", BID, 900_100, side="S"))
    expect_reports(client, dict(type="A"), dict(type="E", shares=900_000))
    for shares, side, expected_shares, expected_side in [
        (900_050, "T", 50, "T"),
        (900_400, "E", 400, "E"),
        (900_010, "B", 400, "E"),
        (950_001, "S", 400, "E"),
        (950_000, "S", 50_000, "S"),
        (1_000_000, "T", 50_000, "S"),
        (10, "S", 0, "S"),
    ]:
        client.send_messages(encode_modify("sell", shares, side))
        expect_reports(client, dict(type="M", token="sell", shares=expected_shares, side=expected_side))
    client.send_messages(encode_modify("sell", 900_100, "S"), encode_modify("unknown", 100))
    expect_no_report(client)


@pytest.mark.parametrize("shares, expected_token", [(90_000, "first"), (100_000, "first"), (110_000, "second")])
def test_modify_loses_priority_only_with_more_shares(client, shares, expected_token):
    orders = [encode_enter(token, MIDPOINT, 100_000, symbol="BUSY") for token in ("first", "second")]
    client.send_messages(*orders, encode_modify("first", shares))
    while client.read_reports(1)[0].type != "M":
        pass
    expect_reports(client, *[dict(type="E", token=expected_token)] * 3)


def test_trade_now_has_no_effect(client):
    client.send_messages(encode_enter("resting", BID), b"N" + b"resting".ljust(14), encode_cancel("resting"))
    expect_reports(client, dict(type="A"), dict(type="C", shares=100))


def test_unsupported_message_closes_the_connection_with_a_reason(client):
    client.send_messages(b"Q" + b"token".ljust(14))
    assert client.read_until_closed()[-1].startswith(b"+unsupported inbound OUCH message type 0x51")


def test_resting_order_fills_while_the_client_is_disconnected(venue, username, client, unused_usernames):
    client.send_messages(encode_enter("resting", MIDPOINT, 500, symbol="BUSY"))
    expect_reports(client, dict(type="A"))
    client.send_packet(b"O")
    client.read_until_closed()
    observer = venue.start_session(next(unused_usernames))
    observer.send_messages(encode_enter("later", MIDPOINT, 600, symbol="BUSY"))
    end_time = observer.read_reports(7)[-1].timestamp
    fills = venue.log_in(username, sequence=3).read_reports(5)
    assert {(fill.type, fill.shares, fill.price, fill.liquidity) for fill in fills} == {("E", 100, MIDPOINT, "A")}
    assert fills[-1].timestamp < end_time


def test_login_selects_the_first_sequence_and_replaces_the_previous_connection(venue, username, client):
    expect_no_report(client)
    for requested, expected in [(0, 3), (3, 3), (1_000_000, 3), (2, 2)]:
        for justify in (str.rjust, str.ljust):
            resumed = venue.open_connection(username).log_in(
                username.swapcase(), venue.read_password(username).lower(), client.session, requested, justify
            )
            assert (resumed.session, resumed.first_sequence) == (client.session, expected)
    assert resumed.read_message() == client.messages[1]
    assert b"another connection" in client.read_until_closed()[-1]


def test_sends_heartbeats_until_a_silent_client_times_out(venue, username):
    packets = venue.log_in(username, suffix=" 2500").read_until_closed()
    assert b"H" in packets and packets[-1] == b"+heartbeat timeout"


def test_npm_client_trades_and_resumes_after_a_gateway_crash(venue, username):
    directory = Path(__file__).parent
    if not (directory / "node_modules").exists():
        pytest.fail(f"run `npm install --prefix {directory}`")

    def run_client(sequence, orders, message_count):
        request = dict(
            venue.endpoints["order_entry"][username],
            username=username,
            sequence=sequence,
            orders=[order.hex() for order in orders],
            message_count=message_count,
        )
        output = subprocess.check_output(
            ["node", directory / "npm_client.js"], input=json.dumps(request), text=True, timeout=60
        )
        return [decode_report(bytes.fromhex(line)) for line in output.split()]

    orders = [encode_enter("take", ASK), encode_enter("rest", BID)]
    first_reports = run_client(1, orders, 4)
    assert [report.type for report in first_reports] == ["S", "A", "E", "A"]
    venue.kill_nodes("gateway")
    *repeated_reports, canceled = run_client(3, [*orders, encode_cancel("rest")], 3)
    assert repeated_reports == first_reports[2:]
    assert (canceled.type, canceled.token) == ("C", "rest")
