# Retention of a directory that had attached deleted the journal of the launching one

**Found by** the tester of the storage fixes, a model.

**Symptom.** Two launchers finished one run. Expiring the directory of the second deleted the replicas, and `export` of the first had no fill.

**Cause.** The machines recorded only directories that attached. Each machine also decided alone, so one that had failed to store the record deleted its replica.

**Fix.** Machines also record the directory of the latest launch. Retention first removes its own directory's records on all machines, and deletes files only if no machine with a replica answers that it has another.
At first any machine could refuse, but the tester of this fix, a model, showed that one which had missed the last launch then did so for good.
An attachment records both directories with their host names. The launch's own record has only the path: with a host name, a plain run on NFS could be expired only from the host that launched it.

**Cost.** Retention makes two requests for each run. If the other directory was removed by hand, or renamed before the attachment, it needs `--delete-orphaned-replicas`.

**Tests.** `test_retention_deletes_replicas_only_with_the_last_directory_that_needs_them` and `test_retention_ignores_a_machine_that_missed_the_last_launch` in `test_launch_faults.py`.
