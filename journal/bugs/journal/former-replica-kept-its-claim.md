# The machine of an abandoned replica blocked retention

**Found by** the tester of the operator's tools, a model.

**Symptom.** A run's directory was renamed, and the run finished with `--abandon-disk`. Once that machine had returned, retention deleted no replica on any machine.

**Cause.** The machine still had a journal directory, and the claim of the old path, which the launch that it missed would have replaced.

**Fix.** Machines that consent report their last launch. After a refusal, retention repeats the request with the highest number, and a machine that has missed that launch drops its launch claim.
Claims of attached directories stay, as they do at a launch.

**Test.** The case `with_an_abandoned_replica` of `test_retention_ignores_a_machine_that_missed_the_last_launch`.
