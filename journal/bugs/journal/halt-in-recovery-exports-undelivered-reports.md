# A halt in recovery exported undelivered reports

**Found by** a tester, a model.

**Symptom.** After a kill, `on_load` or the constructor threw. The `reports` export then had fills that were due after the last callback, and no row with the code `h`.

**Cause.** Only a recovered worker knew how many reports had been delivered. Without that count, readers took all saved reports.

**Fix.** A record that ends with undelivered reports has a `DeliveredReports` entry before its frontier. Readers use the last one for such a halt.

**Cost.** Two to five bytes in those records.

**Test.** `test_halt_in_recovery_exports_no_report_that_was_in_flight`.
