# A cache that its time had made stale stayed outside the build

**Found by** the tester of the core, a model.

**Symptom.** The constructor rewrote its cache if the source was newer. After a later run had done that again, `replay` of the earlier run differed, and `diff` gave `strategy` (S15, P4).

**Cause.** The check before the run was repeated only for a file that the constructor had created, or had both read and written. This one was only inspected and written, so the build
had the source, while the workers read the real cache.

**Fix.** A file that the constructor inspects and writes repeats the check too. Repeating it for every written file was rejected, since that would construct each strategy with a log twice.

**Second fix.** The source then left the build, and the tester of this fix, a model, found that its edit was accepted if a callback also saved the cache. What the repeated command's
check derives from a file outside the stored build no longer counts as the run's write.

**Third fix.** That also refused a cache that the constructor derives from a file which the run itself has written, as another tester, a model, found. Such a file is no new source, and neither is a device or a directory, which SQLite opens for a commit.

**Cost.** Touching the source refuses the command if the rebuilt cache has other bytes, as it already did for a cache that was missing at the start.

**Tests.** `test_cache_that_its_time_made_stale_is_in_the_build`, `test_edit_of_the_source_of_a_written_cache_refuses_the_command` and `test_cache_that_derives_from_the_runs_own_file_is_no_edit`.
