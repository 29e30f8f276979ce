# A crash that did not repeat was in no result

**Found by** the tester of the core, a model.

**Symptom.** A strategy crashed once on one path, and its restarted process handled the event. The run passed, and only a host's log mentioned the crash (O8).

**Cause.** Only a halt and a failure in the destructor were reported.

**Fix.** A session's first crash is a warning of the command and an annotation of the report. The verdict stays: the manual promises the restart, the outputs of all paths are
equal, and a single signal can come from the hardware or from `kill`.

**Test.** `test_crash_that_does_not_repeat_is_reported`.
