# A constructor's transient exception blocked the resume of all strategies

**Found by** the tester of the core, a model.

**Symptom.** One constructor threw at the first start, during an outage of its database. Once that had ended, the repeated command gave status 2 for "a different spec or
strategy build" (J9).

**Cause.** A rejected strategy is stored with the name of its one file and no packages. The successful check gave it an archive and packages.

**Fix.** If that is the only difference, the strategy keeps its stored settings and rejection, and the command says so.

**Test.** `test_failed_first_check_does_not_refuse_the_command`.
