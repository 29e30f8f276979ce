# Two false sentences about the context of a divergence

**Found by.** The tester of the operator's tools, a model.

**How it showed.** The page said that a check at 10:00:01 followed a divergence at 10:00:02. On the wall clock, `diff` said that a gateway's pause changed no
result, although it had cost `live` its only fill.

**Cause.** The page compared an event index of `sim` with one of `live`. The sentence on physical events held only in virtual time.

**Fix.** The page compares indices only within one session, or while the sessions agree, and otherwise times. Both sentences on physical events now allow for
the wall clock.

**Test.** `test_page_compares_events_of_different_sessions_by_time` and `test_physical_event_can_be_a_cause_on_the_wall_clock` in
`tests/integration/parity/test_trading_differences.py`.
