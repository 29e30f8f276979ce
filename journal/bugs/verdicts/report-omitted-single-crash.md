# The report omitted a crash that did not recur

**How it showed.** A strategy had one segmentation fault, and its restarted process continued. The terminal printed a warning, but `report.html` and `summary.json` had none.

**Cause.** A host's warnings are annotations, and the results used only those that name a failed node or lie near a divergence. Failed destructors and truncated logs were omitted too.

**Fix.** The results list every warning on a session. They are read when the summary is written, not with the strategy's verdicts, because a destructor's warning follows the seal.
They are therefore `run.session_warnings`, and absent from `verdicts.jsonl`.

**Test.** `test_crash_that_does_not_recur_is_a_warning`.
