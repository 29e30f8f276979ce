# A host whose clock lagged got the verdict `adapter`

**Found by** wall-clock runs on ten virtual machines, whose clocks differed by about 10 ms. Three of nine correct strategies got `adapter`, and `verify` reported a violation,
because a feed event "was delivered before its exchange timestamp". The manual asked for synchronized clocks, but any offset above the feed's latency sufficed.
Reports and orders already had stamps that cannot precede their causes. A feed event had only the host's clock.

**Fix.** A stamp covers no event after its own time, so such an event waits for the host's clock. Raising the stamp to the tick's end would have distorted the delays on synchronized machines too.

**Test.** `test_host_whose_clock_lags_delivers_no_event_before_its_timestamp`. It failed before.
