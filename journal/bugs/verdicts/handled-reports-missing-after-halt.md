# A halt in recovery omitted reports that the strategy had handled

**Found by** a model that read the code.

**Symptom.** A strategy handled an acceptance and a fill that arrived together, was killed, and failed in its recovery. Its export showed the order as rejected by the halt,
and its totals had no fill.

**Cause.** Such a halt counts the reports up to the last frontier. A record was committed or staged only before the first of several reports.

**Fix.** A worker also stages its open record after each report's callback.

**Cost.** One more copy and checksum of the open record, of up to about 32 KiB, for each report on `sim` and `live`.

**Test.** `test_halt_in_recovery_counts_every_report_that_was_handled`.
