# `diff` certified a run on another tape

**Found by** the tester of the operator's tools, a model.

**Symptom.** The sequencer's machine had another tape of over 256 MiB. `run` ended with status 2, but `diff` then gave `identical`, and `export`, `bundle` and `verify` of
that bundle gave status 0.

**Cause.** A large tape is hashed in the background, so every session can be sealed before the mismatch is known. Only `run` and `verify` of a directory compared the hashes.

**Fix.** The check of the feed that every reader makes now compares them, and `bundle` refuses such a run.

**Test.** `test_sequencer_with_another_large_tape_gives_no_verdict`.
