# The page called a defect noise, and put a race before the breach that caused it

**Found by.** The testers of the report and of its statements, both models.

**How it showed.** An order with a random quantity was headed "Timing noise", because `sim` had sent it 100 us before `live`. "The race before it" was a cancel
that the strategy had sent in answer to the breaching fill.

**Cause.** Both compared times only. One side's earlier time made the whole pair noise, and an output has the time of the input that caused it.

**Fix.** A pair is noise only if each of its events precedes the divergence in time and in event index, and the divergent session has one of them. A race needs
a message that was sent before the breach in event order, and a report that the venue had made by then.

**Test.** `test_page_does_not_call_the_divergent_order_noise` and `test_race_that_follows_a_breach_is_not_its_cause` in
`tests/integration/parity/test_trading_differences.py`.
