"""An outside session survives crashes, and its journal can be exported and compared."""

import json
import re
import time
from collections import Counter

import pytest
from harness import export_rows, export_stream, finish_program, read_summary, run_program, start_program
from nasdaq_client import (
    END_OF_SESSION_COUNT,
    MoldClient,
    decode_report,
    encode_cancel,
    encode_enter,
    encode_replace,
    split_frames,
)
from served_venue import ASK, MIDPOINT, PASSIVE_PRICE, STEPS_PER_SECOND, ServedVenue


def export_messages(venue, stream):
    return split_frames(export_stream(venue.output_directory, "live", stream, "TRADER"))


def encode_round(index):
    messages = [encode_enter(f"resting {index}", MIDPOINT, 700, symbol="BUSY", firm="ACME")]
    for number in range(300):
        first, second = f"A{index}x{number}", f"B{index}x{number}"
        messages += [
            encode_enter(first, PASSIVE_PRICE),
            encode_replace(first, second, ASK if number % 3 else MIDPOINT, 50),
            encode_cancel(second),
        ]
    return [*messages, encode_enter(f"last {index}", PASSIVE_PRICE)]


def test_session_has_no_gap_duplicate_or_contradiction_across_crashes(tmp_path):
    faults = ["gateway", "engine", "gateway", "journal", "gateway", "coordinator", "gateway", "launcher"]
    received, sent = [], []
    with ServedVenue(tmp_path) as venue:
        for index, role in enumerate(faults):
            messages = encode_round(index)
            client = venue.log_in(sequence=len(received) + 1)
            client.send_messages(*messages[:300])
            client.read_reports(100)
            client.send_messages(*messages[300:600])
            if role == "launcher":
                venue.kill_venue()
                venue.start_venue()
            else:
                venue.kill_nodes(role)
            received += client.messages
            client = venue.log_in(session=client.session, sequence=len(received) + 1)
            assert client.first_sequence == len(received) + 1
            client.send_messages(*messages)
            while client.read_reports(1)[0].token != f"last {index}":
                pass
            received += client.messages
            sent += messages
        client = venue.log_in()
        assert [client.read_message() for _ in received] == received
        assert b"resumes" in venue.interrupt_venue().stdout

    reports = [decode_report(message) for message in received[1:]]
    orders = [message for message in sent if message[:1] != b"X"]
    assert [report.token for report in reports if report.type in "AUJ"] == [
        (order[1:15] if order[:1] == b"O" else order[15:29]).decode().rstrip() for order in orders
    ]
    final_states = Counter(report.token for report in reports if report.type in "EC" and report.token[0] == "B")
    assert len(final_states) == 300 * len(faults) and set(final_states.values()) == {1}
    assert export_messages(venue, "reports")[: len(received)] == received
    assert [message for message in export_messages(venue, "outputs") if message[:1] != b"X"] == orders
    assert "reproduces all" in read_summary(venue.output_directory)["strategies"][0]["live_vs_audit"]["explanation"]


@pytest.mark.parametrize("planted_bug", [None, "reply_before_commit"])
def test_no_reply_precedes_its_commit(tmp_path, planted_bug):
    with ServedVenue(tmp_path, duration_seconds=120, planted_bug=planted_bug) as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("first", PASSIVE_PRICE))
        client.read_reports(1)
        with venue.pause_nodes("journal"):
            client.send_messages(encode_enter("second", PASSIVE_PRICE))
            has_reply = any(client.read_packet() != b"H" for _ in range(2))
        assert has_reply == (planted_bug is not None)
        assert has_reply or client.read_reports(1)[0].token == "second"


def trade_to_end_of_tape(directory, shares):
    with ServedVenue(directory, duration_seconds=4) as venue:
        receiver = MoldClient(venue.endpoints["symbols"]["BUSY"])
        client = venue.start_session()
        client.send_messages(encode_enter("take", ASK, shares), encode_enter("rest", PASSIVE_PRICE))
        assert [report.type for report in client.read_reports(5)] == ["A", "E", "A", "C", "S"]
        assert client.read_packet() == b"Z"
        while (packet := receiver.read_packet())[1] != END_OF_SESSION_COUNT:
            pass
        assert packet[0] == len(venue.get_feed_messages("BUSY")) + 1
        finish_program(venue.process)
    assert export_messages(venue, "reports") == client.messages
    return venue.output_directory


