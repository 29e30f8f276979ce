# Some changes of an installed package were blamed on the strategy

**Found by** the tester of the core, a model.

**Symptom.** A package that only a callback imports, or a package's data file, changed before a resume. The sessions halted for good with `nondeterminism`.

**Cause.** A run recorded only the code of the packages that were loaded by the end of the constructor.

**Fix.** The check before a run also parses the import statements of the script and of its own modules. A package's hash covers every file of its `RECORD` apart from bytecode.

**Cost.** Each worker reads those files. A machine with another version of a package that the strategy names but never imports does not run it.

**Not covered.** A name that a callback computes for `import_module`, and the data of a package without a `RECORD`, whose logs and caches look the same. Both remain external state.

**Test.** `test_package_of_a_callback_is_recorded_with_its_data`.
