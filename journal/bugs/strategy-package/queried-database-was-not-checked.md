# An edit of a database that the constructor only queries was blamed on the strategy

**Found by** the tester of the core, a model.

**Symptom.** The constructor read a value with `sqlite3.connect`. After an edit of the database, a stopped run resumed and got the verdict `strategy`, and `replay` named no cause (P4, S14).

**Cause.** SQLite opens a file for reading and writing. That counted as a write, so the file was neither archived nor hashed.

**Fix.** If the constructor leaves such a file unchanged, the build stores its fingerprint. Unless the run's [own writes](edit-of-a-written-file-was-resumed.md) have changed
the file, another content refuses the resume, and `diff` and `replay` name it as they name a changed package.

Archiving the file was rejected. The constructor of a strategy that logs to a database also leaves it unchanged, and its callbacks' rows must reach the real file.

**Not covered.** A connection that is open at a kill leaves the content unknown, so that resume is accepted.

**Cost.** A helper program's write to a database that the strategy has closed refuses the resume. A replay after an edit still differs. `mode=ro` puts the database in the build.

**Tests.** `test_edit_of_a_queried_database_refuses_the_resume`, `test_edit_of_a_queried_database_is_no_nondeterminism` and `test_database_that_a_callback_writes_is_external_state`.
