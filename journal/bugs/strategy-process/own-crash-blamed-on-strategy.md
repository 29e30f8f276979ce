# A crash in Lomond's code was blamed on the strategy

**Found by** a model that read the code.

**Symptom.** A segmentation fault in Lomond's part of a call halted the session with `strategy_failure`. On one path only, it gave the verdict `strategy` (P4).

**Cause.** The host knew only the signal and the current call.

**Fix.** A handler of `SIGSEGV`, `SIGBUS`, `SIGFPE` and `SIGILL` unwinds to the innermost frame outside the C library. If that belongs to the program or its Python plugin,
the halt has the cause `worker_failure`, which proves no divergence. It keeps its call and event, and `replay` still repeats a failed callback.

Suspending the session, as after a failed assertion, was rejected. The two share an address space, so a strategy's stray write or invalid pointer can cause such a crash,
and that strategy would then never get a halt.

**Cost.** Those defects of a strategy now give `incomplete` instead of `strategy` if they occur on one path. The reason names both possible causes.

**Test.** `test_crash_in_lomond_during_a_callback_is_no_divergence`, with the planted bug `invalid_time_address`.
