# New rules broke the replays of older runs

**Found by** the tester of the operator's tools, a model.

**Symptom.** Runs that 25c739a replays with status 0 gave 1 or 3 if the strategy read the year, assigned a callback, or imported unarchived code in a
callback.

**Cause.** The clock shift, the lookup of callbacks and the check of late imports applied to every run.

**Fix.** A replay selects all three by its session's rule versions.

**Test.** `tests/fixtures/test_earlier_runtime.py`.
