# Some changes of an installed package were blamed on the strategy

**Found by** the tester of the core, a model.

**Symptom.** A package that only a callback imports, or a package's data file, changed before a resume. The sessions halted for good with `nondeterminism`.

**Cause.** A run recorded only the code of the packages that were loaded by the end of the constructor.

**Fix.** The check before a run also parses the import statements of the script and of its own modules. The tester of this fix, a model, found that it missed namespace
packages, and machines that lack such a package. Both are covered now.

**Failed attempt.** Hashing every file of a `RECORD` stopped the whole run when a package updated a cache that its wheel ships. A worker cannot tell that from an edit,
so it was undone.

**Cost.** A machine that lacks a recorded package, or has another version, does not run the strategy, even if the import would never be executed.

**Not covered.** A package's data, and a name that a callback computes for `import_module`. Both remain external state.

**Test.** `test_package_of_a_callback_is_recorded`.
