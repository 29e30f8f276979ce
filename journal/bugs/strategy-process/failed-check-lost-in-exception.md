# A failed check was lost if its callback then threw

**Found by** the testers of client histories and of verdicts, both models.

**Symptom.** The run had status 3 and no failed check, instead of status 1 with the check's values.

**Cause.** A failed check is an output, and the outputs of a failed call are discarded.

**Fix.** The halt holds that check. Writing it as an ordinary output was rejected, because a replay would expect it from a call that it never completes.
For a crash or a hang, see [that bug](failed-check-lost-in-crash.md).

**Test.** `test_failed_check_survives_an_exception_in_its_call`.
