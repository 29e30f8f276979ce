# Restored replicas were still refused

**Found by** the tester of the storage fixes, a model.

**Symptom.** After a refused resume, `cp -a` restored every file of both lost replicas, and the resume was refused again.

**Cause.** The refused resume had written `lost-files`, and a copy removes no file.

**Fix.** A replica that writes a marker also changes the text of its identity file, which every backup has. The markers do not apply once that file has its original text again.
A fingerprint of the data files was rejected, because the replica keeps writing them and can be killed at any time.

**Cost.** One more flushed file at the start and at the end of a repair. Restoring single files leaves the markers in effect.

**Limit.** A restore that was interrupted after the identity file ended the refusal too. [A later fix](interrupted-restore-ended-refusal.md) writes no marker at a refusal.

**Test.** `test_refusal_ends_when_the_lost_files_are_copied_back` in `test_replica_placement.py`.
