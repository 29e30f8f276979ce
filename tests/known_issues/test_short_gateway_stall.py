"""No stall of the gateway throttles a client that keeps its rate."""

import time

from expected_failure import check_setup, expect_failure
from nasdaq_client import encode_enter
from served_venue import PASSIVE_PRICE, ServedVenue

ORDER_COUNT = 20
SPEC_TEXT = "engines = 1\n[venue]\nthrottle_rate = 2000\nthrottle_burst = 10\n"


@expect_failure("a gateway detects no stall under 60 ms; load can lengthen the pause", strict=False)
def test_stall_of_20_ms_does_not_throttle_a_client_at_half_its_rate(tmp_path):
    with check_setup(), ServedVenue(tmp_path, SPEC_TEXT, duration_seconds=120) as venue:
        client = venue.start_session()
        with venue.pause_nodes("gateway"):
            for index in range(ORDER_COUNT):
                client.send_messages(encode_enter(str(index), PASSIVE_PRICE))
                time.sleep(0.001)
        reports = client.read_reports(ORDER_COUNT)
    assert {report.type for report in reports} == {"A"}
