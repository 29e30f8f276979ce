# A reader of a lost feed group ended the run

**Symptom.** A full night on 131 machines lost 44 of them at 45% of the tape, among them all three of one of the feed's eight groups. Twenty seconds after that group's rebuild, the run ended with
`engine-16 keeps failing: feed/partition-016: record 736 is missing`.

**Cause.** The manifests had survived in another group, so engines restored their books from slices whose chunks the sequencer had not written again yet. Such a restore read only what was committed, and failed.
In short runs the sequencer had always finished before a node's fifth start. Here it needed about a minute to reach that slice.

**Fix.** A reader of the feed that lacks a manifest, chunk or snapshot asks the store for that one record, for which a running cluster waits until the stream is sealed. Stored runs fail as before.

**Test.** `SequencerTest.ReadersWaitUntilItHasRestoredWhatTheyNeed`.
