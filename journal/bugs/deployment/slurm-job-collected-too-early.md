# A repeated Slurm job collected before its nodes had started

**Found by** the tester of the operator's tools, a model.

**Symptom.** A job ended during `lomond collect` and was submitted again. With nodes that took 12 s to start, it gave status 3 and left the journal on the machines.

**Cause.** `lomond run` waits 60 s for machines, but returns at once for a finished run. `collect` waits for only one `failure_timeout`.

**Fix.** The script repeats a collection that gave status 3 during the job's first 60 s, unless the job has been signalled.

**Test.** `test_slurm_job_repeats_the_collection_until_its_nodes_have_started`.
