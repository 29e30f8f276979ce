# Retention deleted the journal of a run that finished in two directories

**Found by** the tester of the operator's tools, a model.

**Symptom.** A launcher was paused, a second attached from another directory, and both finished. Retention of the first directory deleted the replicas that the second needed.

**Cause.** Each directory named itself as that of the last launch. Only the machines had seen both launchers.

**Fix.** Each machine stores an empty file for each host name and output directory that has attached, and refuses the retention of any other directory unless
`--delete-orphaned-replicas` is given. Telling the first launcher instead would fail if it is cut off.

**Cost.** After an attachment, retention from another host, or after the run has resumed under another path, also needs that option.

**Test.** `test_retention_keeps_the_replicas_of_a_run_that_another_directory_attached_to`.
