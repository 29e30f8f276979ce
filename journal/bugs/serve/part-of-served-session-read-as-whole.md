# Readers took part of a served session for the whole

Found by the testers of the journal, of outside clients and of leads, all models.

**How it showed.** `export` gave status 0 without some executions, and `diff --orders` gave `different_orders`: from abandoned disks, from one lagging replica, with one
replica missing, and while the venue ran. Two replicas that were restored from a backup also hid the complete third.

**Cause.** A stopped venue seals nothing, and readers accepted any unsealed end of its sessions. They used the output directory's placement, and stopped
asking after two replicas that had shut down.

**Fix.** One rule for local and remote readers: an unsealed end is proven if fewer than two replicas could hold a further record. A replica could if it is
unreachable, damaged, unrecovered, running or possibly abandoned, or if its log is longer. Without that proof, `export`, `diff --orders` and `bundle` give
status 3. Readers ask the machines for the placement, and wait for the third replica unless they have seen a seal.

Throwing at every unproven end was rejected: a finished run has unsealed and absent streams too, and must open from one replica.

**Cost.** A running venue's session is exported with status 3, and cannot be bundled. While a journal machine is dead, a reader waits `failure_timeout` once for
unsealed streams, and 1 s for absent ones.

**Tests.** `test_session_is_whole_only_if_two_stopped_replicas_prove_its_end` and `test_launches_and_readers_find_replicas_that_moved_without_a_launcher` in
`tests/promises/test_replica_placement.py`. `TwoRestoredBackupsDoNotHideTheCompleteCopy` and `EndOfAnUnsealedStreamNeedsTwoCurrentAndRecoveredReplicas` of `RemoteDirectoryStoreTest`.
