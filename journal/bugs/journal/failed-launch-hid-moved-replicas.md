# A failed launch hid the replicas that had moved

Found by the testers of the cluster and of the journal, both models.

**How it showed.** Replicas moved while no launcher ran, and then every machine lost power. The command was repeated before the journal machines had booted, which
gave status 3. Repeated again with all machines, it resumed on the abandoned disks: 19 of 30 delivered reports were gone.

**Cause.** A launch took the latest placement among the output directory and whichever machines answered, and stored it under its own, higher version. That
version then outranked the true placement for good. Nothing made a machine flush a move before the moved replica started, either.

**Fix.** [Steps 6 to 8 of the safety argument](../../../docs/internals/controller.md#safety). A moved replica gets its ports only after both peers' machines report the flush.
A launch needs the machine of every replica that the operator has not abandoned, asks them again once they have left the earlier launch, and stores
nothing before that. Each machine flushes the launch's number when it joins.

Two answers per group would prove the placement. That was rejected, because a restarted group needs its third replica anyway, and the third answer covers a
machine whose disk was wiped.

**Cost.** A resumption waits six `failure_timeout`s for a missing journal machine, instead of two. Joining takes two more flushes.

**Tests.** `test_launches_and_readers_find_replicas_that_moved_without_a_launcher` in `tests/promises/test_replica_placement.py`, and `ResumptionTest` of the controller's
simulation, which also catches the old rule as a planted bug.
