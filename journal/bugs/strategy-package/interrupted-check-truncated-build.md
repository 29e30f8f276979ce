# An interrupted constructor check gave an incomplete build

**Found by** the tester of the core, a model.

**Symptom.** The check before a run was killed or timed out once. The build silently lacked the strategy's data file and packages, and the run could not resume, because
the next check named another build (S14, J9).

**Cause.** The build was collected from whatever trace the process had left.

**Fix.** An interrupted check is repeated, until its second crash or timeout or for eight attempts. If it never finishes, the command warns, `run.bin` marks the trace as partial,
and a resume collects the build from that stored trace. An edit to one of its files still refuses the resume. Rejecting such a strategy was not chosen, because the run
reports a constructor's crash with its call, and a slow launcher says nothing about the hosts.

**Cost.** A constructor that always hangs delays the start by a second `callback_timeout`. `StrategySpec` has the new tag 12.

**Tests.** `test_interrupted_constructor_check_is_repeated` and `test_failed_first_check_does_not_refuse_the_command`.
