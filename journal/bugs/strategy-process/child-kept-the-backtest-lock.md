# The child of a killed worker kept the lock of a backtest's journal

**Found by** the tester of the core, a model.

**Symptom.** A worker with a process pool was killed during an append. Every strategy of the backtest then blocked for ever (S6, S9).

**Cause.** `flock` belongs to the open file description, which a forked child shares, and that child lives until the run ends.

**Fix.** A forked child gets an unusable descriptor instead. POSIX locks, which are not inherited, were rejected: closing any reader of the file in the process would release them.

**Test.** `test_child_of_a_backtest_cannot_hold_the_journal_lock`.
