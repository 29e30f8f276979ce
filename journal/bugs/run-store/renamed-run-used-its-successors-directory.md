# A run whose directory was renamed used its successor's directory

**Found by** a tester, a model.

**Symptom.** A job ran `mv latest previous; lomond run SPEC --output latest` while the earlier run was still going. That run then read the new journal, passed
despite a failed check, and replaced the new run's manifests and results. The replicas of a renamed venue restarted at the old path, so
its directory lacked the later executions.

**Cause.** The lock follows the inode, but every later access used the path.

**Fix.** A command that writes a run checks, before it opens a file or starts a process, that the path still leads to its lock file, and otherwise exits with status 3. The run resumes
at its new path. A replica checks its segment file likewise before each change by path.

That was not enough: a worker that started just after the rename found no build, and its halt gave the resumed run a false `strategy` verdict. The replicas of a local run therefore
make the command's check before each write.

**Cost.** Two `stat` calls per opened file, and per write of a local replica. The check and the access are separate calls, so a process that is paused exactly between them can still make that one access.

**Test.** `test_moved_directory.py`.