def test_finished_sessions_are_verified_exported_and_compared(tmp_path):
    left, right = trade_to_end_of_tape(tmp_path / "left", 100), trade_to_end_of_tape(tmp_path / "right", 200)
    run_program("verify", left)
    assert [
        (row["type"], row["client_order_id"], row["client_token"]) for row in export_rows(left, "live", "reports")[1:-1]
    ] == [("accepted", 1, "take"), ("filled", 1, "take"), ("accepted", 2, "rest"), ("canceled", 2, "rest")]
    run_program("diff", f"{left}:live", f"{left}:live")
    result = run_program("diff", f"{left}:live", f"{right}:live", "--json", expected_status=3)
    [comparison] = json.loads(result.stdout)["strategies"]
    assert (comparison["name"], comparison["verdict"]) == ("TRADER", "incomplete")
    assert "quantity" in comparison["first_divergence"]["fields"]
    text = run_program("diff", f"{left}:live", f"{right}:live", "--strategy", "TRADER", expected_status=3).stdout
    assert re.findall(rb"(\S*) \d\d:\S+  submit", text) == [b"after"] * 4, text

    repeated = trade_to_end_of_tape(tmp_path / "repeated", 100)
    assert b"same_orders" in run_program("diff", f"{left}:live", f"{repeated}:live", "--orders").stdout
    assert b"buy 200" in run_program("diff", f"{left}:live", f"{right}:live", "--orders", expected_status=1).stdout
    [client] = read_summary(right)["strategies"]
    assert (client["live_vs_audit"]["verdict"], client["live"]["peak_position"]) == ("identical", 200)
    assert "strategy-TRADER" in (right / "report.html").read_text()


def test_audit_finds_a_wrong_fill_price(tmp_path):
    with ServedVenue(tmp_path, duration_seconds=4, planted_bug="wrong_fill_price") as venue:
        client = venue.start_session()
        client.send_messages(*(encode_enter(f"take {index}", ASK) for index in range(20)))
        client.read_reports(40)
        finish_program(venue.process, 1)
    # Without its summary, the command repeats the audit.
    (venue.output_directory / "summary.json").unlink()
    run_program(*venue.command, planted_bug="none", expected_status=1)
    audit = read_summary(venue.output_directory)["strategies"][0]["live_vs_audit"]
    assert (audit["verdict"], audit["first_divergence"]["fields"]) == ("venue", ["price"])


def test_resting_order_misses_no_fill_while_the_venue_is_stopped(tmp_path):
    fill_count = 6 * STEPS_PER_SECOND
    with ServedVenue(tmp_path, '[wall]\nstart_time = "09:30:20"\n', duration_seconds=120) as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("resting", MIDPOINT, 100 * fill_count, symbol="BUSY"))
        [accepted] = client.read_reports(1)
        venue.interrupt_venue()
        time.sleep(5)  # The session then needs several steps to catch up.
        venue.start_venue()
        fills = venue.log_in(sequence=3).read_reports(fill_count)
    trade_times = [int.from_bytes(message[5:11], "big") for message in venue.tape_messages if message[:1] == b"P"]
    expected = [timestamp for timestamp in trade_times if timestamp > accepted.timestamp]
    assert [fill.timestamp for fill in fills] == expected[:fill_count]


def test_each_order_gets_one_final_state_across_a_stop_and_a_resume(tmp_path):
    with ServedVenue(tmp_path, duration_seconds=8) as venue:
        client = venue.start_session()
        client.send_messages(encode_enter("taken", ASK), encode_enter("resting", PASSIVE_PRICE),
                             encode_enter("filling", MIDPOINT, 100_000, symbol="BUSY"))
        assert [report.type for report in client.read_reports(4)] == ["A", "E", "A", "A"]
        assert b"resumes" in venue.interrupt_venue().stdout
        run_program(*venue.command)
    messages = export_messages(venue, "reports")
    assert messages[:len(client.messages)] == client.messages
    open_shares, final_states = Counter(), []
    for report in map(decode_report, messages[1:-1]):
        open_shares[report.token] += report.shares if report.type == "A" else -report.shares
        if open_shares[report.token] <= 0:
            final_states.append((report.token, report.type, open_shares[report.token]))
    assert sorted(final_states) == [("filling", "C", 0), ("resting", "C", 0), ("taken", "E", 0)]


def test_serves_from_the_machines_of_a_cluster_file(tmp_path):
    (tmp_path / "secret").write_text("a secret of the test cluster")
    cluster = tmp_path / "cluster.toml"
    cluster.write_text(
        'secret_file = "secret"\nmulticast_ttl = 0\n[[machine]]\nname = "m[1-3]"\naddress = "127.0.0.[1-3]"\n'
    )
    agents = [
        start_program("node", "--cluster", cluster, "--name", name, "--data-directory", tmp_path / name)
        for name in ("m1", "m2", "m3")
    ]
    try:
        with ServedVenue(tmp_path, duration_seconds=120, arguments=["--cluster", cluster]) as venue:
            client = venue.start_session()
            client.send_messages(encode_enter("take", ASK))
            assert [report.type for report in client.read_reports(2)] == ["A", "E"]
            venue.interrupt_venue()
        assert export_messages(venue, "reports") == client.messages
    finally:
        for agent in agents:
            agent.kill()
            agent.wait()
