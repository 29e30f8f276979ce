# A damaged build was run and the strategy was blamed

**Found by** the testers of the operator's tools and earlier leads, both models.

**Symptom.** After one bit in `builds/` was flipped or one file of `unpacked/` was deleted, `verify` passed, and `diff` and `replay` reported a
divergence.

**Cause.** Nothing compared a build with the hash in its name, and an unpacked directory counted as complete if it existed.

**Fix.** Each process checks the hash before it loads a build, and a mismatch seals no session. `verify` and `bundle` check it too, and a resume
replaces a damaged copy. Each load compares the unpacked files with the archive and rewrites those that differ, so they need no flush.

**Cost.** Each worker reads its whole build twice at its start.

**Test.** `test_damaged_build_is_reported_as_damage` and `test_damaged_unpacked_files_are_restored` in
`tests/integration/python/test_build_integrity.py`.
