# A journalled tape still needed its sequencer

Found by the tester of the cluster, a model.

**How it showed.** A resumption without the sequencer's machine waited at 100% for ever. A sequencer that restarted after its tape was deleted ended the run with status 2.

**Cause.** Only the sequencer reported that the tape was journalled, a launch remembered that only in memory, and the sequencer opened the tape before the journal.

**Fix.** The journal's seals are the evidence. The coordinator, which runs on any machine, waits for them and reports them too. A sequencer that finds the feed
sealed opens no tape. A flag in `launch.bin` was rejected, because the machine can die between the seal and its report.

**Cost.** One more journal client, with one waiting read.

**Tests.** `test_journalled_tape_resumes_without_the_sequencer` and `test_sequencer_restarts_without_its_journalled_tape` in `tests/integration/cluster/test_launch_faults.py`.
