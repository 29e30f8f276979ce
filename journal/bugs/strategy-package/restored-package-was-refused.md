# A restored package that had generated code blocked the resume

**Found by** the tester of the core, a model.

**Symptom.** A package without a `RECORD` generated a module during the run. After an original file was written again with equal content, the resume was refused (J9).

**Cause.** The hash was compared only with those of the oldest files, and the restored file was newer than the generated one.

**Fix.** The comparison may also omit one range of files in the order of their modification times. A changed or deleted original still gives another hash.

**Test.** `test_restored_package_with_generated_code_allows_the_command`.
