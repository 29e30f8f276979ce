# A Slurm job missed the end of its run

**Found by** CI, where `test_slurm_job_waits_for_the_summary_of_a_stopped_run` once timed out.

**Symptom.** If `lomond run` exited just as the job's shell got SIGTERM, the script never ended, and collected nothing. With that test's stubs on two loaded cores, 23 of 200 jobs hung.

**Cause.** The script called `wait` again after the signal had interrupted it. Bash had apparently reaped the child without recording that, and then waited for the sentinel process.
The first suspect was the new loop around `collect`, but the earlier script hangs too.

**Fix.** The script polls for the run's end, and calls `wait` only afterwards. None of 200 jobs hung.

**Test.** That test, which shows the race only by chance.
