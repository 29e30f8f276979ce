# `verify` passed a damaged bundle

**Found by** the tester of operations, a model: about 17% of single-bit flips in a bundle gave status 0.

**Symptom.** `verify` said that every record has an intact copy. No `diff` or `export` of those bundles changed.

**Cause.** A bundle's blocks were checked only when they were read, and nothing reads the empty records of a partition after its last message.

**Fix.** `verify` checks every block that the index lists.

**Test.** `test_verify_checks_the_blocks_of_idle_partitions`.
