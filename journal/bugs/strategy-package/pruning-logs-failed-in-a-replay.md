# A constructor that prunes old logs failed in a replay

**Found by** the tester of the core, a model, as a lead, and confirmed by a test.

**Symptom.** The constructor deleted the logs that it found beside the script. Every process after the first raised `FileNotFoundError` (S12, P4).

**Cause.** A listing has the names of the run's start, but a deletion goes to the real file system.

**Fix.** A process's first deletion of such a file succeeds even if it is gone.

**Not covered.** `stat` of the deleted file still fails, so pruning by modification time must allow for that. Preserving its status would break `if exists: rename`, with which `logging` rotates files.

**Test.** `test_every_process_can_delete_a_listed_file`.
