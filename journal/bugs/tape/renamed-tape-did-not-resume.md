# A run did not resume on a renamed tape

**Found by** the tester of the feed, a model.

**Symptom.** After `day.itch.gz` became `day.itch.gz.1`, the resume said that slice 0 differed from the journal.

**Cause.** A manifest's progress estimate depended on the file's extension.

**Fix.** The estimate uses the compression that the reader detects in the content.

**Test.** `test_run_resumes_on_a_tape_with_another_extension` in `tests/integration/tape/test_tape_identity.py`.
