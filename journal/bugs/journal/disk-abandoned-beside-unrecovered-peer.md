# An intact disk was abandoned while a damaged peer needed it

Found by the tester of the journal, a model.

**How it showed.** After a power loss, one replica had a flipped bit, the second lagged, and the third booted late. The controller moved the third to a spare, and 5 of 6
confirmed executions vanished. `--abandon-disk` beside an emptied peer lost all of them.

**Cause.** Only a replica that had moved counted as unrecovered. Machines that were removed from the cluster file were not checked at all.

**Fix.** The controller moves a replica only while both peers are ready, which means that they have copied from it since they last started. Trusting a peer
that finds no damage was rejected, because an old or truncated disk looks intact.

An operator abandons a disk precisely when the peers cannot become ready. The launcher therefore reads both peers' files first, also for a removed machine,
and refuses if one is unreadable, damaged or unrecovered. A replica flushes the file `unrecovered` when it starts empty or damaged, before its repair removes
the evidence, and deletes it after its recovery.

**Cost.** If a journal machine is lost while a peer restarts, or is missing at a resumption, the run stops with status 3 even if there is a spare. It needs that machine or
`--abandon-disk`, which now reads two replicas in full. That option still cannot recognize a peer that was restored from a backup.

**Tests.** `ResumptionTest.KeepsADiskThatARecoveringPeerMayNeed`, and `test_disk_is_not_abandoned_beside_a_peer_that_started_empty` and
`test_cluster_file_without_two_machines_of_a_group_is_refused` in `tests/promises/test_replica_placement.py`.
