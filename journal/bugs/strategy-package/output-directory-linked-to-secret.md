# An output directory linked to the cluster secret

**Found by** the tester of earlier leads, a model.

**Symptom.** `cp -rL` of a run copied every file beside a strategy that mentions `__file__`, including the secret.

**Cause.** To list a directory with its original names, the unpacked build had a symbolic link to each omitted file.

**Fix.** Listings come from a separate tree of empty files and directories. Empty files among the build's own would have been read by code that
bypasses the overlay, and dangling links make `cp -rL` fail. Three things had relied on the links. The overlay now resolves paths relative to a
descriptor, `dladdr` returns the original path, and the stub library has the run paths of installed dependencies.

**Cost.** Runs of the previous release keep their links until their `unpacked/` is deleted.

**Test.** `test_output_directory_exposes_no_file_beside_the_strategy` in `tests/integration/python/test_build_integrity.py`, and
`test_library_reaches_what_its_build_omits`.
