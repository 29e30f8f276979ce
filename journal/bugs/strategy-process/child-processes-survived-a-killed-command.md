# A strategy's child processes survived a killed command

**Found by** a tester, a model.

**Symptom.** After SIGKILL to `lomond run`, the children of strategies kept running if the hard `ulimit -x` was finite, or if the reapers had been killed before.

**Cause.** The reaper finds descendants by a soft `RLIMIT_LOCKS`, and the failure to set it was ignored. Nothing replaced a reaper.

**Fix.** The mark uses the first of three harmless resources whose hard limit is infinite, and the command refuses to start strategies if there is none. A thread restarts a reaper after 100 ms.

**Cost.** One idle thread in each process that has a reaper. A command that is killed within those 100 ms still leaves the children.

**Test.** `test_reaper.py`.
