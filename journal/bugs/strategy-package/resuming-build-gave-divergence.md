# A resuming build's venue was reported as a divergence

**Found by** a model that compared the stated limits with the brief.

**Symptom.** After `--allow-different-build`, a difference between the two builds' venues gave `venue`.

**Cause.** `run.bin` named only the first build.

**Fix.** `run.bin` and bundles record that another build resumed the run. A divergence within that run is `incomplete`, with its event, and so is a failed audit
of a client that another build served. Against other runs it counts as a build of its own, and its predicted orders are not reproducible.

**Cost.** A real defect in such a run gives status 3 instead of 1, until it is run with one build. A run that was resumed before this fix lacks the record.

**Test.** `tests/integration/parity/test_mixed_builds.py`. It replaces a test that could pass by chance.
