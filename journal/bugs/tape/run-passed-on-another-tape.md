# A run passed on other data than its tape hash named

**Found by** the testers of the cluster, the operator's tools, the venue and earlier leads, all models.

**Symptom.** With a tape above 256 MiB, a sequencer read yesterday's file at the same path, and the run passed under today's hash. A tape that was
edited or truncated during a run and then restored passed too.

**Cause.** The launcher hashed its own file, before and after the run. Nothing covered the bytes that the sequencer read.

**Fix.** The sequencer hashes what it reads and journals the hash before it seals the feed. No verdict is computed until that equals the hash in
`run.bin`. A restarted sequencer compares every inherited slice with the tape, so the whole feed follows from the bytes of one hash. It used to skip
that for an unchanged file, but a sequencer on another machine can have written slices in between. The end of the file is final for the reader:
otherwise it could hash bytes that `cp` appends after the feed has ended.

**Cost.** A restarted sequencer reads a plain tape from its start, without building books up to the last checkpoint. Another tape above 256 MiB is
noticed only when the sequencer has read it. Neither was timed.

**Test.** `test_tape_that_is_changed_and_restored_gives_no_verdict` and `test_sequencer_with_another_large_tape_gives_no_verdict` in
`tests/integration/tape/test_tape_identity.py`.
