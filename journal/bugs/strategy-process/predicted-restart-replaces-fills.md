# With predicted orders, a restart replaced fills

**Found by** the tester of leads, a model.

**Symptom.** A nondeterministic strategy acted on three fills, was killed, and then sent other orders. The journal had only the new fills, and the verdict was `identical`.

**Cause.** A worker that follows a prediction does not commit its orders. Its successor took a different order for a wrong prediction, and withdrew it.

**Fix.** The journal is the same whether the prediction was wrong or the strategy has changed its orders. So a worker omits the commits only for a *reproducible*
prediction, which comes from a predictor or from the same session, tape and program. A different order then proves nondeterminism, and a restarted worker halts at it.
With any other prediction, each order commits before its reports are delivered.

**Cost.** A prediction from a changed build, environment, tape or program no longer saves commits. A strategy whose outside data changed since the earlier run gets the
verdict `strategy` if its worker restarts within the slice of its first different order. Prediction blocks have version 2, and session streams version 6.

**Second fix.** After that halt, the exports still lacked the fills of the failed worker. The tester of the core, a model, also found that a restart which changes only
timers passed. A worker now copies its open record to its host's memory before it delivers a forecast or predicted input, and its successor commits that record. It has
two slots with checksums, because a worker can die while it copies. A record is staged only after its predecessors have committed, so it is valid whenever its index is next.

The first version left the staged count of delivered reports in the open record, which inflated `peak_open_orders`. The tester of this fix, a model, found that
(`test_staging_changes_no_peak`).

Sending each record without waiting for its commit does not work: a mailbox holds one request, so the next step waits.

**Third fix.** The staged records of a host are now in a file of its machine's supervisor, so they outlast the host. Under `ulimit -f`, those that do not fit stay in the host.

**Not fixed.** The staged record is lost with its machine or supervisor, and when its host moves. Only a flush on other machines before each input can survive that, and that is a run without prediction and
forecasts, which took 566 s instead of 93.5 s in [the measurement](../../decisions/predicted-orders.md).

**Tests.** `test_restart_that_contradicts_a_prediction_of_the_same_session_halts`, `test_prediction_of_another_session_commits_orders_before_their_fills`,
`test_halt_after_a_predicted_restart_exports_the_fills_of_the_failed_worker` and `test_restart_that_changes_only_predicted_timers_halts`.
`test_halt_after_a_predicted_restart_exports_the_fills_of_the_failed_host` covers the third fix, and its variant `..._of_the_failed_machine` is expected to fail.
