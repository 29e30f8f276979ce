# An import that never executes stopped a run

**Found by** a tester of the fixes, a model. It was a regression from [recording named packages](unrecorded-package-change.md), which no release had.

**Symptom.** With `if __name__ == "__main__": import desk`, a cluster whose hosts lacked `desk` ended with status 3.

**Cause.** A worker required every recorded package, and the record includes those that an import statement only names.

**Fix.** A finder at the front of `sys.meta_path` reports each attempt to import a recorded package. A missing or changed one ends the worker as an infrastructure error
only then. No format changes.

Converting a `ModuleNotFoundError` that ends a call was rejected. A strategy can catch it and continue with other code on one machine, which would give `strategy`.

**Cost.** A child of `fork` or `multiprocessing` cannot report its imports, so a strategy that starts one still needs every recorded package.

**Tests.** `test_unexecuted_import_needs_no_package` and `test_callback_that_imports_a_missing_package_seals_nothing`.
