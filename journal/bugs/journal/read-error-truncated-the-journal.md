# A read error or a flipped bit truncated intact journal files

**Found by** the tester of the journal, a model.

**Symptom.** One read of each replica returned `EIO` while a served venue resumed. The files were intact, but confirmed executions were
gone for good. Once, one flipped bit per replica, at different offsets, destroyed records that had two intact copies.

**Cause.** `FileDisk::read_bytes` took `EIO` for the end of the file. A starting replica then truncated its files at the first frame
that it could not read, before its peers had supplied anything. That is safe only if a single replica is affected.

**Fix.** A read error throws. Before any truncation, the intact updates that follow the damage go to the file `salvage`. Recovery applies each as
it would a delayed transfer from a peer, once the gap before it is closed. It gives up on one only when all three logs are equal, and deletes the file
after the restored records are flushed. The salvaged commit lengths turn a gap that no replica can close into an error that names the record.

Retrying the read was rejected: no number of retries tells a slow device from a bad sector, and it does nothing for flipped bits.

**Cost.** A replica with a permanently unreadable sector no longer repairs itself in place. It fails like one with an unwritable disk, and moves or needs
`--abandon-disk`. A repair needs free space for a second copy of what follows the damage. A start reads the logs twice.

**Tests.** `FileDiskTest.LosesNoRecordToATransientReadError` fails each read of a start in turn. `SalvageTest` in the journal's simulation damages all three replicas and cuts
the power during their recovery.
