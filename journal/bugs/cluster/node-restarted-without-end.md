# A failing node could restart without end

**Found by** a model that read the code.

**Symptom.** A node that failed after each recovery of more than 60 s, or that the kernel killed for memory at each start, never moved and never ended the run (C9).

**Cause.** An uptime of 60 s reset the count of consecutive failures, and no SIGKILL counted.

**Fix.** The reset also needs progress, which is a host's own or else the tape time of `live`, or twice the longest uptime in the count. A SIGKILL that the supervisor
did not send counts if `oom_kill` in `/proc/vmstat` rose since the process was last seen alive. Counting every kill was rejected, because a killed node must restart at once (C2).

That counter covers the whole machine. At first, any rise during the process's life counted, so another process's kill made a later outside kill a failure.
The supervisor now reads the counter every 250 ms, and disregards a rise if the process has no SIGKILL pending.

**Cost.** An outside kill within 250 ms of another process's kill for memory still counts as one of the five failures. Only the kernel's log names the victim, and reading it needs privileges.

**Tests.** `FailureCounterTest.*`, `test_memory_kill_of_another_process_is_no_failure_of_a_node` and `test_host_that_is_killed_for_memory_does_not_restart_without_end`.
The last two substitute a file for `/proc/vmstat`.
No test uses the kernel's own killer or a real recovery of 60 s.
