# Builds above 256 MiB aborted the launcher

**Found by** the tester of the snapshots, a model.

**Symptom.** Six scripts each had a data file of 50 MiB in their snapshot. `lomond run --cluster` ended with SIGABRT and `frame size=314583515 exceeds 268435456`.

**Cause.** One request carries all builds and input files, and nothing checked its size.

**Fix.** Above 512 MiB, the run is refused with status 2 and the strategy with the largest build, before anything is written. A file that several builds have is sent and counted once. The limit itself remains: lifting it needs a transfer in chunks with flow control, from the launcher and from a controller that adds a machine.

The first limit was 240 MiB. It refused the 240 to 256 MiB that 5b9f063 accepted, and only after it had stored the run, whose directory then refused the corrected spec.
A snapshot also has files that 5b9f063 left outside: those at relative paths, databases and distant files of up to 8 MiB. If they bring the total above 512 MiB, a spec of that release is still refused.

**Tests.** `test_builds_that_exceed_a_frame_are_refused`, `test_build_of_256_mib_runs` and `test_file_of_several_builds_counts_once`.
