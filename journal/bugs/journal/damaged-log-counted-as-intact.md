# A replica with a damaged log counted as intact

**Found by** the tester of the storage fixes, a model.

**Symptom.** With one lagging replica and one flipped bit in the log of another, `export` gave 19 of 20 executions with status 0, and
`--abandon-disk` gave up the only complete copy.

**Cause.** `DiskScanner::find_damage` saw only what the manifest covers. Only a starting replica looked beyond a damaged frame.

**Fix.** `find_damage` reports an unreadable log frame if a later one has an update that the segments lack. The full check of a stopped replica also
reports an intact segment after an unreadable one. Damage in the last frame of a file still looks like an interrupted write.

**Cost.** A scan of a killed replica also reads the preallocated end of each log. This was not measured.

**Test.** `test_replica_with_a_damaged_log_neither_proves_an_end_nor_permits_abandonment` in `test_replica_placement.py`.
