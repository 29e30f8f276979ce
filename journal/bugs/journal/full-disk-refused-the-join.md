# A full disk on the machine of the sequencer stalled the run

**Found by** the tester of the storage fixes, a model.

**Symptom.** The machine refused the run, which then waited for its tape.

**Cause.** Every machine had to write `joined.bin`, although launches and readers rely only on the machines of replicas.

**Fix.** A machine with neither the journal role nor a replica logs the failed write and joins. Any other still refuses.

**Cost.** None.

**Test.** `test_machine_without_a_replica_joins_although_it_cannot_store_the_launch_number` in `test_launch_faults.py`.
