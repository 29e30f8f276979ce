# A replica without its write-ahead log counted as intact

**Found by** the tester of the operator's tools, a model.

**Symptom.** After a crash, one replica lagged, and another's `wal-0` was deleted or truncated. `export` omitted a fill with status 0, and `--abandon-disk` of the third lost up to 20 of 20 executions.

**Cause.** A missing file was read as empty, and damage to a log needed a later intact frame as evidence.

**Fix.** A directory is unrecovered if it lacks a log although its manifest has no index, or if a log's size is no multiple of 4,096. A new directory gets empty logs.
The size check was first in `DiskScanner::find_damage`, which must not report what a torn write can explain. Here a false alarm costs only a proof.

**Limit.** A log that is cut at a multiple of 4,096 needed [another fix](log-cut-between-frames.md).

**Test.** `test_replica_without_its_whole_log_neither_proves_an_end_nor_permits_abandonment`.
