# The proof of the tape failed a run whose launcher could not reach the replicas

**Found by.** An existing test. No release has the bug.

**How it showed.** With the replicas' ports closed to the launcher, every verdict was postponed and the run gave status 3.

**Cause.** The launcher read the journalled tape hash itself, although other machines compute the verdicts.

**Fix.** Each strategy's result carries the hash that its evaluation read, and the launcher confirms that.

**Test.** `test_launcher_reads_no_journal_for_the_verdicts` in `tests/integration/cluster/test_failover.py`.
