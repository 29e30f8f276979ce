# An outside client's summary had totals of 0

Found by the gateway's developer while making a check exact, and by the tester of outside clients, both models.

- **Symptom.** `cancel_fill_races` was 0 although five fills had crossed their cancels. A halted client also had 0 `order_messages` and `fills`.
- **Cause.** The summary printed the totals of the stream's `SessionEnd`. A gateway counts no races, and stores no totals at a halt.
- **Fix.** The scan recounts a client's totals from its stream, as it does for a halted strategy. A fill counts as a race if it had not
  committed when the gateway read the cancel. That is a lower bound, like the peak of open orders. No stored byte changes.
- **Failed attempt.** The first fix also counted the fills after a cancel of a replaced token, which the venue ignores. The tester of the fix, a model, found that.
- **Tests.** `test_fill_after_a_cancel_is_counted` and `test_session_beyond_its_quota_halts_alone_with_final_states`.
