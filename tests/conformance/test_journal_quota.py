"""A client that floods the venue cannot fill its disks."""

from harness import export_stream, read_status, read_summary, run_program, wait_until
from nasdaq_client import decode_report, encode_cancel, encode_enter, split_frames
from served_venue import ASK, PASSIVE_PRICE, ServedVenue

SPEC_TEXT = '[[session]]\nusername = "FLOOD"\n[[session]]\nusername = "OTHER"\n'


def read_answer(client):
    """Reads to an Accepted message and returns None, or reads to End of Session and returns the halt's reason."""
    while (packet := client.read_packet())[:1] != b"+":
        if packet[:1] == b"S":
            client.messages.append(packet[1:])
        assert packet[:2] != b"SJ" or decode_report(packet[1:]).reason == "h", packet
        if packet == b"H":
            client.send_packet(b"R")
        if packet[:2] == b"SA":
            return None
    assert client.read_packet() == b"Z"
    return packet[1:].decode()


def test_session_beyond_its_quota_halts_alone_with_final_states(tmp_path):
    # Two batches take about half of the planted quota of 1 MiB, so no gateway process receives more than the quota.
    # An order behind 16,384 waiting messages would be rejected.
    unanswered_messages = [encode_cancel("0", 100)] * 10_000
    with ServedVenue(tmp_path, SPEC_TEXT, planted_bug="small_session_quota") as venue:
        messages, halt_reason = [], None
        client = venue.log_in("FLOOD")
        for index in range(9):
            client.send_messages(*unanswered_messages * (index > 0), encode_enter(str(index), PASSIVE_PRICE))
            if halt_reason := read_answer(client):
                break
            if index % 2 == 0:
                messages += client.messages
                venue.kill_nodes("gateway")
                client = venue.log_in("FLOOD", sequence=len(messages) + 1)
        messages += client.messages
        assert halt_reason == "flood: the session exceeds its journal quota of 1 MiB"
        other_client = venue.start_session("OTHER")
        other_client.send_messages(encode_enter("take", ASK))
        assert [report.type for report in other_client.read_reports(2)] == ["A", "E"]
        venue.interrupt_venue()
    reports = list(map(decode_report, messages[1:]))
    assert [(report.token, report.reason) for report in reports if report.type == "C"] == [
        (report.token, "h") for report in reports if report.type == "A"] != []
    assert split_frames(export_stream(venue.output_directory, "live", "reports", "FLOOD")) == messages
    run_program("verify", venue.output_directory, expected_status=3)
    summary = read_summary(venue.output_directory)["strategies"][0]
    assert "quota" in summary["live_vs_audit"]["explanation"]
    orders = split_frames(export_stream(venue.output_directory, "live", "outputs", "FLOOD"))
    assert summary["live"]["order_messages"] == len(orders) > 10_000


def test_checkpoints_of_an_idle_session_do_not_count_for_its_quota(tmp_path):
    # A slice spans 2 s of the tape. The checkpoints of 20 slices exceed the planted quota of 1 MiB.
    with ServedVenue(tmp_path, "[wall]\nspeed = 10\n", duration_seconds=1800,
                     planted_bug="small_session_quota") as venue:
        client = venue.start_session()
        client.send_messages(*(encode_enter(str(index), PASSIVE_PRICE) for index in range(3000)))
        end_time = client.read_reports(3000)[-1].timestamp + 40 * 10**9
        wait_until(lambda: client.send_packet(b"R") or read_status(venue.output_directory)["tape_time"] > end_time)
        client.send_messages(encode_enter("last", PASSIVE_PRICE))
        assert client.read_reports(1)[0].type == "A"


def test_log_omits_the_logins_of_a_reconnect_loop(tmp_path):
    with ServedVenue(tmp_path, duration_seconds=120) as venue:
        for _ in range(1010):
            venue.log_in().close()
        venue.interrupt_venue()
    assert (venue.output_directory / "logs" / "gateway-0.log").read_text().count("logged in at") == 1000
