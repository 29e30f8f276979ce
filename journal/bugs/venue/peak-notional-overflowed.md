# `peak_notional` overflowed

**Found by** the tester of the clients, a model.

**Symptom.** Offsetting positions above $922 trillion gave a lower peak, with status 0.

**Cause.** The sum of their absolute values wrapped in 64 bits. The halt for an overflowing P&L covers only net values.

**Fix.** The sum has 128 bits. A peak that does not fit is null, and breaches any limit. A new halt would have changed the results of stored runs.

**Test.** `SaturatesANotionalBeyond64BitsAndReturnsFromIt`.
