# The figures of a halted session were wrong

**Found by** the testers of client histories, verdicts, the operator's tools and statements, all models.

**Symptom.** Totals, limits and the exit status counted undelivered fills and unsent orders, changed with prediction and the slice size, and were 0 after a halt
in recovery. A position difference hours before a halt was omitted.

**Cause.** The scan counted a report when it was saved, which is ahead of its delivery by an amount that depends on batching. Other totals came from the memory of
the halting worker. The comparison of positions ended at a halted session's last fill.

**Fix.** The scan holds each report until an order, a mark or the end shows its delivery, and recounts a halted session's totals with the order ledger.
A halt records its time, and positions are compared until then. The count of passed checks is not in the stream, so it still comes from the halting worker.

**Tests.** `test_halt_counts_neither_undelivered_fills_nor_unsent_orders`, `test_halted_totals_depend_neither_on_prediction_nor_on_slices`,
`test_halt_in_recovery_keeps_the_totals_of_the_journal` and `test_position_difference_counts_until_the_halt`.
