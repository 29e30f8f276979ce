# Modules from a zip file were outside the build

**Found by** the tester of the verdicts, a model.

**Symptom.** Editing a zip file in `PYTHONPATH` kept the build's hash, and the earlier run no longer replayed.

**Cause.** The zip file counted as data, which is archived only near location-dependent code.

**Fix.** A zip file or wheel in which an entry of `sys.path` lies is archived as code.

**Test.** `test_imported_zip_file_is_part_of_the_build` in `tests/integration/python/test_build_integrity.py`.
