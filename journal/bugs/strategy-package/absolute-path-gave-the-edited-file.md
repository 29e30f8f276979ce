# An absolute path gave the edited original

**Found by** the tester of the snapshots, a model.

**Symptom.** A strategy reads a data file of its snapshot by a fixed absolute path. An edit reached running sessions and later replays, although the build's hash
named the earlier content. 5b9f063 gave location-dependent code the archived content.

**Cause.** Only paths that start at `__file__` or the working directory led into the private directory.

**Fix.** [The kernel redirects those reads](../../decisions/redirected-paths.md).

**Test.** `test_absolute_path_gives_the_snapshot_after_an_edit` and `test_edit_during_a_run_does_not_reach_a_declared_absolute_path`. All 12 cases failed before.
