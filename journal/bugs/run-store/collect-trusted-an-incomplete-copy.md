# `collect --delete-replicas` trusted an unflushed or truncated copy

**Found by** the tester of the operator's tools, a model.

**Symptom.** A collected run was moved to another file system, its replicas were deleted, and a power loss then destroyed the copy. A copy that was cut before its last
stream passed `verify`, and its replicas were deleted too.

**Cause.** The check of an earlier copy flushed only its segment file. Nothing recorded the copy's size, and only the feed and the sessions had to be present.

**Fix.** `collect` writes a manifest with the size and every stream's state, and `verify` requires it. Before it deletes replicas, it flushes every file of the run and the directories above it.
It compares a copy without a manifest, as earlier releases wrote, with the replicas. `verify` alone still cannot tell that such a copy lacks a whole check stream.

**Cost.** For a copy of an earlier release, `--delete-replicas` needs readable replicas.

**Test.** `test_replicas_are_deleted_only_after_a_complete_copy_is_flushed`.
