# An edit of a file that the run had also written was resumed

**Found by** the developer of [the list of written paths](own-write-blocked-resume.md), a model, who recorded it as a limit.

**Symptom.** A callback wrote a cache that the constructor reads. After a stop and an edit of that file, the same command resumed. A restarted constructor read the edit, so a correct
strategy could get the verdict `strategy`. A finished run was reported as the result of the edited file (P4, S14).

**Cause.** The list had only paths, so any content counted as the run's own.

**Fix.** Each process keeps a record of what it has left in each file. The record says "unknown" from an open for writing until the close, and during a rename or deletion, so a kill never
makes the run's own write look like an edit. The file must match the last record of one process. The outputs of the check before the run are recorded too.

| Rejected option | Reason |
|---|---|
| Hash the files when the run stops | A crash leaves no hash, and that is when a run is resumed |
| Compare the file's time with the run's last activity | It needs a tolerance, which hides a prompt edit, and one clock for all machines |
| Hide the run's files from a restarted constructor | `if not log.exists(): write_header()` would truncate the user's log |
| Hash after each write | Closing any descriptor of a file releases the process's POSIX locks on it, on which SQLite relies. Only a close hashes the content |

**Failed attempt.** The first version also wrapped `write`, to know the state of an open file. The tester of this fix, a model, found that a write in a signal handler then corrupted
the heap, and that writes were six times slower. Those wrappers are gone. That tester also found own writes that refused the resume: by a child, through `dup2` and by `truncate`.
A close now leaves the record unknown if the process has a child or the file is a standard stream, and `truncate` and `symlink` are wrapped.

**Cost.** A few more system calls for each open and close. A second run or a helper program that leaves other content in a closed file refuses the command.

**Not covered.** If the process is killed with the file open or mapped, its last write and a later edit with the same bytes leave the same state. A refusal would break J9 for each
such strategy, so the resume is accepted.

**Tests.** `test_written_files.py`. `test_edit_after_a_kill_with_an_open_stream_refuses_the_resume` is expected to fail.
