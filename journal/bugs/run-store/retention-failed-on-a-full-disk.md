# Retention failed on a full disk

**Found by** the tester of the operator's tools, a model.

**Symptom.** On a full disk, `runs --delete-older-than` freed nothing, and lost the index entry that located the run's replicas.

**Cause.** It removed the entry and wrote `remote.bin` again before it deleted anything.

**Fix.** It deletes the run's content first, and only renames an existing entry.

**Cost.** None.

**Test.** `test_retention_deletes_only_the_replicas_of_launch_directories_unless_asked` runs the command with a file size limit of 0.
