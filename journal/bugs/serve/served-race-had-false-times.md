# The race before an outside client's breach had a false delay

Found by the tester of outside clients, a model.

- **Symptom.** After 3 s without messages, a fill was said to be delivered 3.02 s after a cancel that had been sent 19 ms earlier. Another race
  named an order that followed the breach.
- **Cause.** A client's stream gives an order the time of the preceding report, and the race took that for its send time. The breach's timeline did the same.
- **Fix.** A client's breach has no race, and its timeline has the arrival times. Arrival times cannot replace the send times in a race: a report that the venue
  made before an order arrived may or may not have reached the client before it sent that order.
  Without `--orders`, `diff` prints `after` before the time of a client's order, which `test_finished_sessions_are_verified_exported_and_compared` checks.
- **Failed attempt.** The timeline first took the next events in the stream's order, so a burst of orders displaced the breach's own fill. The tester of the fix, a model, found that.
- **Tests.** `test_context_of_a_breach_states_no_send_time` and `test_timeline_has_the_fill_of_a_breach_before_a_burst_of_orders`.
