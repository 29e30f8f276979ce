# An idle client could be halted for a flood

Found by the tester of outside clients, a model. It was a regression that no release had.

- **Symptom.** An idle session's journal grew by about 22 bytes per resting order and slice, so 250,000 resting orders would reach the quota within a day.
- **Cause.** The quota counted the venue's checkpoints, which the client does not cause.
- **Fix.** It omits them.
- **Cost.** The quota alone no longer bounds a session's disk space. The checkpoints are bounded by `max_open_orders` and the number of slices.
- **Test.** `test_checkpoints_of_an_idle_session_do_not_count_for_its_quota`.
