# A package without a RECORD stopped the run by generating code

**Found by** a tester of the fixes, a model. No release had this regression.

**Symptom.** An installed package without `.dist-info/RECORD` wrote a parser's table into its own directory. Later workers found it changed, and the repeated command was refused.

**Cause.** Without a `RECORD`, the hash covered every `.py` file of the directory.

**Options.** Storing the file names with the hash would add thousands of them to each session's header for Debian's pandas and SciPy. Hashing only the imported modules would miss
those that a callback imports, and a parser imports its table only from the second start on.

**Fix.** The hash is a sum over files, and generated files are the newest. Such a package is unchanged if the sum over its files up to some modification time equals the stored hash.
The check before a resume receives the stored hashes for that purpose. No format changes.

**Cost.** A module that is added to such a package by hand goes unnoticed. If the package rewrites a file that existed at the run's start with other content, it still counts as changed.

**Test.** `test_package_without_a_record_may_generate_code`, which also edits and deletes an original file.
