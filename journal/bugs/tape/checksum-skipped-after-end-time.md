# An early end time skipped the checksum of a compressed tape

**Found by** the tester of the venue, a model.

**Symptom.** With `wall.end_time`, a gzip tape with one flipped bit gave wrong fills and status 0.

**Cause.** The checksum is at the end of a gzip member, which the sequencer never reached.

**Fix.** After the last slice, the sequencer decompresses the rest of the file without parsing it, and only then seals the feed. Doing so before that
slice would stall a served venue.

**Cost.** A run with `end_time` reads its whole tape, and refuses a compressed one that is truncated later.

**Test.** `test_checksum_is_verified_after_the_end_time` in `tests/integration/tape/test_tape_identity.py`.
