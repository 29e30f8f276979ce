# A strategy could catch its own flood halt

**Found by** the testers of client histories and of verdicts, both models.

**Symptom.** A strategy that catches all exceptions exceeded the output limit and passed, with an order that was never sent and had no final state.

**Cause.** The halt was only an exception from the command, which had already registered the order.

**Fix.** The runner checks the output count again when a call returns. Feed events without outputs skip that check.

**Test.** `test_caught_flood_error_still_halts`.
