# Three waits had no deadline

**Found by** the author of the list of open limits, a model.

**Symptom.** A run never ended while two disks of a group stalled, or while the only machine with its tape was down. Replacing a file hung while a paused process held the lock of its temporary file.

**Cause.** The controller counted only failed and lost replicas, and exempted the sequencer from the rule that ends a run whose node has no machine. The lock was a blocking call.

**Fix.** The run ends with status 3 after six `failure_timeout`s, and names the disks or the machine. The sequencer's time does not run while replicas recover, because the journal may
turn out to have the whole tape. The lock fails after 10 s with one holder.

**Cost.** After a longer outage, the operator repeats the command. `WaitsForAMachineWithTheTape` required a wait of 100 s, and now requires 57 s.

**Tests.** `ControllerTest.EndsTheRunOnlyIfTwoDisksOfAGroupStayStalled`, `ControllerTest.EndsTheRunIfTheOnlyMachineWithTheTapeDoesNotReturn` and
`FileTest.ReplacementFailsIfAnotherWriterNeverReleasesItsLock`.
