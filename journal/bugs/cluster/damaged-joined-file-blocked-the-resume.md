# A damaged `joined.bin` blocked the resume

**Found by** the tester of the storage fixes, a model.

**Symptom.** A journal machine whose files were truncated refused the run, with an error that named no file.

**Cause.** The decoding error of `joined.bin` became a refusal.

**Fix.** A damaged `joined.bin` counts as missing, as on an empty disk. The error for a damaged `launch.bin` names the file.

**Cost.** None.

**Test.** `test_run_resumes_although_the_files_of_one_journal_machine_are_empty` in `test_launch_faults.py`.
