# A Slurm job that reached its time limit left no summary

**Found by.** The tester of the operator's tools, a model, with a mock of Slurm's signals.

**How it showed.** SIGTERM ended the script's shell after 0.07 s, while the run needed 3.3 s to write its summary. Slurm kills a job's remaining processes once
the script has exited.

**Cause.** The shell had the default action for SIGTERM.

**Fix.** The script traps SIGTERM, so the shell waits for the run and exits with its status. It does not forward the signal, which the run gets from Slurm too,
because a second one cuts the wait for verdicts short.

**Test.** `test_slurm_job_waits_for_the_summary_of_a_stopped_run` in `tests/integration/distribution/test_deployment.py`.
