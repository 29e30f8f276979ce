# A collection could omit the results of checks

**Found by** the tester of the operator's tools, a model, by reading the code.

**Symptom.** `collect` accepted replicas that had every session but lacked an audit's stream, and `--delete-replicas` then deleted them. A replica that is cut off between the last session's seal and the last check's has such files.
Readers then repeat the check, which needs the strategy to behave as it did that night.

**Cause.** The copy was checked only for sealed sessions and a sealed feed.

**Fix.** It also needs the seal of each check, for each strategy whose environments differ, from session format 4 on.

**Test.** `test_collection_refuses_replicas_that_lack_a_check`. It removes the frames from the files, because a cut cannot be timed between the two seals.
