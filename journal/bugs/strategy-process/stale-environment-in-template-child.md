# A Python strategy saw its template's PWD

**Found by.** `test_private_files_are_allowed_and_discarded`, when predictors began to fork from their workers.

**How it showed.** A predictor was denied a temporary file in `/tmp`, although its `TMPDIR` was private. In a worker, `os.environ["PWD"]` was not the working directory.

**Cause.** Python copies the environment when the interpreter starts, which is in the template. The loader sets `PWD`, `TMPDIR` and the search paths later, in the child.

**Fix.** A template's child updates `os.environ` before it loads the script.

**Test.** The case `working_directory` of `tests/integration/python/test_templates.py`.
