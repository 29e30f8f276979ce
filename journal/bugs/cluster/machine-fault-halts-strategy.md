# A machine's fault halted a strategy for good

**Found by** the testers of the cluster, the operator's tools and the feed, all models.

**Symptom.** A full disk while a build was unpacked, a missing `liblomond_python.so` or too little memory for a recovery sealed the session as halted,
so no resume could finish it. One SIGINT to a Python worker gave the verdict `strategy`.

**Cause.** Loading a build is part of the constructor's call, and every exception in a call was the strategy's. Four errors of Lomond's own code outside calls
counted like four crashes. Importing Python's `signal` module installs the handler that raises `KeyboardInterrupt`.

**Fix.** An `InfrastructureError` passes through a strategy's call. A worker that Lomond's code ends with an error halts nothing: the fourth one fails the host,
which moves to another machine or ends the run with status 3. SIGINT keeps its default action in Python. A crash outside all calls still halts with
`worker_failure`, because a strategy's thread can cause it, and so does an error about a closed or leaked descriptor.

**Cost.** An error that repeats on every machine now stops the run instead of one session. An example is a strategy that leaves Lomond no address space under `ulimit -v`.

**Tests.** `test_missing_python_plugin_leaves_the_session_resumable`, `test_interrupt_signal_only_restarts_a_python_worker` and
`FailureTrackerTest.FailsTheHostInsteadOfHaltingAfterInfrastructureErrors`. `test_strategy_that_leaks_descriptors_is_halted_alone` checks the exception.
