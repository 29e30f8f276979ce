# A resume that failed erased the verdicts of a stopped run

**Found by.** The tester of the operator's tools, a model.

**How it showed.** A stopped run had the result `failed` and a `strategy` verdict. The command was repeated while the machines were down, and replaced the
summary with one that said that no strategy had its verdicts.

**Cause.** Each launcher wrote only the results that it had computed itself.

**Fix.** Each result is stored in `pending-results/` before it is published, until the run is final. A later launcher reports those that it cannot compute
again. Keeping the old summary instead would have lost the later launcher's own results and its reason for stopping.

The first fix wrote one file when a run was stopped. The tester of the report's fixes, a model, got around it with a killed launcher, with a journal that became
unreadable between two evaluations, and by omitting `--previous`.

**Cost.** One flushed file per strategy. A saved result keeps the marks of the command that computed it.

**Test.** `test_resume_that_stops_at_once_keeps_the_earlier_verdicts` and `test_result_from_an_unreadable_journal_is_not_final` in
`tests/integration/cluster/test_stored_results.py`.
