# A failing node could restart without end

**Found by** a model that read the code.

**Symptom.** A node that failed after each recovery of more than 60 s, or that the kernel killed for memory at each start, never moved and never ended the run (C9).

**Cause.** An uptime of 60 s reset the count of consecutive failures, and no SIGKILL counted.

**Fix.** The reset also needs progress, which is a host's own or else the tape time of `live`, or twice the longest uptime in the count. A SIGKILL that the supervisor
did not send counts if `oom_kill` in `/proc/vmstat` rose while the process ran. Counting every kill was rejected, because a killed node must restart at once (C2).

**Cost.** That counter covers the whole machine, so an outside kill counts as a failure if another process was killed for memory meanwhile.

**Tests.** `FailureCounterTest.*` and `test_host_that_is_killed_for_memory_does_not_restart_without_end`, which substitutes a file for `/proc/vmstat`.
No test uses the kernel's own killer or a real recovery of 60 s.
