# `collect --delete-replicas` deleted the files that strategies had written

**Found by** the tester of the snapshots, a model.

**Symptom.** On a cluster, a strategy's `trades.csv` is in its machine's `work/`. `collect` did not copy it, and `--delete-replicas` deleted the only copy.

**Cause.** The outputs moved into the run directory after `collect` was written.

**Fix.** `collect` copies each machine's regular files to `work/PATH/STRATEGY@MACHINE/`, and flushes them before a deletion. It deletes nothing if a machine does not answer.
The name always has the machine, because a session that moves leaves files on two, and one of them can be down during the first `collect`.
Retention still deletes the outputs with their run, as on one machine.

**Test.** `test_replicas_are_deleted_only_after_the_outputs_are_copied`.
