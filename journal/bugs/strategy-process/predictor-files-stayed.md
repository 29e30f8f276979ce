# A predictor's files outlived it

**Found by** comparing the promise that they are discarded with the code. Only the worker deleted them, so they stayed after a handover, which kills it. After a stop they stayed too, and
`lomond runs --delete-older-than` did not know the directory, so it left the run's directory behind.

**Fix.** The host deletes the directory whenever the worker exits, and the deletion of a run includes it.

**Tests.** `test_deleting_a_stopped_run_deletes_the_files_of_its_predictors` and `test_host_with_predictors_drops_the_books_of_departed_sessions`. Both failed before.
