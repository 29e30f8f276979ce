# A tape whose time went back by hours passed silently

**Found by** the tester of the venue, a model.

**Symptom.** One timestamp that was hours late, or a wrap at midnight, changed every later fill, and the run passed.

**Cause.** The sequencer raised each timestamp to the running maximum, without a bound. It counted them, but nothing showed the count. After a late timestamp
the clock stood still, so an order arrived after messages that really followed it by an hour.

**Fix.** `TapeReader`, through which every command reads, refuses a timestamp more than 100 ms below an earlier one, and names both messages, because either can be the wrong one.
The check is in the loop that validates lengths. `tape info`, `summary.json` and the report show the count of smaller corrections. A stored run reads only its journal, so it still opens.

With `wall.end_time`, a late timestamp had a second effect: it ended the tape, so the regression was never read. The pass that verifies the checksum of the rest now checks its timestamps too.

**The bound.** Neither excerpt of Nasdaq's tape has a regression. Merged captures differ by microseconds to milliseconds. 100 ms is well above that and below the 128 ms from which `ntpd` steps a clock; it was chosen, not measured.

**Not detected.** A late timestamp in the tape's last message. It moves only the end of the tape.

**Tests.** `tests/integration/tape/test_timestamps.py` and `ReturnsValidMessagesBeforeTimestampThatGoesBackTooFar`.
