"""`lomond import`: what the simulator does with real orders, and what the results say."""

import gzip
import os
import re
import struct
from pathlib import Path

import ouch5_messages
import pytest
from handmade_tape import SYMBOL, SYMBOL_FIELD, encode_price
from harness import ROOT, export_stream, run_program
from nasdaq_client import split_frames
from order_capture import (DAY_FILLS, DAY_TAPE, ORDER_DELAY, PASSWORD, REPORT_DELAY, Connection, ImportedRun, Session,
                           encode_add, encode_delete, encode_execution, encode_message, encode_tape, make_day_session,
                           merge_packets, to_nanoseconds)
from report_page import evaluate_script


@pytest.fixture(scope="module")
def day(tmp_path_factory):
    return ImportedRun(tmp_path_factory.mktemp("day"), merge_packets(make_day_session()), DAY_TAPE)


def test_simulator_reproduces_resting_and_taking_fills(day):
    assert day.list_fills("production") == day.list_fills("sim") == DAY_FILLS
    assert (day.login["order_count"], day.login["equal_order_count"], day.summary["warnings"]) == (3, 3, [])
    assert day.compare_orders(f"{day.path}:sim", expected_status=0)[0]["verdict"] == "same_orders"


@pytest.mark.parametrize("path", ["production", "sim"])
def test_orders_have_their_real_arrival_times(day, path):
    assert day.list_rows(path, "outputs", "type", "client_order_id", "arrival_timestamp") == [
        (action, order_id, to_nanoseconds(seconds)) for action, order_id, seconds in
        (("submit", 1, 1), ("modify", 1, 2), ("cancel", 1, 4), ("submit", 3, 6), ("submit", 4, 9))]


def test_raw_export_has_the_captured_messages(day):
    for stream, packet_type in (("outputs", b"U"), ("reports", b"S")):
        assert split_frames(export_stream(day.path, "production", stream)) == [
            packet[3:] for _, _, packet in make_day_session().messages if packet[2:3] == packet_type]


def test_cleaned_tape_keeps_the_trades_that_met_the_desk_and_undoes_those_that_it_caused(day):
    assert day.list_tape_events() == [("hidden_trade", 0, 70), ("add", 20, 100), ("execution", 20, 60),
                                      ("cancel", 20, 40), ("add", 21, 30), ("cancel", 21, 30)]
    assert day.summary["cleaned_tape"] == dict(removed_order_count=2, kept_trade_count=1, restored_trade_count=2,
                                               missing_count=0)


def test_no_file_has_the_password(day):
    paths = [path for path in day.path.rglob("*") if path.is_file()]
    assert len(paths) > 8 and not any(PASSWORD in path.read_bytes() for path in paths)


def test_guide_runs_a_strategy_on_the_cleaned_tape_with_the_measured_delays(day):
    guide = (ROOT / "docs/production.md").read_text()
    spec = day.path / "desk.toml"
    spec.write_text((day.path / "spec.toml").read_text() + re.search("```toml\n(.*?)```", guide, re.DOTALL)[1])
    script = """time,action,client_order_id,symbol,side,price,quantity,time_in_force
        10:00:00.99997,submit,7,ACME,buy,9.95,100,system_hours
        10:00:01.99997,modify,7,,,9.96,200,
        10:00:03.99997,cancel,7,,,,,
        10:00:05.99997,submit,8,ACME,buy,10.05,40,ioc
        10:00:08.99997,submit,9,ACME,buy,10.04,30,ioc
    """
    # The second script's last order is a microsecond too late for the offer.
    for name, text, expected_status in (("same", script, 0), ("late", script.replace("08.99997", "08.999971"), 1)):
        (day.path / "orders.csv").write_text(text)
        run_program("backtest", spec, "--output", day.path.parent / name)
        [result] = day.compare_orders(f"{day.path.parent / name}:sim", "--orders", expected_status=expected_status)
        assert result["name"] == "desk" and ("fills differ" in result["explanation"]) == (name == "late")


@pytest.mark.parametrize("clock_error, expected_delays", [(0, (ORDER_DELAY, REPORT_DELAY)),
                                                          (3 * 10**9, (40_000, 40_000)), (-10**6, (40_000, 40_000))])
def test_delays_are_measured_also_with_a_wrong_clock(tmp_path, clock_error, expected_delays):
    run = ImportedRun(tmp_path, merge_packets(make_day_session(clock_error=clock_error)), DAY_TAPE)
    assert (run.summary["order_delay"]["max"], run.summary["report_delay"]["max"]) == expected_delays
    assert ("clock disagrees" in run.output) == (clock_error != 0)
    assert (run.path / "report_delays.csv").read_text().splitlines()[:2] == [
        "time,delay_ns", f"10:00:01.000000000,{expected_delays[1]}"]


