# A resume that failed erased the verdicts of a stopped run

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A stopped run had the result `failed` and a `strategy` verdict. The command was repeated while the machines were down, and replaced the
summary with one that said that no strategy had its verdicts.

**Cause.** Each launcher wrote only the results that it had computed itself.

**Fix.** A stopped run stores its results in `results.bin`. A later launcher reports those that it has not computed again. Keeping the old summary instead would
have lost the later launcher's own results and its reason for stopping.

**Test.** `test_resume_that_stops_at_once_keeps_the_earlier_verdicts` in `tests/integration/cluster/test_stored_results.py`.
