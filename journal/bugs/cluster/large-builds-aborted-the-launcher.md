# Builds above 256 MiB aborted the launcher

**Found by** the tester of the snapshots, a model.

**Symptom.** Six scripts each had a data file of 50 MiB in their snapshot. `lomond run --cluster` ended with SIGABRT and `frame size=314583515 exceeds 268435456`.

**Cause.** One request carries all builds and input files, and nothing checked its size.

**Fix.** Above 240 MiB, the run is refused with status 2 and the name of the largest file. The limit itself remains: lifting it needs a transfer in chunks, and one copy of a file that several builds have.

**Test.** `test_builds_that_exceed_a_frame_are_refused`.
