"""Nodes and machines of `lomond serve` fail while outside clients trade, and every promise still holds."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import export_stream, finish_program, run_program, wait_until
from nasdaq_client import decode_report, encode_enter, split_frames
from served_venue import ASK, PASSIVE_PRICE, ServedVenue

from promises.client_history import RecordingClient, check_history
from promises.scenario import format_table

FAULTS = [*((action, node) for action in ("kill", "pause", "partition", "reset")
            for node in ("gateway-0", "journal-0", "engine-0", "coordinator-0")),
          ("wipe_disk", "journal-1"), ("kill", "gateway-0")]
POWER_LOSS = [("kill", "gateway-0"), *(("power_loss", f"journal-{index}") for index in range(3))]
MACHINES = """feed = "unicast"
machine = [{ name = "machine[1-3]", address = "192.0.2.[1-3]", roles = ["journal"] },
           { name = "machine4", address = "192.0.2.4", roles = ["sequencer", "coordinator", "engine", "gateway"] },
           { name = "machine[5-7]", address = "192.0.2.[5-7]", spare = true }]
"""


def read_history(client):
    saved_messages = split_frames(export_stream(client.venue.output_directory, "live", "reports", client.username))
    return client.entered_tokens, client.deliveries, saved_messages


@pytest.fixture(scope="module")
def histories(tmp_path_factory, private_network):
    schedule = [*enumerate(FAULTS), *((len(FAULTS) + 4, fault) for fault in POWER_LOSS)]
    text = "".join(format_table("[[faults.event]]", {"action": action, "node": node, "duration": "200ms",
                                                     "time": f"09:30:{2 + 0.3 * step:04.1f}"})
                   for step, (action, node) in schedule)
    usernames = ["FIRST", "SECOND", "THIRD"]
    text += "".join(format_table("[[session]]", {"username": username}) for username in usernames)
    stop_event = threading.Event()
    with ServedVenue(tmp_path_factory.mktemp("venue"), text) as venue, ThreadPoolExecutor(len(usernames)) as pool:
        clients = [RecordingClient(venue, username) for username in usernames]
        futures = [pool.submit(client.trade_until, stop_event.is_set) for client in clients]
        wait_until(lambda: stop_event.wait(0.2) or venue.read_counter("faults_injected") == len(schedule))
        stop_event.set()
        for future in futures:
            future.result()
        assert venue.read_counter("node_restarts") > 0
        venue.interrupt_venue()
    run_program("verify", venue.output_directory, expected_status=3)
    return list(map(read_history, clients))


def test_every_role_fails_under_load(histories):
    for entered_tokens, deliveries, saved_messages in histories:
        assert list(check_history(entered_tokens, deliveries, saved_messages)) == []
        assert {message[0] for message in saved_messages} == set(b"SAUMCE")
        assert len(deliveries) > len(saved_messages)


@pytest.mark.parametrize("message_type, edit_delivery, expected", [
    (b"A", lambda sequence, message: [], "not answered once"),
    (b"C", lambda sequence, message: [], "have a gap"),
    (b"C", lambda sequence, message: [], "no final state"),
    (b"E", lambda sequence, message: [(sequence, message), (sequence + 0.5, message)], "missing or repeated"),
    (b"E", lambda sequence, message: [(sequence, message), (sequence + 0.5, message)], "contradicts"),
    (b"M", lambda sequence, message: [(sequence, message[:-1] + b"\x63")], "exceeds the order's shares"),
    (b"M", lambda sequence, message: [(sequence, message[:-1] + b"\x63")], "the journal differs"),
    (b"U", lambda sequence, message: [(sequence, message), (sequence, message[:-1] + b"?")], "changed after"),
    (b"U", lambda sequence, message: [(sequence, b"U" + bytes(8) + message[9:])], "a timestamp decreases"),
], ids=lambda value: value.replace(" ", "_") if isinstance(value, str) else "")
def test_edited_history_is_a_violation(histories, message_type, edit_delivery, expected):
    entered_tokens, deliveries, saved_messages = histories[0]
    deliveries = [edited for delivery in deliveries
                  for edited in (edit_delivery(*delivery) if delivery[1][:1] == message_type else [delivery])]
    assert expected in "\n".join(check_history(entered_tokens, deliveries, saved_messages))


def test_outage_of_all_journal_machines_abandons_no_disk(network):
    network.start_machines(7, MACHINES)
    with ServedVenue(network.directory, 'failure_timeout = "4s"',
                     arguments=["--cluster", network.cluster_file]) as venue:
        client = RecordingClient(venue, "TRADER")
        client.trade_until(lambda: len(client.entered_tokens) > 50)
        for number in (1, 2, 3):
            network.power_off_machine(number)
        wait_until(lambda: venue.process.poll() or venue.read_counter("machines_lost") == 3)
        venue.process.terminate()
        result = finish_program(venue.process, expected_status=None)
        for number in (1, 2, 3):
            network.start_machine(number)
        venue.start_venue()
        client.trade_until(lambda: len(client.entered_tokens) > 100)
        venue.interrupt_venue()
    assert list(check_history(*read_history(client))) == []
    assert result.returncode == 3 and "could lose commits" in result.stderr

    # With journal-0 listed as unrecovered, neither a reader nor a launcher may move another replica.
    placement = venue.output_directory / "placement.bin"
    placement.write_bytes(placement.read_bytes()[:-1] + b"\1\0")
    expected_placement = placement.read_bytes()
    network.power_off_machine(2)
    assert b"No promise is violated so far" in run_program("verify", venue.output_directory, expected_status=3).stdout
    result = run_program(*venue.process.args[1:], expected_status=3)
    assert "journal-0 on machine1 has not recovered" in result.stderr
    assert placement.read_bytes() == expected_placement


@pytest.mark.usefixtures("private_network")
def test_halt_sends_a_final_state_for_each_order(tmp_path):
    with ServedVenue(tmp_path, planted_bug="invalid_match_request", duration_seconds=120) as venue:
        client, messages = venue.log_in(), []
        while (packet := client.read_packet()) != b"Z":
            if packet[:1] == b"S":
                messages.append(packet[1:])
            if packet[:2] in (b"SS", b"SA"):
                client.send_messages(encode_enter(str(len(messages)), PASSIVE_PRICE))
        venue.interrupt_venue()
    reports = list(map(decode_report, messages[1:]))
    tokens = [report.token for report in reports if report.type == "A"]
    assert [(report.token, report.shares, report.reason) for report in reports if report.type == "C"] == [
        (token, 100, "h") for token in tokens]
    assert reports[-1].reason == "h"
    assert split_frames(export_stream(venue.output_directory, "live", "reports", "TRADER")) == messages


@pytest.mark.usefixtures("private_network")
def test_invalid_match_request_halts_only_its_session(tmp_path):
    text = "".join(format_table("[[session]]", {"username": username}) for username in ("FIRST", "SECOND"))

    def read_until_debug_packet(client):
        messages = []
        while (packet := client.read_packet())[:1] != b"+":
            if packet[:1] == b"S":
                messages.append(packet[1:])
            if packet[:2] in (b"SS", b"SE"):
                client.send_messages(encode_enter(f"order{len(messages)}", ASK))
        assert b"applied_event_count=4294967295" in packet and client.read_packet() == b"Z"
        return messages

    with ServedVenue(tmp_path, text, planted_bug="invalid_match_request") as venue:
        messages = read_until_debug_packet(venue.log_in("FIRST"))
        other_client = venue.start_session("SECOND")
        other_client.send_messages(encode_enter("order", ASK))
        assert [other_client.read_message()[:1] for _ in range(2)] == [b"A", b"E"]
        assert venue.read_counter("node_restarts") == 0
        venue.kill_nodes("gateway")
        assert read_until_debug_packet(venue.log_in("FIRST")) == messages
        venue.interrupt_venue()
    assert split_frames(export_stream(venue.output_directory, "live", "reports", "FIRST")) == messages
    run_program("verify", venue.output_directory, expected_status=3)
