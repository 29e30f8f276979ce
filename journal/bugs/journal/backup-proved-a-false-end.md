# A backup and a lagging replica proved a false end

**Found by** the tester of the operator's tools, a model.

**Symptom.** A venue was killed while one replica lagged, and another was restored from a backup. `export` gave 5 of 6 fills with status 0.

**Cause.** Two short copies proved a stream's end, on the assumption that neither had lost data.

**Fix.** An end is proven by two replicas of one orderly stop, or by the greatest of all three logs. A rule that used the longer copy's `commit_length` was rejected, because it misses a backup that lacks only the last
record. The files are then those of a record that reached one replica before a crash, so no reader can tell the two apart.

**Cost.** If a venue was killed while only one replica had a record, or was killed and lacks a replica, readers of its sessions give status 3 with the same records as before. A resume and an orderly stop end that.

**Tests.** `test_backup_beside_a_lagging_replica_proves_no_end`, and the two tests `RemoteDirectoryStoreTest.EndOfAnUnsealedStream*`.
