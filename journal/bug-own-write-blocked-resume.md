# A cache or state file that a callback writes blocked the resume

**Found by** the tester of the core, a model.

**Symptom.** The constructor read a cache if it existed, and a callback wrote it. The repeated command gave status 2, and named neither the strategy nor the file (J9).

**Cause.** A resume collects the build again, which then had the file that the run itself had written.

**Fix.** Workers list the paths that they write in `unpacked/written-paths`. The run keeps its stored build if that list has every new or changed file. Otherwise the command names
the strategy and a file. Keeping the build whenever its own files are unchanged was rejected: a restarted worker would read a configuration file that the user has added, and diverge.

**Not covered.** The launcher does not see the list of a cluster's machine, which matters only on a shared file system, or the writes of another program. The refusal then names the file.
An edit of a file that the run has also written is not noticed.

**Test.** `test_only_the_strategys_own_writes_keep_the_stored_build`.
