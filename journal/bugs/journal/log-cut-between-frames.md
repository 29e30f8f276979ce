# A log that was cut between two frames looked intact

**Found by** the tester of the operator's tools, a model, as a limit of [an earlier fix](missing-log-counted-as-intact.md).

**Symptom.** With one replica lagging and another's log cut at a multiple of 4,096 bytes, `export` omitted a fill with status 0, and `--abandon-disk` gave up its only copy.

**Cause.** Such a log equals an earlier state of itself, and nothing else recorded its size.

**Fix.** After a write that extends a log, and before its acknowledgement, the replica overwrites `log-sizes`. A shorter log counts as a lost file. Requiring zeros after the last frame was
rejected, because it changes the format, and a torn extension looks the same. The first attempt stored only sizes. The tester of this fix, a model, showed that they refused an intact group after an earlier release had resumed
the run, so the file now also names the first frame of each log.

**Cost.** One more synchronous write of 87 bytes for each extension, which is about 70 for each log file after a start, and one for each switch of files.

**Limit.** Overwriting the last frames still looks like an interrupted write. Such a replica counts as [a backup](backup-proved-a-false-end.md).

**Test.** The case `cut_between_frames` of `test_replica_without_its_whole_log_neither_proves_an_end_nor_permits_abandonment`, and `FileDiskTest.RecordedSizeAppliesOnlyToTheSameLog`.
