# With predicted orders, a restart replaced fills

**Found by** the tester of leads, a model.

**Symptom.** A nondeterministic strategy acted on three fills, was killed, and then sent other orders. The journal had only the new fills, and the verdict was `identical`.

**Cause.** A worker that follows a prediction does not commit its orders. Its successor took a different order for a wrong prediction, and withdrew it.

**Fix.** The journal is the same whether the prediction was wrong or the strategy has changed its orders. So a worker omits the commits only for a *reproducible*
prediction, which comes from a predictor or from the same session, tape and program. A different order then proves nondeterminism, and a restarted worker halts at it.
With any other prediction, each order commits before its reports are delivered.

**Cost.** A prediction from a changed build, environment, tape or program no longer saves commits. A strategy whose outside data changed since the earlier run gets the
verdict `strategy` if its worker restarts within the slice of its first different order. Prediction blocks have version 2, and session streams version 6.

**Not fixed.** After such a halt, the exports end at the last commit, so they lack the predicted fills that the failed worker had received. Only a commit for each step
could record them, and omitting those commits is the purpose of prediction. A restarted worker that changes only a timer is not halted.

**Tests.** `test_restart_that_contradicts_a_prediction_of_the_same_session_halts` and `test_prediction_of_another_session_commits_orders_before_their_fills`.
`test_halt_after_a_predicted_restart_exports_the_fills_of_the_failed_worker` is expected to fail.
