# A slice above 256 MiB aborted the publisher

**Found by** a tester, a model.

**Symptom.** With `feed = "unicast"` and a tape of incompressible 60 KB messages, a large `slice_messages` ended the run with status 3.

**Cause.** Each chunk was bounded but not their sum, and a publisher sends a slice in one frame.

**Fix.** A slice also ends at 192 MiB.

**Test.** `SliceCutterTest.EndsASliceWhenItsChunksTogetherReachTheMaximumSize`.
