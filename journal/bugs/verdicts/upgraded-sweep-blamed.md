# An upgrade of Lomond was blamed on a sweep

**Found by** a tester, a model.

**Symptom.** `diff` against a run of 6815dcc gave `strategy` for an unchanged strategy that uses `draw_random` with an environment list.

**Cause.** [The key of the random numbers changed](../strategy-process/environment-list-changed-random-numbers.md). It is stored with the strategy's settings, so it counted as the trader's change.

**Fix.** Between two builds, a key on only one side is a changed rule. Reconciliation repeats a failed replay with the session's own key, so a changed
parameter or build is still `strategy`. A new rule version would have kept stored runs from resuming.

**Tests.** `tests/fixtures/test_upgraded_sweep.py`, and `ChangedParameterIsFoundBesideAnUpgradedRandomKey`.
