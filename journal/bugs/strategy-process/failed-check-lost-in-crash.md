# A failed check was lost if its call then crashed or hung

**Found by** a model that read the code.

**Symptom.** The run had status 3 and no failed check, instead of status 1 with the check's values (V14).

**Cause.** The check existed only in the memory of the failed process, and the process that seals the halt omits the fatal call.

**Fix.** The first failed check is copied to the page that the process shares with its parent. The parent passes it to the halting process, which stores it in the halt,
as after an exception.

**Second fix.** It was still lost if the strategy overwrote that page, or if the halting process failed before it reached the call. The check now has its own page, which is
read-only except during the copy. A halt after the last saved event stores it with its own event index and time.

**Tests.** `test_failed_check_survives_the_end_of_its_process` and `test_failed_check_survives_a_stray_write_in_its_call`.
