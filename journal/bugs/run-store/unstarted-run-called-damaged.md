# `verify` called a run damaged that had not started

**Found by** the tester of the operator's tools, a model.

**Symptom.** A run that failed before it created its journal gave status 1 instead of 3.

**Cause.** Every absent journal directory counted as lost.

**Fix.** It is a violation only if the run has finished or recorded progress.

**Test.** `test_absent_journal_is_a_violation_only_after_progress`.