def test_report_counts_generous_and_strict_fills_and_names_the_first(tmp_path):
    session = Session()
    session.enter_order(1, "<b>passed", 10, "B", 100, 9.95)  # A hidden order is ahead of it.
    session.cancel_order(3, "<b>passed", 100)
    session.enter_order(4, "hidden", 11, "B", 50, 10.00, time_in_force=0)  # It takes a hidden order.
    session.report_fill(4, "hidden", 50, 10.00, 501, "R")
    first_trade, second_trade = (
        encode_message("P", seconds, "QcI8s4sQ", 0, b"B", shares, SYMBOL_FIELD, encode_price(price), match_number)
        for seconds, shares, price, match_number in ((2, 30, 9.95, 500), (4, 50, 10.00, 501)))
    tape = encode_tape(encode_add(1, 10, "B", 100, 9.95), first_trade, encode_delete(3, 10), second_trade)
    run = ImportedRun(tmp_path, merge_packets(session), tape)
    assert [run.login[f"{result}_{unit}"] for result in ("generous", "strict") for unit in ("order_count", "shares")] \
        == [1, 30, 1, 50]
    assert ("First differing fill: token <b>passed, buy 100 ACME at 9.95. production: no further fill; "
            "sim: 30 at 9.95 at 10:00:02.000000000") in run.output
    difference = run_program("diff", f"{run.path}:production", f"{run.path}:sim", expected_status=1).stdout
    assert b"buy 30 ACME at 9.95" in difference and b"buy 50" not in difference
    headline, first_row, chart_count = evaluate_script(run.path, tmp_path, """return [
        document.querySelector("h1").innerText, document.querySelector(".differs").innerText,
        document.querySelectorAll("svg").length];""")
    assert (headline, chart_count) == ("The simulator filled 30 shares, and production 50", 3)
    assert re.fullmatch(r"<b>passed\s+buy 100 ACME .*no further fill\s+30 at 9.95.*too generous", first_row, re.DOTALL)


def test_amendments_that_lost_a_race_with_a_fill_reach_the_simulator(tmp_path):
    session = Session()
    session.enter_order(2, "order", 10, "B", 100, 9.95)
    session.report_fill(3, "order", 100, 9.95, 500)
    session.send_replace(3.00001, "order", "late", 100, 9.94)
    session.send_cancel(3.00002, "late")
    session.send_heartbeat(60)
    # The real venue has passed over an earlier order, which keeps the simulated one from filling.
    tape = encode_tape(encode_add(1, 9, "B", 100, 9.95), encode_add(2, 10, "B", 100, 9.95),
                       encode_execution(3, 10, 100, 500), encode_delete(4, 9), encode_add(5, 12, "S", 100, 9.94))
    run = ImportedRun(tmp_path, merge_packets(session), tape)
    assert run.list_rows("sim", "reports", "type", "exchange_timestamp")[1:] == [
        ("replaced", to_nanoseconds(3.00001)), ("canceled", to_nanoseconds(3.00002))]
    assert (run.login["strict_shares"], run.summary["warnings"]) == (100, [])


def test_orders_that_the_real_venue_ended_or_the_simulator_cannot_model_do_not_fill_later(tmp_path):
    session = Session()
    session.enter_order(1, "dropped", 10, "B", 100, 9.95)
    session.report_cancel(2, "dropped", 100, "Z")
    session.send_enter(3, "risk", "B", 100, 9.95)
    session.send_report(3, b"J", b"risk".ljust(14) + b"n")
    session.enter_order(4, "hidden", 11, "B", 100, 9.95, display="N")
    session.report_fill(5, "hidden", 100, 9.95, 500)
    session.send_report(6, b"B", b"hidden".ljust(14) + struct.pack(">Qc", 500, b"E"))
    session.enter_order(7, "open", 12, "B", 100, 9.91)
    session.send_enter(8, "lost", "B", 100, 9.95)
    session.send_heartbeat(20)
    tape = encode_tape(encode_add(1, 10, "B", 100, 9.95), encode_delete(2, 10), encode_add(7, 12, "B", 100, 9.91),
                       encode_add(9, 13, "S", 100, 9.95), encode_execution(30, 12, 100, 501))
    run = ImportedRun(tmp_path, merge_packets(session), tape)
    assert run.list_rows("sim", "reports", "client_token", "type", "code") == [
        ("dropped", "accepted", "L"), ("dropped", "canceled", "Z"), ("risk", "rejected", "n"),
        ("hidden", "rejected", "D"), ("open", "accepted", "L")]
    assert [(use["name"], use["count"]) for use in run.login["unmodelled"]] == [("Broken Trade", 1), ("display", 1)]
    assert (run.login["excluded_order_count"], run.login["excluded_shares"]) == (2, 100)
    assert "Not modelled: display (1" in run.output and "because they got no answer: 1" in run.output


