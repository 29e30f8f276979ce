# A recovery waited for a stalled disk without a deadline

**Found by** the tester of the operator's tools, a model.

**Symptom.** A resume with one frozen file system left all three replicas `starting` for good.

**Cause.** The controller asked whether a replica blocks its peers' recovery only if it was lost or had failed.

**Fix.** It asks for every outage. After six `failure_timeout`s of a stall, the run ends with status 3 and names `--abandon-disk`.

**Test.** `test_resume_ends_while_one_replica_waits_for_its_disk` in `test_replica_placement.py`.
