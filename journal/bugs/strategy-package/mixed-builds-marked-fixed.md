# `--previous` said `fixed` after a run that mixed builds

**Found by** the tester of the operator's tools, a model.

**Symptom.** One build started a run, and a second one resumed it and found a breach. On the next day, the second build marked the absent breach `fixed`, although nothing had changed.

**Cause.** The summary named only the build that started the run.

**Fix.** The summary has `has_mixed_builds`, and such a run is no evidence of a changed program. The mark is then `not_triggered`.

**Test.** `test_build_that_resumed_the_previous_run_has_fixed_nothing`.
