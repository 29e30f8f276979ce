# A file of another run supplied a run's records

**Found by** the tester of leads, a model.

**Symptom.** With another run's `segments` file in one replica of a killed run, `export` gave that run's fills, `diff` certified the two runs
`identical`, and a resume hung. The tester of the operator's tools found that a collected run or a backtest with such a file also passed `verify`.

**Cause.** Only the directory had an identity, in the name of a file. With that file present, readers even skipped their comparison of the copies'
first commits.

**Fix.** Each frame of a directory with an `identity-v2-` file holds a hash of that file's name. Readers treat a directory with another frame as foreign,
and a replica refuses to start on it. The hash follows the fields of version 1, so a reader of the documented layout still works. Directories of earlier releases
keep their frames without it, and local readers now always compare the first commits.

**Cost.** About 10 bytes per frame. Earlier releases do not open the new directories.

**Test.** `FileDiskTest.RefusesEachFileOfAnotherRun` replaces the segment file, a log file and the manifest in turn.
