# Without root, a local run of a user's strategy failed

**Found by** the tester of operations, a model.

**Symptom.** `lomond run` gave status 3 and `unshare: Invalid argument` for any Python or C++ strategy, if the system allows unprivileged user namespaces.

**Cause.** Only a process with one thread can enter a user namespace. Since [the reaper is restarted](../strategy-process/child-processes-survived-a-killed-command.md), the check of a
strategy leaves a thread behind. The probe was a fork, which has one thread, so it succeeded. The only test without root used a bundled strategy, which needs no such check.

**Fix.** `PrivateNetwork` enters the user namespace before the spec is read, and the network namespace after the check, as before.

**Rejected.** Entering both at the start would take the network from a constructor that fills a cache during the check. Joining the thread first is a race: the kernel counts
a thread for a moment after `pthread_join` has returned.

**Second fix.** The tester of this fix, a model, found that root without `CAP_SYS_ADMIN` could no longer read another user's private spec, because a user namespace maps no other owner.
Root now enters none. Such a run has no private network, and uses the machine's loopback interface.

**Tests.** `test_runs_without_root`, which now has a Python strategy too, and `test_root_of_a_container_reads_the_spec_of_another_user`.
