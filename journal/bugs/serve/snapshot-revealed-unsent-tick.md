# A snapshot revealed messages before the feed

Found by the tester of outside clients, a model.

- **Symptom.** With a tick of 1 s, a GLIMPSE request with `time=` returned an order 0.9 s before its packet.
- **Cause.** Only a request without a time was limited to the ticks that were due.
- **Fix.** Both kinds use the same published time.
- **Test.** `test_snapshot_of_a_time_waits_for_the_end_of_its_tick`.
