# Retention deleted running runs and a user's files

**Found by** the testers of the operator's tools and of leads, both models.

**Symptom.** `runs --delete-older-than` deleted the directory of a run that continued without its launcher, which `status` called `interrupted`. It also deleted runs and files
inside an expired run's directory.

**Cause.** The launcher's lock was the only evidence of a running run, and the directory was deleted recursively.

**Fix.** For an unfinished run on a cluster, the command asks the machines, and keeps the run unless most answer and none runs it. `status` and `runs` call a continuing run `detached`.
Only the names that a run writes are deleted, and a run inside one of its subdirectories stops the deletion.

**Cost.** An unfinished run stays, with status 3, while most of its cluster is down or runs another build. `status` and `runs` wait up to 4 s for the machines of each interrupted run.

**Tests.** `test_retention_keeps_a_run_that_continues_without_its_launcher` and `test_retention_keeps_what_the_run_did_not_write`.
