# A complete capture was refused for a truncated duplicate

**Found by** a tester of the fixes, a model. It was a regression that no release had.

**Symptom.** A packet that was truncated within its header, after the last data packet, gave status 2 although an end-of-session packet followed.

**Cause.** Such a packet counts as one further message, and nothing revised that estimate.

**Fix.** A later heartbeat of its channel, or any end-of-session packet, replaces the estimate. One ambiguous case is an [open limit](../../open-limits.md).

**Test.** `test_truncated_duplicate_before_a_stated_end_is_no_gap`.
