# A moved cluster file made a run unusable

Found by the tester of the operator's tools, a model.

**How it showed.** A deployment pointed the symbolic link in `current/cluster.toml` to another directory. The same command then refused to resume, and `verify` and `collect` gave status 2.

**Cause.** `run.bin` held the path with its links resolved, and a resumption compared it as text.

**Fix.** It holds the absolute path as given, and a resumption may name any cluster file. A wrong cluster is refused because its machines lack the run's files.

**Cost.** A finished run of an earlier release still needs its resolved path.

**Tests.** `test_run_resumes_and_opens_after_its_cluster_file_has_moved` in `tests/integration/cluster/test_launch_faults.py`.
