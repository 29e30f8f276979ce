# A full disk held the run although its machine had no replica

**Found by** the tester of the operator's tools, a model.

**Symptom.** The only sequencer's machine had a full disk and also the role `journal`. It refused the launch, and the run waited for it.

**Cause.** [The exemption](full-disk-refused-the-join.md) from storing the launch number went by role.

**Fix.** It applies to any machine that has no replica's directory and is planned for none. A replica that moves there later stores the placement's version, which includes that number.

**Test.** `test_machine_without_a_replica_joins_although_it_cannot_store_the_launch_number`, whose sequencer now has both roles.
