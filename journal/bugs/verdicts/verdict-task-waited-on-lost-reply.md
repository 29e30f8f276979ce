# A verdict waited ten minutes for a reply that a link had dropped

**How it showed.** If large packets from two journal machines missed a worker while it computed a verdict, the run stayed in `judging` for 600 s and named no cause.

**Cause.** A directory server may read all its files for one reply, so a connected server gets 60 times `failure_timeout`. A link that drops only large packets keeps the
connection, and the lost reply blocks every later one. The reader could not distinguish that from a busy server.

**Fix.** The server announces a large reply in a small packet of its own. An announced reply gets one `failure_timeout`, and the error names the replica and the likely cause. The launcher logs it
and computes the verdict itself. `diff`, `export`, `verify` and `collect` use the same reader.

**Rejected.** A shorter timeout for all replies would move every verdict to the launcher when servers are merely busy. The server cannot answer a heartbeat while it reads.

**Test.** `tests/integration/cluster/test_verdict_tasks.py` cuts the links while the sessions wait in `on_stop`, so it does not depend on a race.
