# Two replicas on one machine committed alone

**Found by** the author of the list of promises, a model.

**Symptom.** After `--abandon-disk` on a cluster with two machines left, `live` received fills while the replica on the other machine was paused.

**Cause.** Any two replicas were a quorum.

**Fix.** A replica whose peer has its address, while the third has another, tells clients the incarnation 0 for that peer, and ignores that peer's votes. Clients already take
two replies for a quorum only if the senders agree on both incarnations, so they need no placement. Making the moved replica a non-voter was rejected, because a pause of
either other replica would then stop the group. The remote replica is usually the slowest, and so the standby; a standby that every quorum needs now gets each round at once.

**Cost.** Such a group stops while its separate replica does. The journal's wire protocol has version 5.

**Tests.** `RoundsTest.TwoReplicasOfOneMachineCommitOnlyWithTheThird` and `test_one_machine_commits_nothing_after_a_disk_is_abandoned`.
