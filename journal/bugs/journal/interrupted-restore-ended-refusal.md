# An interrupted restore ended the refusal of two lost replicas

**Found by** a review of [an earlier fix](restored-replicas-still-refused.md), by a model.

**Symptom.** Two replicas had lost their files, and a resume was refused. A restore then copied only the identity file. The venue resumed without an execution that it had reported.

**Cause.** The refused replica had created empty logs and segments. Only a marker told them from restored ones, and the restored identity file ended that marker.

**Fix.** A replica with lost files or a damaged log creates, truncates and marks nothing until the reports of both peers permit its recovery. A file that a restore has not reached is then still missing.
The markers of a recovery that has begun have a new text, and no restore ends them.

**Rejected.** Checking the restored files' content fails, because an empty log of a backup equals one that the replica created, and backups of earlier releases have no `log-sizes`.
Deleting the created files at the refusal fails if the replica is killed first.

**Failed attempt.** The planted bug `vote_before_recovery` serves without its peers' reports, so it never repaired its directory, and its test failed. It now repairs at once.

**Cost.** A new or emptied replica creates its files after its peers have answered, instead of before. If a recovery was interrupted and a second replica is then lost, a copy over the first one's
directory no longer ends the refusal: remove that directory first, or restore the second.

**Limit.** A copy that stops inside its last log or segment file, before the `log-sizes` or `manifest` that records the size, can equal a complete older backup. No check can refuse one and accept the other.
A restore still ends the markers that commits 75483d3 to 5128f48 wrote.

**Tests.** `test_interrupted_restore_does_not_end_the_refusal` and `ReplicaMarkersTest.RestoredIdentityFileDoesNotEndTheLossOfAnInterruptedRecovery`.
