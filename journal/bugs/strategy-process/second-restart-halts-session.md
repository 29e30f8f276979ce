# A second restart halted a healthy session

**Found by** the tester of client histories, a model.

**Symptom.** With a report delay of several slices, two kills of one worker ended its session with `worker_failure`.

**Cause.** A recovered session first repeats its last watermark. The reply can carry a venue checkpoint, and the session then saved the strategy too,
although its feed was already in a later slice than the venue. The next worker restored that feed position, released the earlier slices, and aborted
when the venue asked for one.

**Fix.** The strategy is saved only with a venue checkpoint that is not behind the feed. A skipped checkpoint is written at the next one. There is no cost.

**Test.** `test_second_restart_with_the_feed_ahead_of_the_venue`.
