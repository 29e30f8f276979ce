# A superseded replica overwrote its successor's files

**Found by** a tester, a model.

**Symptom.** Several machines shared one data directory. A replica moved away from a machine that was cut off, and the old process later damaged the new one's `segments` and manifest.

**Cause.** Nothing excluded a second writer from a replica's directory.

**Fix.** A replica holds a record lock in its directory. A successor waits for it, which `status` reports as a wait for the disk. Agents on such a directory also
renamed each other's temporary files and then refused the run, so processes that replace one file now take turns.

**Cost.** On a shared data directory, the group has two working replicas until the predecessor ends. A machine name in the path would avoid that, but would move the files of every stored run.

**Test.** `test_replica_waits_for_another_writer_of_its_directory` and `FileTest.ConcurrentReplacementsEachSucceedWhole`.
