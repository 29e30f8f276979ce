# Orders that were sent before the tape's end got no answer

Found by the tester of outside clients, a model.

- **Symptom.** After a stall over the end of the tape, 63,893 of 200,000 orders had no answer. Neither had orders that a client resent after a gateway kill near the end.
- **Cause.** The input closed 250 ms after the end of the day, even if the socket had unread messages or the client was reconnecting.
- **Fix.** It stays open while messages are unread or queued, for up to 30 s. For a disconnected client it stays open for the 2 s in which the
  venue still accepts logins, and for 250 ms after a login. Those 2 s now start with the end of the day, so the venue exits no later.
- **Limit.** A stream must be sealed at some time, and a client can send after that. End of Session then tells it that its unanswered orders had no effect.
  A repeated `serve` of the finished run accepts no login, so a client that has missed End of Session needs the `reports` export. Any longer wait only moves the limit.
  `test_order_that_arrives_after_the_seal_is_rejected` is expected to fail.
- **Cost.** A client that keeps flooding delays the venue's exit by up to 30 s.
- **Tests.** `test_unread_backlog_at_the_end_of_the_day_is_answered` and `test_order_of_a_client_that_reconnects_after_the_end_of_the_day_is_rejected`.
  `seal_policy_test.cpp` checks the three durations.
