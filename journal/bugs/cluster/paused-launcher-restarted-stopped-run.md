# A paused launcher restarted a stopped run

Found by the tester of the operator's tools, a model.

**How it showed.** A second launcher attached and stopped a venue. When the first continued, it started the venue again.

**Cause.** The machines had forgotten the closed launch, which looks like the loss of its controller.

**Fix.** Their answers name the last launch that a command has closed. A launcher whose own launch is closed ends with status 3. That record is in memory, so a
launcher that stays paused while every machine restarts still resumes the run.

**Cost.** None.

**Tests.** `test_paused_launcher_does_not_restart_a_run_that_another_has_stopped` in `tests/integration/cluster/test_launch_faults.py`.
