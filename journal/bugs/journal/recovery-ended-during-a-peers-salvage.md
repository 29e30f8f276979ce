# Recovery ended while a peer was still restoring salvaged updates

**Found by** the developer of [the first fix](recovery-reported-a-false-loss.md), a model, from the code.

**Symptom.** If a replica had over 8 MiB to restore, or a full write backlog, a peer could report a record as lost until the next resume.

**Cause.** A replica took three equal logs for final. One with a gap and no salvage file of its own did not even wait for that.

**Fix.** Each report says whether the sender's salvage file continues the log. A replica that lacks a known commit, or has updates after a gap, recovers until the three logs are
equal and none can be continued.

**Tests.** `SalvageReportTest.PeerReportsNoLossWhileAReplicaRestoresSeveralBatches`. `SalvageTest.KeepsRecordsWhenASalvageFileIsDamaged` and the random schedules now damage the salvage file.
