# A late reply of a publisher's parent stalled its machine for good

**Found by** a night on 36 separate machines, of which 12 were cut off. After five groups had been rebuilt, the run stayed at 35% and named one publisher, while the replicas used twice their usual CPU time.
A new launch finished it. The processes were gone before they could be examined, so the cause below comes from reading the code. It explains both symptoms, and a unit test reproduces it.

**Cause.** A parent that waits for a journal group answers late. By then its child had read the slice from the journal and evicted it, and a restarted host had asked for another instrument of the same partition.
The child stored the late record. It never replaces a record by one with fewer instruments, so it rejected each record that it then read from the journal for the new request, and read it again.

**Fix.** The selection of a stored reply becomes part of what the slice needs, so the next record covers both.

**Test.** `ChunkCacheTest.AnswersARequestAfterALateReplyForAnotherInstrument`.
