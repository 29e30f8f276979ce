# A group recovered although too little of it was left

**Found by** the tester of the operator's tools, a model, as a limit of [an earlier fix](empty-replicas-recovered-from-each-other.md).

**Symptom.** An emptied replica recovered beside a peer with a damaged log, so a commit that the third lacked could vanish. A group without any files started empty, with sequence numbers from 1.

**Cause.** Only two replicas that had both lost files refused to recover. Only a record beside a replica's directory told a used group from one whose first launch had been killed.

**Fix.** A replica marks and reports a damaged log, and the two kinds of loss together refuse the recovery. Damaged segments do not, because a manifest or the log shows what they held, and
a transfer often uncovers such damage. Before its first acknowledgement, a replica creates `served-replicas/NAME` outside the journal's directory. A machine creates it too if the controller has seen
the replica ready, which covers machines that restart with empty disks during a launch.

**Cost.** An emptied replica beside a damaged log stops the run even if the third is complete. Copying the third's directory over one of them accepts the risk. A run of an earlier release gets the
new file at its next resume.

**Limit.** Two damaged logs are still repaired from each other. If both have lost the last update of one stream, and the third replica lacks it, nothing shows that.
No fix is possible if their last frames are overwritten, because all files then equal those of a crash before these frames. It takes two disks that lose flushed data, which P2 excludes.
`test_commit_that_two_logs_have_lost_is_reported` is expected to fail.

**Tests.** `test_emptied_replica_does_not_recover_beside_a_damaged_log` and `test_group_without_any_files_does_not_start_empty`.
