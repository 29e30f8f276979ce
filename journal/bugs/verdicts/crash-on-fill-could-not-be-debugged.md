# "Debug a fill after a cancel" failed if the strategy had crashed on that fill

**How it showed.** The report's command gave status 2, and the headline named the later crash of `sim` instead of the one of `live`.

**Cause.** A session's events end before the input on which it failed, so `--until-report` found no such report. The explanation always took the left session's halt.

**Fix.** `--until-report` also finds the failed input, by name or by sequence. Of two different halts, the explanation names the earlier one.

**Test.** `test_crash_on_a_fill_after_a_cancel_can_be_debugged_and_leads_the_headline`.
