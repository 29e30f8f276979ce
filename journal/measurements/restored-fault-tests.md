# Fault tests that had become less strict

A review found seven commits that might have weakened a fault test. A model that wrote none of them compared each test with its predecessor.

| Commit | Change | What was lost | Now |
|---|---|---|---|
| f4bd517 | `test_other_engines_match_for_a_paused_one` became a test of a partition | The pause, half the tape, the market maker on six symbols, the default `failure_timeout`, and the comparison of bytes with a run without faults | Restored, and the partition test has the same workload and comparison. The old test raced with the supervisor, which replaces a paused engine. The new one pauses the launcher too, so the engine stays paused until a `live` session has ended. Only `callback_timeout` stays long, for the strategy that holds the run |
| 9f4c291 | The attachment test waits until the tape is journalled | Nothing. The test deletes the only tape, so without that condition no correct program could finish | Unchanged. `WaitsForAMachineWithTheTape` simulates the earlier loss |
| d6b17d7 | It waits for the coordinator's move before it attaches | An attachment while the machines have no controller | Restored as the case `during_failover`. It waits for the move after it has attached, which still keeps the run from ending first |
| 93fea33 | The partition test no longer requires that the old nodes are suspended | The product lost that behaviour with its leases: old nodes now run beside their successors, which assignments make safe for the journal. A strategy's effects outside the API can overlap. No test required a machine that never returns to end its nodes | The old assertion cannot hold. `test_machine_that_stays_cut_off_ends_its_own_nodes` requires equal bytes and the end of those nodes. f6deb38 had restored the failover count |
| f1c772b | Its new case `starting` skips the comparison of process IDs | Nothing in the case `running`. The new case would have missed a restart of any node | In both cases, each moved node has exactly one restart, and every other keeps its process ID |
| f6deb38 | Seed 1010810373 became a unit test | The path from a delayed `FenceRequest` to a stream that never commits. The unit test sends the request, but has no real writer and does not close the old connection | **Not restored.** Python cannot delay one message of a reset connection in the real program. A pinned seed also stops reaching its bug when the simulation's draws change. A planted bug that removes the guard, and that some seed must catch, would last |
| 4460d37 | The P2 checker keeps a forecast that a shorter one does not contradict | Nothing that P2 requires. A delivered report must still equal a saved one, in a record on two disks that was written before the delivery. An order, a prediction or a different report still voids the forecast | Unchanged |
