# A resume needed an empty directory

**Found by** the tester of the operator's tools, a model.

**Symptom.** After a restore that omitted empty directories, a resume said that the machines no longer had the run's files.

**Cause.** A machine tested only for `builds`, which is empty without a user's strategy.

**Fix.** The directory `journal` counts too.

**Test.** `test_resume_needs_no_empty_directory` in `test_replica_placement.py`.
