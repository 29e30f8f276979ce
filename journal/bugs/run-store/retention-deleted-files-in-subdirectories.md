# Retention deleted a user's files in a run's subdirectories

**Found by** the tester of the operator's tools, a model.

**Symptom.** `runs --delete-older-than` deleted `logs/notes.txt`.

**Cause.** It selected names only at the top of the output directory.

**Fix.** `run_files.cpp` has a pattern for each file that a run writes, and a directory is removed only once it is empty. An unpacked build is a cache with arbitrary names, and is still deleted whole.
The first list lacked `unpacked/written-paths`, so the directory stayed, as the tester of this fix, a model, found. Each new file of a run needs a pattern.

**Test.** `test_retention_keeps_a_users_files_in_the_subdirectories_of_a_run` in `test_remote_runs.py`.
