# Recovery reported the loss of a record that a peer had

**Found by** the tester of the storage fixes, a model.

**Symptom.** With two logs damaged in adjacent records, 2 of 156 resumes reported a committed record without an intact copy. The next resume had it.

**Cause.** A replica restored its salvaged updates only at the end of a batch, and a tick or a subscription could report its log between a transfer
and that. Its peer then saw three equal logs and ended its recovery. This comes from reading the code, not from a trace of a failing resume.

**Fix.** A recovering replica restores salvaged updates directly after each transfer. The race remains while the write backlog is full, or when more
than 8 MiB are restorable at once; closing it needs a flag in the gossip.

**Cost.** None.

**Test.** `SalvageReportTest` in `salvage_report_test.cpp`.
