# A stop during the attachment reached no machine

Found by the tester of the operator's tools, a model.

**How it showed.** With a round trip of 10 ms and an expired `--timeout`, the command said that it was interrupted, and all nodes kept running.

**Cause.** The launcher waited for unconnected machines only once it had a configuration, so before the first answer none counted as running.

**Fix.** A launcher that attaches expects all machines for the first 1.5 s.

**Cost.** None.

**Tests.** `test_stop_that_precedes_the_attachment_reaches_the_machines` in `tests/integration/cluster/test_launch_faults.py`.
