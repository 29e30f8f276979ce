# A cache or state file that a callback writes blocked the resume

**Found by** the tester of the core, a model.

**Symptom.** The constructor read a cache if it existed, and a callback wrote it. The repeated command gave status 2, and named neither the strategy nor the file (J9).

**Cause.** A resume collects the build again, which then had the file that the run itself had written.

**Fix.** Workers list the paths that they write in `unpacked/written-paths`. The run keeps its stored build if that list has every new or changed file. Otherwise the command names
the strategy and a file. Keeping the build whenever its own files are unchanged was rejected: a restarted worker would read a configuration file that the user has added, and diverge.

**Failed attempt.** A written directory first counted for all of its files, to cover a renamed cache directory. The tester of this fix, a model, found that `tempfile.TemporaryFile`
opens its directory for writing, which hid every edit. Only a file's own path counts now, and never the script. That tester also found that a stale cache which the
constructor refreshes blocked the resume. The check is now repeated after such an update, and the constructor's outputs count as written.

**Second fix.** On a cluster with a shared file system, the launcher did not see the machines' lists. Before it refuses, it now fetches them with a task, which needed no new request
to the agents. A record counts only if its directory has the same inode number on both machines, so that a private copy at the same path hides no edit.

**Third fix.** The tester of the core, a model, suspected that a cache directory which a callback renames into place still refused the command. It did. A successful rename now
records each file below the directory, under its old and its new path. A write that followed an open for update was not listed either, and now is.

**Cost.** A refusal on a cluster waits up to 10 s for a machine that does not answer.

**Not covered.** The writes of another program, and those of a machine that is down. The refusal then names the file. [Edits of a written file](edit-of-a-written-file-was-resumed.md) have their own fix.

**Tests.** `test_only_the_strategys_own_writes_keep_the_stored_build`, `test_unnamed_temporary_file_hides_no_edit` and `test_refreshed_cache_allows_the_command`.
`test_cache_on_a_shared_file_system_allows_the_command` shows the second fix, and `test_renamed_cache_directory_is_no_edit` the third.
