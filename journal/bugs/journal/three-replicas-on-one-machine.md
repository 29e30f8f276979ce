# Resumes put a whole group on one machine

**Found by** the tester of the storage fixes, a model.

**Symptom.** After two orderly stops, each with one more machine down, all three replicas ran on one machine and confirmed executions alone. Separately, a run
hung when two journal machines had one address and the third was lost.

**Cause.** Three places decided what two machines are. Replicas compared addresses and exempted three equal ones, which they took for a local run. The controller compared machine
indices, and so saw a quorum where the replicas saw none. A resume also trusted two peers on one machine, although one backup can hold both.

**Fix.** `LaunchSetup::are_colocated` is the only rule. The placement, the controller and the launcher call it, and replicas read its result from the node table. No replica moves to the machine of both
peers, and a group without two working machines ends the run with status 3. Comparing only indices was rejected, because two agents on one host would then commit alone.
A cluster file whose journal machines all have one address keeps working, since its machines are told apart by index.

**Cost.** `--abandon-disk` gives status 2 if only one machine is left. A failed replica no longer moves to a spare that has a peer's address.
A cluster file with journal machines at two addresses gives status 3 while only one of these answers, even if the other is a spare, because that host would commit alone.

**Tests.** `test_resumes_never_put_a_whole_group_on_one_machine`, `ResumptionTest.EndsWhenOnlyTwoReplicasWithOneAddressRemain` and `PlacementTest.SeparatesReplicasByAddress`.
