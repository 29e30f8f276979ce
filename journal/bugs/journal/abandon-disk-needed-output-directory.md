# `--abandon-disk` needed the output directory

Found by the tester of the cluster, a model.

**How it showed.** Without the directory, the command gave status 2 and left one with a new run ID, so the plain command then started a second run.

**Cause.** The option skipped the search for a running launch, which also restores the directory.

**Fix.** The search always runs, and the option only prevents the attachment. If there is no run, the command fails before it creates anything.

**Cost.** None.

**Tests.** `test_abandoning_a_disk_needs_no_output_directory` in `tests/integration/cluster/test_launch_faults.py`.
