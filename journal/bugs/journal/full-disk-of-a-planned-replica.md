# A full disk on the first machine ended a new run

**Found by** the tester of the storage fixes, a model.

**Symptom.** The only sequencer had a full disk and the role `journal`. If the cluster file listed it first, the run ended with status 3, and its repetition passed.

**Cause.** A machine that could not store the launch's number refused the whole launch if a replica was planned for it, although a new replica can start anywhere.

**Fix.** The machine joins and reports that the number is not stored. The launcher places new replicas elsewhere, and treats a stored replica on it as missing.

**Test.** `test_new_replica_avoids_a_machine_that_cannot_store_the_launch_number`. `test_machine_without_a_replica_joins_although_it_cannot_store_the_launch_number` again covers
a sequencer without the role `journal` too.
