# A finished run needed the working directory of its launcher

**Found by** the tester of the storage fixes, a model.

**Symptom.** After `--cluster ../cluster.toml` and the removal of the working directory, `verify` and `collect` gave status 2.

**Cause.** To keep symbolic links, an earlier fix stored the absolute path instead of the canonical one, which also kept `..`.

**Fix.** The path is resolved up to its last `..`.

**Cost.** Readers do not follow a later change of a symbolic link that precedes a `..`.

**Test.** `test_run_opens_without_the_working_directory_of_its_launcher` in `test_launch_faults.py`.
