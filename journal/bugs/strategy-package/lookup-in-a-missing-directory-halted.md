# Looking for a new file in a directory that the machine lacks halted the strategy

**Found by** the developer of [the fix for log directories](../run-store/log-directory-was-required.md), a model, who recorded it as a limit.

**Symptom.** `if not (logs / "today.csv").exists()` in a callback halted a correct strategy on a machine without `logs`. A plain write there raised an exception (C11).

**Cause.** The build did not have the names in an omitted directory, so it could not tell a missing file from one that never existed.

**Fix.** The build has a bounded index of the paths below those directories. A path that the index excludes is simply missing, and a write creates its directory. A marker
then records that the directory was absent, so that its other files still halt the strategy instead of being silently absent. The index has hashes, because a nearby directory
can be private and a bundle is shared.

Adding the names to the omitted paths was rejected. That would freeze the listings of those directories, and halt a strategy on its own machine when another program deletes a temporary file.

**Cost.** Build archives have version 5, and up to 1 MiB more. A directory beyond the limits of the index behaves as before.

**Tests.** `test_path_that_never_existed_is_not_required` and `test_created_directory_hides_no_missing_file`.
