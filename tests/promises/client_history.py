"""Trades at random against `lomond serve`, and holds what was sent and received against P2, P3 and P5."""

import random
import time
from collections import Counter
from contextlib import closing, suppress

from nasdaq_client import decode_report, encode_cancel, encode_enter, encode_modify, encode_replace
from served_venue import ASK, MIDPOINT, PASSIVE_PRICE

from promises.cluster import TIMEOUT_SECONDS

MAX_SHARES = 6


class RecordingClient:
    """After every disconnection it logs in again, rereads some messages and resends its whole batch."""

    def __init__(self, venue, username):
        self.venue, self.username = venue, username
        self.generator = random.Random(username)
        self.entered_tokens = []
        self.deliveries = []  # The sequence number and the bytes of every sequenced packet.
        self.next_sequence = 1
        self.answered_tokens = set()

    def trade_until(self, is_stopping):
        batch = self._draw_batch()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError), closing(self.venue.open_connection(self.username)) as connection:
                sequence = max(1, self.next_sequence - 50)
                connection.send_login(self.username, self.venue.read_password(self.username), sequence=sequence)
                connection.send_messages(*batch)
                while (packet := connection.read_packet()) and time.monotonic() < deadline:
                    if packet[:1] == b"A":
                        assert int(packet[11:]) == sequence, "P2: the venue has lost sequenced messages"
                    elif packet[:1] == b"S":
                        self._record_message(sequence, packet[1:])
                        sequence += 1
                    else:
                        connection.send_packet(b"R")
                    if self.entered_tokens[-1] in self.answered_tokens:
                        if is_stopping():
                            return
                        time.sleep(0.02)
                        connection.send_messages(*(batch := self._draw_batch()))
            time.sleep(0.02)
        raise TimeoutError(f"{self.entered_tokens[-1]} of {self.username} has no answer")

    def _record_message(self, sequence, message):
        self.deliveries.append((sequence, message))
        self.next_sequence = max(self.next_sequence, sequence + 1)
        if message[:1] in b"EJ":
            self.answered_tokens.add(decode_report(message).token)

    def _draw_batch(self):
        """Every order of a batch is final once the last one has filled or is rejected."""
        batch = []
        for _ in range(self.generator.randint(1, 10)):
            batch.append(self._enter_order(self.generator.choice([ASK, MIDPOINT, PASSIVE_PRICE]), 4))
            token = self.entered_tokens[-1]
            batch += self.generator.sample([
                encode_replace(token, f"R{token}", self.generator.choice([ASK, MIDPOINT]), MAX_SHARES),
                encode_modify(token, self.generator.choice([0, 1, MAX_SHARES])), encode_cancel(token, 2)], 2)
            batch += [encode_cancel(token), encode_cancel(f"R{token}")]
        return [*batch, self._enter_order(ASK, 1)]

    def _enter_order(self, price, shares):
        self.entered_tokens.append(str(len(self.entered_tokens)))
        return encode_enter(self.entered_tokens[-1], price, shares)


def check_history(entered_tokens, deliveries, saved_messages):
    """Yields descriptions of violations. `saved_messages` are the session's reports in the journal."""
    messages = {}
    for sequence, message in deliveries:
        if messages.setdefault(sequence, message) != message:
            yield f"P2: message {sequence} changed after a reconnect"
    if list(messages) != list(range(1, len(messages) + 1)):
        yield "P3: the sequence numbers have a gap"
    if list(messages.values()) != saved_messages:
        yield "P2: the journal differs from the delivered messages"
    reports = list(map(decode_report, messages.values()))
    if [report.token for report in reports if report.type in "AJ"] != entered_tokens:
        yield "P5: the orders were not answered once each, in their order"
    if (timestamps := [report.timestamp for report in reports]) != sorted(timestamps):
        yield "P5: a timestamp decreases"
    match_numbers = [report.match_number for report in reports if report.type == "E"]
    if match_numbers != list(range(1, len(match_numbers) + 1)):
        yield "P3: a fill is missing or repeated"
    yield from check_open_shares(report for report in reports if report.type not in "SJ")


def check_open_shares(reports):
    open_shares, filled_shares = {}, Counter()
    for report in reports:
        shares = open_shares.pop(getattr(report, "previous_token", report.token), 0)
        if (shares == 0) != (report.type == "A"):
            yield f"P3: {report} contradicts the order's open shares={shares}"
        shares = shares - report.shares if report.type in "EC" else report.shares
        chain = report.token.removeprefix("R")
        filled_shares[chain] += report.shares if report.type == "E" else 0
        if not 0 <= shares <= MAX_SHARES - filled_shares[chain]:
            yield f"P3: {report} exceeds the order's shares"
        if shares > 0:
            open_shares[report.token] = shares
    if open_shares:
        yield f"P3: orders {sorted(open_shares)} have no final state"
