# A child process read empty files after `fchdir`

**Found by** a tester of the fixes, a model. It was a regression that no release had.

**Symptom.** After `os.fchdir` to the script's directory, `cat` read 0 of a file's 6 bytes.

**Cause.** Opening that directory gives the build's listing, whose files are empty. Other programs have no path hook.

**Fix.** `fchdir` changes to the original directory, or to the build's copy if the machine lacks it.

**Test.** `test_child_process_reads_real_files_after_fchdir`.
