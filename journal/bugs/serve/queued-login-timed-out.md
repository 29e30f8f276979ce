# A valid login timed out behind more than 30 wrong ones

Found by the tester of outside clients, a model.

- **Symptom.** Beside 100 programs on its address that retried outdated usernames, a valid user always got `login timeout`.
- **Cause.** The wait in the login queue counted toward the timeout, and a retry started at the end of the queue.
- **Fix.** Neither order entry nor GLIMPSE times out a queued login.
- **Test.** `test_login_does_not_time_out_while_it_waits_for_its_turn`.
