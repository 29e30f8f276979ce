# A limit on CPU time was called the strategy's crash

**Found by** the tester of the core, a model.

**Symptom.** Under `ulimit -S -t`, a deterministic strategy got the verdict `strategy` for good (P4, S9).

**Cause.** `SIGXCPU` was not among the signals that count as an outside kill, so it was a crash on inputs that the session had handled before.

**Fix.** It is now, like `SIGUSR1` and `SIGUSR2`, which batch schedulers send. The worker restarts, and without progress its session is suspended.

**Test.** `test_signal_of_a_scheduler_is_no_crash`.