def test_logins_of_both_versions_are_imported_together(tmp_path):
    def encode_accepted(number, reference, price, appendage):
        return struct.pack(">IcI8sQ2sQ4s14s", number, b"S", 100, SYMBOL_FIELD, price, b"5Y", reference, b"ANNL",
                           b"label".ljust(14)) + ouch5_messages.encode_appendage(appendage)

    second = Connection(username="desk2", port=40_001)
    for seconds, number, options in ((10, 7, {ouch5_messages.FIRM: b"DESK"}),
                                     (13, 9, {ouch5_messages.MAX_FLOOR: struct.pack(">I", 50)})):
        second.send_order(seconds, ouch5_messages.encode_enter(number, 100_800, side="S", symbol=SYMBOL, label="label",
                                                               options=options))
        second.send_report(seconds, b"A", encode_accepted(number, 23 + number, 100_800, options))
    second.send_report(11, b"E", struct.pack(">IIQcQH", 7, 60, 100_800, b"A", 504, 0))
    second.send_order(12, ouch5_messages.encode_cancel(7))
    second.send_report(12, b"C", struct.pack(">IIc", 7, 40, b"U"))
    tape = DAY_TAPE[:-14] + encode_add(10, 30, "S", 100, 10.08) + encode_execution(11, 30, 60, 504) \
        + encode_delete(12, 30) + encode_add(13, 32, "S", 50, 10.08)
    run = ImportedRun(tmp_path, merge_packets(make_day_session(), second), tape)
    assert [(login["name"], login["protocol"]) for login in run.summary["logins"]] == [
        ("DESK1", "ouch4"), ("DESK2", "ouch5")]
    assert run.list_fills("sim") == run.list_fills("production") == [*DAY_FILLS, ("7", 60, 10.08)]
    assert run.summary["logins"][1]["unmodelled"][0]["name"] == "max floor"
    assert split_frames(export_stream(run.path, "production", "reports", "DESK2"))[0] == second.messages[3][2][3:]
    script = 'location.hash = "#DESK2"; window.onhashchange(); return document.body.innerText;'
    assert "max floor" in evaluate_script(run.path, tmp_path, script)


def test_other_days_tape_is_refused_and_a_few_missing_orders_are_named(tmp_path):
    packets = merge_packets(make_day_session())
    errors = ImportedRun(tmp_path, packets, encode_tape(encode_add(1, 10, "S", 100, 10.05)), expected_status=2).errors
    assert "day.itch is the wrong one for this capture" in errors and "lacks 4 of the desk's 4" in errors
    assert "order reference 10 of DESK1 at 10:00:01.000000000: buy 'ACME' at 9.95" in errors
    assert not (tmp_path / "imported").exists()
    run = ImportedRun(tmp_path, packets, DAY_TAPE.replace(encode_execution(9, 21, 30, 503), b""))
    assert "Warning: The tape lacks 1 of the desk's 4" in run.output and "match number 503" in run.output


def test_output_directory_must_be_unused_and_retention_deletes_it(tmp_path):
    (tmp_path / "runs/imported/import.partial").mkdir(parents=True)
    arguments = (tmp_path, merge_packets(make_day_session()), DAY_TAPE)
    run = ImportedRun(*arguments, name="runs/imported")
    assert "is not empty" in ImportedRun(*arguments, expected_status=2, name="runs/imported").errors
    assert b"finished" in run_program("runs", tmp_path / "runs").stdout
    run_program("runs", tmp_path / "runs", "--delete-older-than", 0)
    assert not run.path.exists()


@pytest.mark.skipif("LOMOND_REAL_TAPES" not in os.environ, reason="LOMOND_REAL_TAPES is not set")
def test_simulator_reproduces_a_sample_of_real_orders(tmp_path):
    tape = Path(os.environ["LOMOND_REAL_TAPES"]) / "nasdaq_20191230_midday.itch.gz"
    session, open_shares, prices = Session(), {}, {}
    messages = split_frames(gzip.decompress(tape.read_bytes()))
    amended = {message[11:19] for message in messages if message[:1] in b"UXC"}
    for message in messages:
        seconds, key = int.from_bytes(message[5:11], "big") / 10**9 - 36_000, message[11:19]
        token = key[3:].hex()
        if message[:1] == b"A" and key not in amended and int.from_bytes(key, "big") % 19 == 0:
            open_shares[key], prices[key] = struct.unpack(">I8xI", message[20:36])
            terms = token.ljust(14).encode() + message[19:36] + struct.pack(">I", 99_999) + b"DESKY"
            session.send_order(seconds, b"O" + terms + b"PN" + bytes(4) + b"NN")
            session.send_report(seconds, b"A", terms + key + b"PN" + bytes(4) + b"NL ")
        elif message[:1] == b"E" and key in open_shares:
            shares, match_number = struct.unpack(">IQ", message[19:31])
            open_shares[key] -= shares
            session.report_fill(seconds, token, shares, prices[key] / 10_000, match_number)
        elif message[:1] == b"D" and key in open_shares:
            session.cancel_order(seconds, token, open_shares[key])
    totals = ImportedRun(tmp_path, merge_packets(session), tape.read_bytes()).summary["totals"]
    assert totals["production_shares"] > 10_000
    assert totals["generous_shares"] + totals["strict_shares"] < 0.05 * totals["production_shares"]
