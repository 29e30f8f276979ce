# Deleting a run failed in a shared data directory

**Found by** the tester of the operator's tools, a model.

**Symptom.** `collect --delete-replicas` gave status 3 with "No such file or directory", although the files were gone.

**Cause.** All machines removed the same directory at once, and `remove_all` fails if an entry vanishes.

**Fix.** A machine repeats the removal after that error until the directory is absent.

**Test.** `test_machines_delete_a_run_in_a_shared_data_directory` in `test_remote_runs.py`.
