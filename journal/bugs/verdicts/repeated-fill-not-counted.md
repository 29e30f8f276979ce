# A halted session's fill count lacked a repeated fill

**Found by** the check of the report's statements, when it was extended to `venue` and `adapter` verdicts, `serve` and clusters.

**Symptom.** After the venue repeated an order's last fill, the page counted 3 fills. Its position and the export had 4.

**Cause.** The ledger ignored a report of a closed order before it counted fills.

**Fix.** It counts first.

**Test.** The planted bug `fill_twice` in `tests/integration/parity/test_report_commands.py`. `python3 tests/report_checks.py DIR` applies the same checks to any run.
