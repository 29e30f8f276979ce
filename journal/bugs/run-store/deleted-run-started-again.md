# A run whose replicas were deleted started again

Found by the tester of the operator's tools, a model.

**How it showed.** After `collect --delete-replicas` in a second directory, the command in the first repeated the day under the same run ID. A session's sequence number
then stood for another fill.

**Cause.** Three empty replicas recover from each other like a new group.

**Fix.** Machines say whether they still have the run's files. A launch stops with status 3, before it invites any, if two machines of a group lack them.

**Cost.** A group that has lost two data directories no longer resumes from the third, which could lack commits.

**Tests.** `test_run_does_not_start_again_after_its_replicas_were_deleted` in `tests/integration/cluster/test_launch_faults.py`.
