# `endpoints.json` waited for the third replica

Found by the tester of outside clients, a model.

**How it showed.** One replica restarted on a stalled disk, and then the gateway moved. After 25 s, the file still named the dead machine.

**Cause.** The launcher published the endpoints only when no node was starting.

**Fix.** A replica that has restarted, moved or stalled is not awaited while both peers are ready. That missed a replica that copies the whole journal at a resume,
which could hide the file until the tape ended. Any replica is now awaited for at most 1 s after both peers.

**Cost.** None.

**Tests.** `RunTrackerTest.AwaitsTheThirdReplicaOnlyBriefly`, and `test_endpoints_follow_a_gateway_while_one_replica_is_starting` in `tests/integration/cluster/test_launch_faults.py`.
