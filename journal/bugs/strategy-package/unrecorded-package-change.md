# Some changes of an installed package were blamed on the strategy

**Found by** the tester of the core, a model.

**Symptom.** A package that only a callback imports, or a package's data file, changed before a resume. The sessions halted for good with `nondeterminism`.

**Cause.** A run recorded only the code of the packages that were loaded by the end of the constructor.

**Fix.** The check before a run also parses the import statements of the script and of its own modules. The tester of this fix, a model, found that it missed namespace
packages, and machines that lack such a package. Both are covered now.

**Failed attempt.** Hashing every file of a `RECORD` stopped the whole run when a package updated a cache that its wheel ships. A worker cannot tell that from an edit,
so it was undone.

**Second fix.** Data is checked in two ways that a package's own cache does not trigger. A package's hash includes the digests that its `RECORD` states for data files,
which only an upgrade changes. For edits in place, the first worker that reads a package's data file stores its hash in `unpacked/package-data/`, and one that opens it for
writing exempts it. The launcher compares those hashes before it resumes or repeats a run, and each host when it starts.

**Cost.** A cache that another program rewrites, such as a subprocess or another run, refuses the resume until its entry is deleted. The message names that entry.
So does a cache that expires and that the resume's own check refreshes. Exempting it was rejected, because the sessions would continue with other data than they have read.
A package with data files has another hash than in earlier builds, so a `diff` of two builds' runs says only that it has possibly changed. The tester of this fix, a model, found both.
A package that is only named [matters once it is imported](unexecuted-import-stopped-run.md).

**Not covered.** A file that is edited in place while its sessions run, or that differs between machines from the start, is external state like any other file.
So is a name that a callback computes for `import_module`.

**Tests.** `test_package_of_a_callback_is_recorded`, `test_upgrade_of_only_package_data_refuses_the_command`, `test_changed_package_data_refuses_the_command`,
`test_host_that_restarts_with_changed_package_data_seals_nothing` and `test_package_may_update_its_own_data`.
