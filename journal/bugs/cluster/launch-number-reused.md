# A launch's number was used twice

Found by the tester of the cluster, a model.

**How it showed.** A run was resumed twice from a second directory, and then all machines restarted. The command in the first directory failed. The tester of the
operator's tools, also a model, found another form: a spare that had joined a failed launch stopped the next one, which had the same number.

**Cause.** Machines kept the number only in memory, and a launch could take one without the journal machines.

**Fix.** Each machine flushes the number to `joined.bin` when it joins. A resumption invites no machine until those with replicas have answered.

**Cost.** Two flushes per machine and launch.

**Tests.** `test_first_directory_resumes_after_launches_from_another` in `tests/integration/cluster/test_launch_faults.py`.
