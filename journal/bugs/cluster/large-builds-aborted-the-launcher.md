# Builds above 256 MiB aborted the launcher

**Found by** the tester of the snapshots, a model.

**Symptom.** Six scripts each had a data file of 50 MiB in their snapshot. `lomond run --cluster` ended with SIGABRT and `frame size=314583515 exceeds 268435456`.

**Cause.** One request carries all builds and input files, and nothing checked its size.

**Fix.** Above 240 MiB, the run is refused with status 2 and the name of the largest file. A file that several builds have is sent and counted once. The limit itself remains: lifting it needs a transfer in chunks with flow control, from the launcher and from a controller that adds a machine.

**Tests.** `test_builds_that_exceed_a_frame_are_refused` and `test_file_of_several_builds_counts_once`.
