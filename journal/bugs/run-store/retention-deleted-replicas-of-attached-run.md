# Retention deleted the journal of a run that finished in another directory

**Found by** the tester of the storage fixes, a model.

**Symptom.** A launcher died, and the same command finished the run in a second directory. Expiring the first directory deleted all replicas.

**Cause.** The `remote.bin` of the first directory still named it as the directory of the latest launch.

**Fix.** Only the launch directory of a finished run requests the deletion of replicas. Those of an unfinished run become orphans. A launcher token
on the machines would be exact, but changes the protocol and two formats, and was not tried.

**Cost.** The replicas of an interrupted run stay until the operator passes `--delete-orphaned-replicas`.

**Test.** `test_retention_keeps_the_replicas_of_a_run_that_finished_in_another_directory` in `test_launch_faults.py`.
