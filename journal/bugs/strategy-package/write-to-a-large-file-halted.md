# A write to a large data file halted the strategy

**Found by** the tester of the snapshots, a model.

**Symptom.** A callback that opens a file above 8 MiB for writing, as `numpy.load(mmap_mode="r+")` does, got `EACCES`. As root, it changed the file for every process.

**Cause.** Such files are hard links into one cache.

**Fix.** [The listener replaces the link by a copy](../../decisions/redirected-paths.md) before the kernel opens it.

**Test.** `test_write_to_a_large_file_reaches_no_other_process`. It replaces the test that expected the halt.
