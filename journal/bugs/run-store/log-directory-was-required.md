# A strategy's own log directory was required on every machine

**Found by** the tester of the core, a model.

**Symptom.** `if not os.path.exists(logs): os.makedirs(logs)` in a constructor halted the strategy on a cluster. After the directory was deleted, `diff` of two correct runs
gave `strategy` (S12, C11, P4).

**Causes.** The check before the run had created the directory, so the build listed it as an omitted path, whose absence ends the process. That exit then counted as a crash
of the strategy.

**Fix.** The archive lists the constructor's outputs, and those and their directories may be missing. Excluding only what the check creates would have failed on the second night,
when the directory exists. Any other missing directory is therefore reported as existing, and created at the first write. A file that the constructor opens for reading and
writing, such as a database, is still required, now also on a machine that has opened it before. The exit for a missing file is recorded in the call monitor and has its own reason, which gives `incomplete`.

[Looking for a file in a missing directory](../strategy-package/lookup-in-a-missing-directory-halted.md) has its own fix.

**Tests.** `test_output_paths_are_not_required`, `test_database_that_the_constructor_updates_is_required` and `test_missing_file_is_no_crash_of_the_strategy`.
