"""P3: each client order gets exactly one final state."""

from contextlib import suppress

from expected_failure import check_setup, expect_failure
from nasdaq_client import decode_report, encode_enter
from served_venue import PASSIVE_PRICE, ServedVenue


@expect_failure("a sealed session takes no further report, so End of Session is the only sign that the order is void")
def test_order_that_arrives_after_the_seal_is_rejected(tmp_path, private_network):
    with check_setup(), ServedVenue(tmp_path, duration_seconds=4) as venue:
        client = venue.start_session()
        assert client.read_reports(1)[0].event == "E" and client.read_message() is None
        with suppress(ConnectionError):  # The venue exits 2 s after the end of the day.
            client.send_messages(encode_enter("resent", PASSIVE_PRICE))
        answers = [decode_report(packet[1:]) for packet in client.read_until_closed() if packet[:1] == b"S"]
    assert [(answer.type, answer.token) for answer in answers] == [("J", "resent")]
