# A stopped venue forgot a breach and gave status 0

**Found by** the tester of the operator's tools, a model.

**Symptom.** A venue was stopped with a breach, and resumed. Two journal machines were then lost. The second stop replaced `failed` with `incomplete`, and gave status 0.

**Cause.** `serve` saved no results for a later command, as `run` does, and counted a read error only for a finished venue.

**Fix.** A client's failed result is kept in `pending-results/`, and replaces a later one that has not failed, since only unreadable records can cause that. A read error without a failure gives status 3.
A saved result that passed is never used, since the session has grown since then.

**Test.** `test_stopped_venue_keeps_a_breach_that_it_cannot_read_again`.
