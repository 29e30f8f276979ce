# One retrying client locked out the other users of its address

Found by the tester of outside clients, a model.

- **Symptom.** Beside a client that retried an old password five times a second, valid logins ended in `login timeout`.
- **Cause.** Waiting logins raced for one check a second. They were not read meanwhile, so connections that the client had closed
  stayed in the race.
- **Fix.** Logins wait in a queue. A closed connection leaves it, and a failure moves the logins with that username to its end. A
  bucket per username was rejected, because one address could then guess for all users at once.
- **Test.** `test_retried_wrong_logins_do_not_starve_a_valid_one`.
