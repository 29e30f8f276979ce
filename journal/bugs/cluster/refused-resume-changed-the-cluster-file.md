# A refused resume pointed the run at the wrong cluster

**Found by** the tester of the storage fixes, a model.

**Symptom.** After a refused resume with the file of another cluster, `export` found no journal, and retention deleted the directory of the running
run.

**Cause.** The new path was stored before any machine was asked for the run.

**Fix.** Another cluster file is accepted only if one of its machines has files of the run. Otherwise the status is 2, the error names the previous
file, and nothing changes.

**Cost.** One more request to each machine when the path changes.

**Test.** `test_resume_on_another_cluster_changes_no_stored_path` in `test_launch_faults.py`.
