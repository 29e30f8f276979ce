# Generated files and zip files of data counted as code

**Found by** a tester of the fixes, a model. Both were regressions that no release had.

**Symptom.** An installed package that wrote a `.py` cache into its directory stopped the run as a changed package. A script that mentioned `sys.path` had each zip
file that it named archived, so writing one blocked the repeated command, and one of 513 MiB exceeded the build's limit.

**Cause.** Both rules decided by the extension alone.

**Fix.** A package's hash covers only the files in its distribution's `RECORD`. A zip file that only a string constant names is code if it lists a `.py` or `.pyc` member.
A package without a `RECORD` needed [another fix](generated-code-without-a-record.md).

**Cost.** Each worker reads the `RECORD` files beside its packages, and does not notice a module that was added to such a package by hand.

**Tests.** `test_package_hash_covers_only_distributed_files` and `test_named_zip_file_is_code_only_if_it_has_a_module`.
