# Two faults of the stored path of the cluster file

**Found by** the tester of the operator's tools, a model.

**Symptom.** Retention deleted a detached run whose cluster file had been renamed. A resume that was refused for lacking the journal machines still stored its cluster file's path, so readers found no replica.

**Cause.** A missing file counted as a retired cluster. One machine of any role with the run's builds counted as the run's cluster.

**Fix.** Without its cluster file, a run whose launcher died while the nodes ran is kept, with status 3. A new path is stored only if two machines of each journal group report the run's files.

**Tests.** `test_retention_keeps_a_detached_run_whose_cluster_file_is_missing` and `test_resume_without_the_journal_machines_changes_no_stored_path`.
