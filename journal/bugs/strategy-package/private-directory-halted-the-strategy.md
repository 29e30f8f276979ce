# An optional file in a private directory halted the strategy

**Found by** the tester of the operator's tools, a model.

**Symptom.** `lomond node` ran as another user, and the script was below a directory of mode 0700. A test for an optional file beside it raised `PermissionError` (C11, S15).

**Cause.** The build stood in for the unreachable directory, but a name that the build lacked went to the real file system.

**Fix.** Such a name is missing, as on a machine without the directory. A file that existed when the run started still halts the strategy, and a write still fails.

**Test.** `test_optional_file_in_an_unreachable_directory_is_missing`.
