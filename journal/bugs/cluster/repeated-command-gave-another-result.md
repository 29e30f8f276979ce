# A repeated command passed an incomplete run, or never completed it

**Found by.** The testers of the operator's tools, of the verdicts and of earlier leads, all models.

**How it showed.** A run whose `start_time` lay after the end of a large tape gave status 3, then 0 when repeated, and `lomond runs` listed it as `passed`. A
backtest, or a run in which one strategy failed, kept its `incomplete` sessions after the journal was readable again.

**Cause.** The reader of `summary.json` derived the result from the strategies again, and so lost a reason that belonged to the whole run. `is_final` was
cleared for a read error only if the whole run was `incomplete`, and never in a backtest.

**Fix.** The stored `result` is the result. Any run that has not passed, and any backtest, is not final if a session could not be read. A run that passed stays
final if only context was unreadable, because a second evaluation could find less of the journal than the first.

**Test.** `test_repeated_command_keeps_an_incomplete_result_that_no_verdict_shows` and `test_result_from_an_unreadable_journal_is_not_final` in
`tests/integration/cluster/test_stored_results.py`.

**Follow-up.** The audit of `serve` never reported a read error, so it was final too, with status 0. It is now repeated, and gives status 3 meanwhile.
`test_audit_of_an_unreadable_journal_is_repeated` in `tests/conformance/test_served_audit.py` shows it.
