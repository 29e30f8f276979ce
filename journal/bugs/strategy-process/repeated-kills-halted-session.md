# Repeated kills or failed assertions halted a healthy session for good

**Found by** a model that compared the stated limits with the brief and the code.

**Symptom.** The 32nd kill in a call without progress sealed a halt, and so did a repeated `LOMOND_CHECK` abort in a worker (P1). Kills outside calls
were not counted, so a process that exhausted the machine's memory there restarted without end.

**Cause.** A host had two ways to stop restarting a session: seal it, or fail as a whole. An abort of Lomond looked like one of the strategy.

**Fix.** A third outcome, *suspension*, leaves the stream open. The host reports it, the controller commits it to the configuration, and every host then stops
that strategy's replay and checks, which would wait for the stream. Once the others have finished, the run ends with status 3. A `live` host keeps
the coordinator's `passed_end` at the session's slice, so the resumed session still gets its undelivered feed from the engines.
A failed `LOMOND_CHECK` marks the worker's page before it aborts. Kills outside calls count, with the last ended call and the released slices as progress.

**Rejected.** Failing the host needs no new state, but restarts its other sessions five times and then ends the run for every strategy.
Halting a killed process that had much of the machine's memory would make a result depend on the machine.

**Cost.** A strategy whose leak exhausts the machine below `strategy_memory_mib` gets no halt event and no verdict, and its run is never final. A suspended session
does not move to another machine. Control messages changed, and no stored format did.

**Remaining.** A segmentation fault of Lomond's own code after the constructor has started still halts the session, because a strategy's thread or stray write gives the same signal.

**Tests.** `tests/integration/adapters/test_suspension.py` and `FailureTrackerTest.Suspends*`. They replace the tests that required the halt.
