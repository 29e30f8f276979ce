# The Slurm script ignored a signal to its shell

**Found by** a model, from the script.

**Symptom.** After `scancel --batch --signal=TERM`, the run continued.

**Cause.** The shell [forwarded no signal](slurm-job-ended-before-its-summary.md), because Slurm's time limit signals every process, and a second signal cuts the verdicts short.

**Fix.** The shell starts an idle sentinel process. If that still exists 1 s after the signal, only the shell got it, and forwards it.

**Test.** `test_run_of_a_slurm_job_gets_one_signal`.
