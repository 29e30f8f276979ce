# Each read of a lone survivor waited for a quorum

**Found by** a model, in the list of stalls of a night on 28 machines that lost two replicas of the feed's only group.

**Symptom.** From ten seconds after the second loss, sessions on one machine after another stopped until the copies were complete, although the survivor had the whole feed.

**Cause.** Opening a source waited up to 100 ms for a quorum of its group, so that its requests could leave at once. A publisher opens one source for each partition of a slice, which took 25 s.
With a full night's eight feed groups it took 3.2 s a slice.

**Fix.** A store waits once for each group that it finds without a quorum.

**Test.** `ReplicatedJournalTest.ReadsFromALoneReplicaDoNotEachWaitForAQuorum`.
