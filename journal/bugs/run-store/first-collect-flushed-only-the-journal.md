# A first `collect --delete-replicas` flushed only the journal

**Found by** the tester of the storage fixes, a model.

**Symptom.** A run was moved to another file system and collected there. After a power loss, `run.bin` was empty and the machines had no replica.

**Cause.** The other files were flushed only if the directory already held a copy.

**Fix.** Both cases flush the whole directory before the deletion.

**Cost.** One `fsync` per file.

**Test.** `test_first_collection_flushes_the_whole_directory_before_it_deletes_replicas` in `test_remote_runs.py`.
