# A replica that a test had paused still voted

**Found by** CI.

**Symptom.** `test_replica_without_its_whole_log_neither_proves_an_end_nor_permits_abandonment` sometimes got status 0 from `export`, with the fill present.

**Cause.** The test was wrong. Linux delivers SIGSTOP to a node's main thread, which only waits for the role's thread. Until it is scheduled, the replica goes on, so it had saved the fill,
and status 0 was right. Sixty plain repetitions passed. With the main thread in `SCHED_IDLE`, the second failed, with the record in all three directories.
Wrong guesses were a SIGCONT to the orphaned process group, and a write that extended the log after its truncation.

**Fix.** The tests wait until every thread has stopped. Their assertions are unchanged.
