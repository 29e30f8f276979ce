# An edit behind a link that the constructor recreates is not noticed

**Found by** the tester of the last fixes, a model. The bug is open, and no fix has been tried.

**Symptom.** The constructor deletes a symbolic link, creates it again and reads through it. After an edit of the target, the repeated command reports the old result with status 0, and
`replay` differs without naming the file.

**Probable cause.** The trace has only the link's path. The deletion makes that an output, so the target is neither archived nor fingerprinted.

**Test.** `test_edit_behind_a_recreated_link_refuses_the_command` is expected to fail.
