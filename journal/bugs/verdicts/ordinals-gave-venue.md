# Two tapes with equal messages for a strategy got `venue`

**Cause.** A feed event's key has its ordinal among all messages with that timestamp. Removing another symbol from a tape changes it, although the strategy's events and their order stay the same.

**Fix.** The comparison of events and of feeds ignores the ordinals, and `identical` says so. No delay or fill depends on them. A strategy can read a key, so other outputs
after other ordinals give `incomplete`, unless the strategy's settings changed. The digests include the ordinals, so such sessions are compared event by event.

**Test.** `tests/integration/parity/test_equivalent_tapes.py`.
